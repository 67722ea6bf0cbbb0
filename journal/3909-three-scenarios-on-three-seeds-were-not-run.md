# Three scenarios on three seeds were not run

Component: testing. Status: current.

`leader-without-sites`, `lossy-links` and `read-errors` were each to run on three seeds. One run of the first, on three cores, was stopped after five minutes to free them for the whole test suite. It gave no verdict, and the other eight were not begun.

    python3 -m verification.faults leader-without-sites lossy-links read-errors --size small --seed 1
