# E50: a tie of zero eigenvalues passes by luck

Component: accuracy. Status: superseded in part by [8800](8800-tied-vectors-are-turned.md).

Two fresh runs of the fuzzer, of 5,000 scripts each, were made on `46e00e1b`. They refused 56 of 4,041 and 51 of 3,926 stable scripts, from the seeds 21,430,000 and 22,540,000. One answer was wrong, at seed 22,541,088, and is wrong at `290d2177` too.

**The script** takes the first eigenvector of the X'X of five one-hot levels, of which two are empty. That eigenvalue is 0 twice, so any vector of the plane is right, and the job should be refused.

**The cause.** `Disturbance.spectralInput` keeps zeros off the diagonal, and moves a zero on it by a positive amount. So a perturbed run only puts the two empty columns in some order, which is the own run's half the time.
In the test, 72 of 200 such scripts are returned.

**Not mended yet.** The likely fix is to couple two empty columns by half the geometric mean of their moves. That mixes their eigenvectors in every run, and keeps the matrix positive semidefinite. It has not been tried,
and it may refuse a PCA with two constant columns that passes today. Equal eigenvalues other than 0, on a diagonal, should be looked at with it.
