# Checks of the Python, and the fuzzer's findings

Component: testing. Status: current.

**Problem.** Nothing checked the Python. On the existing files ruff reports 130 things and mypy over 200, few of them faults.

**Only new files are checked.** The exempt files are a list, `.ci/lint-exempt.txt`. Asking git which files are new fails in a shallow
clone or an archive, and a marker in each old file would have touched them all. mypy is Debian's 1.0.1, which sees Debian's NumPy.
Debian has no ruff, so it comes from conda-forge. A user may have neither, so `lint` is in `.ci/run` but not among the default suites.

**`zip` in the checkers.** A checker that pairs lists of unequal length passes in silence, and ruff counts about a hundred without `strict`.
Of those under `verification/`, nearly all pair a list with a `map` of itself, or with its own tail. Two pair lists from separate
sources, and are now strict: the coordinators with their addresses, and a dataset's parts with the masks of another's. One is unequal by
design, the two copies of a boundary log, and its shorter length is held against what the coordinators saw. None had hidden a fault that we know of.

**Findings could be lost in four ways.** The tests dropped needless refusals. A finding that waited to be shrunk was only in memory.
A later run overwrote a file of the same seed. And every rebuild deleted all folders under `.build/` that no process named, the findings
and Jazzer's corpora among them. Now the process that judges a script writes it at once, under a name with a hash of its text, and a
rebuild deletes only builds.
