# The script runs on a machine that can wait

Component: language. Status: record.

**Problem.** A DML script has loops, functions and shapes that depend on the data, so it has no single DAG to
plan. An interpreter that waits for each aggregate makes a round trip for each. And 200 jobs with their twins
should not each hold a thread.

**Decision.** The script is compiled to flat instructions for a stack machine with explicit frames. Values are
immutable. One that depends on an unanswered aggregate is a lazy node with a known shape, so the machine runs on
until it needs a number. A sweep from the live variables then finds every aggregate that can be asked. The
rehearsal, the twins and the pooled run are the same machine.

**How far a loop runs ahead.** The first plan was to stop at a loop's back edge once any aggregate waits for
another. On paper it fails twice, so it was not built. Standardizing column by column (a mean, then a deviation)
would take a trip for each column. A two-step statistic printed in each iteration would hold up the descent
beside it. The rule that was built: go on while an iteration has an aggregate that can be asked now.

| Script (`round-trips.dml`, `distributed.dml`) | Round trips |
|---|---|
| 40 steps of descent | 40 |
| the same, printing the loss | 41 |
| the same, printing a standard deviation | 42 |
| six columns standardized in a loop, then X'X | 3 |
| 1,000 independent sums in a loop | 3 |

The loop over columns also needs column 2 not to wait for the new column 1. So a row value is a list of strips cut
from other values, and becomes one recipe only when it is used.

**Cost.** Best of 60 to 100 runs, on a machine with a load average of 70 on 32 cores.

| | |
|---|---|
| `logistic-descent.dml`, 300 iterations, answers made up | 8.4 ms, or 28 microseconds a trip |
| its rehearsal | 7.9 ms; 343 ms the first time in a JVM |
| the rehearsal of `ridge-cg.dml`; of `pca.dml` | 0.6 ms; 0.2 ms |
| compiling an example (one run each) | 1 to 10 ms; 169 ms the first time in a JVM |

**The parser is written by hand.** ANTLR was not tried. DML has about 20 rules, and a descent parser makes it easy
to bound the nesting and to word each error.
