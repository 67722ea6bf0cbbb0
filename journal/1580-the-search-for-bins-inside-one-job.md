# The search for bins inside one job

Component: library. Status: superseded by [6500](6500-the-library-reads-certified-bins.md).

**Problem.** The Python client searched for bins itself. Each step of the search was a job with a script of its own, in which the edges were literals.
Nine ordinary calls made 151 different scripts and the tutorial took 327 jobs, so no owner could approve any of it.

The search is a recursion: probe a bin's possible cuts, count the pieces that pass, and go on in each piece. The client ran all columns and pieces in step, with generators.
A DML script could not. It stops at the first branch on an answer, so a `parfor` over the columns would have taken the sum of their round trips, and a column has about a hundred pieces.

**Options.** Only the last was built.

| | For | Against |
|---|---|---|
| The search as a built-in, in Java | quick to run | an owner could not read it, and a built-in that waits is run again from its start |
| A table of open pieces, worked level by level | no change to the language | each of the eight searches would be turned inside out, and a cross-validation's five fits would still run in turn |
| `lapply`, whose calls are coroutines | the Python translates function for function; folds, lenders and fits use it too | about 150 lines in the machine |

A call that waits is set aside, and the next one runs. A round trip starts when none can, or once 4,000 questions are open. Inside a call no branch is guessed, since a guess copies the machine.

**Jobs.** A fit is two jobs, `prepare` and then `glm`, `ridge` or `pca`. One would do, but the second then has constants for its bins: the planner can rehearse it as before, and its record repeats the
same model after a publication. A cross-validation prepares and fits in one job, and validates in another. A level goes by a hash of its name, since codes shift.

**Results.** 25 calls on 200,000 rows of the credit data at four lenders gave the old client's tables, to the eight digits that were compared. The times are single runs on four cores
of a busy machine, with a round trip of 1 ms, and include [1581](1581-a-probe-is-taken-as-given.md). They show a direction and no more.

| Call | Jobs | Round trips | Seconds |
|---|---|---|---|
| `describe`, 14 columns | 51 to 1 | 108 to 18 | 12.9 to 5.4 |
| `information_values` | 23 to 1 | 56 to 16 | 10.3 to 9.8 |
| the tutorial's fit | 22 to 2 | 56 to 30 | 5.9 to 7.6, the latter on JVMs that had just started |
| its validation | 14 to 1 | 43 to 24 | 16.2 to 4.0 |
| its `psi` | 20 to 1 | 60 to 16 | 11.9 to 2.9 |
| its five-fold cross-validation | 200 to 2 | 528 to 52 | 58.8 to 32.8 |

**What it costs.** The search now runs in the coordinator's interpreter, on one thread, and the accuracy check runs it four or five times. On 16,000 rows that is most of the time: describing 100 continuous
columns took 48 s beside other work. Over a quarter of that was the meter, which walked every waiting call to count its memory; for the library it now does so 32 times less often.
After that, with a round trip of 80 ms, 30 columns took 16.3 s cold and 7.6 s warm, and the old client between those two took 11.8 s. Ten information values took 19.7, 13.3 and 18.5 s.
The next gain would be to skip the perturbed runs of a job in which nothing was rounded.

**What changed by accident.** A cohort is now one filter. `site("lender-04") and Age >= 68` used to be refused although that lender has no such row, because the others judged `Age >= 68` by itself.
A test had passed on that, since the message quotes the cohort and so held the lender's name.

**Wrong guesses.** I expected the planner's rehearsal of a recursion on unknown data to be the obstacle. It was none. What failed instead was arithmetic that had been safe in Python:
the double just under a knot, in the interpolation of a quantile, and the test for a constant column whose gaps were filled with its rounded mean. The accuracy check rightly found that rounding decided both.
