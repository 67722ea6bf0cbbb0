# An option wins over the environment (W18)

Component: operations. Status: current.

**How it showed.** With `LARKSPUR_API` set, `run --dir trial` ran on the other consortium, without a word.

**Cause.** The variables were the options' defaults, so the command could not tell which had been given.

**Fix.** The environment is read only for what no option settles. A token that belongs to `LARKSPUR_API` is not sent to a local
cluster. `--dir` with `--api` is refused, and so is an `--analyst` that would have no effect. `--ca` holds for a local cluster too.

**Test.** `ConnectionOptionsTest`.

**Cost.** Nothing.
