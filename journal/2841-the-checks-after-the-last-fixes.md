# The checks after the last fixes

Component: testing. Status: record.

## The record against the promises

An independent model-run checker judged `1d7ac4f7`: of 163 promises 75 held, 66 held in part, 4 were broken and 18 were not checked. Its finds are M22 and M30 to M32. No record showed a loss or a wrong answer.
It replaced its checks of D91 and D136, which had been wrong. Workers, revocation, sign-in and an upgrade were under a recorded load for the first time.

Its nine main runs were repeated at `62dcbbcb`, and all passed: chaos, an outage, damaged disks, workers, revocation, sign-in, an upgrade, users under the library, and the rules.

With 200 analysts on 17 sites, and six other clusters on the same eight cores, 212 submissions had gone unanswered for 60 s. On ten cores of its own that run passed, on the final code.

## CI and the first cases

The whole CI passed at `4e04f0e1`. At `0aec1d52` four tests of `test_binning.py` failed, since a hint's two remedies had changed places. The order was put back, and only the tasks near that hint were run again.

9 of the first cases were run on the final code before time ran out, and passed. Those of L1 and L5 gave no verdict in 14 minutes. Tables S and P were not reached.

## An attempt to break the last fixes

An independent model-run attempt read them all, but had only seven minutes on real processes. It found no wrong answer, loss or new bug, and what is left of [M31](2837-M31-copying-the-tokens-refused-valid-ones.md).
It did not try the fixes of E15 and C42.

## Two failures that had been seen once

An independent model-run test of an operator's work killed a lone coordinator about 68 times, and it always served again within 26 s. Of 51 starts of a site, none ended in silence. Both stay unexplained.

## Leads that nobody has followed

- A higher threshold, or a change from any script to the library, may deny every job on a dataset whose last batch is then too small.
- The exported query for DuckDB scored levels wrongly that are texts of times with milliseconds. That was seen once.
- `means` of a test on a column with gaps counts those rows as false, though the same text is refused as a label.
- `mean((ts ^ 2) %% 97)` differed from NumPy's by 1e-2, perhaps through NumPy's `pow`.
- A backup that is taken while a new history has been ordered may carry the consent with it.
- If a job's report is damaged in both of a lone coordinator's databases, `accept-loss` does not drop it, and `backup` exits 1 until it expires.
- Polars columns of 128-bit integers make `predict` panic.
