# M6: A command exited 0 when its output could not be written

Component: operations. Status: current.

Found by an independent model-run test of the command line. With a full disk under standard output, `run`, `run --json` and `run --detach` exited 0 and said nothing.

A `PrintStream` swallows its errors, and nobody asked `checkError`. `Larkspur.main` now asks, for every command, and exits 1. Its message says that the command was carried out, so that nobody publishes or submits a second time.

The cost is that a command whose reader leaves early, as `head` does, exits 1 too, as most Unix tools fail then. `core/test_exit_status.py` shows it.
