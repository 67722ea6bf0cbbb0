# Random folds that address no rows

Component: language. Status: superseded in part by [0360](0360-each-site-draws-its-own-folds.md).

*Superseded in part by [0360](0360-each-site-draws-its-own-folds.md): each site now has its own secret, and the folds lie where their dataset does.*

**Problem.** Cross-validation needs a random split that is the same in every job, and at lenders and partners. Rule 2 forbids any vector of the script's making.

**Decision.** Each set of keys gets a hidden table of one column: 53 bits of AES of the key, under the sites' shared secret. `fold(k, seed)` mixes that with k and the seed.
As a table it is checksummed and copied to workers by the code that exists, and is built from the archived keys, so old stores need no import. The operator reads no dataset,
so the planner may evaluate it at either side of a join. Workers fetch the table on first use; fetching it with the data broke seven tests that count their bytes exactly.

**The attack.** Twenty seeds give each row a name, which is the same at a partner. Isolating a row at one site by differencing was conceded already. Finding the same borrower
at another site was not.

| Defence | Verdict |
|---|---|
| Rule 5 alone | judges each filter, but two lawful cohorts may still differ by one intersection of folds |
| All folds are unions of 1,024 fixed buckets | bounds the name to ten bits, but two seeds are no longer independent: a cell of their 5 x 5 table is off by about 12% |
| Few seeds | products of their folds give as many splits as before |
| Refuse an aggregate whose folds' counts multiply to more than rows / 50 | chosen |

A kept value would carry folds past that check, so a recall counts every fold that the attempt has had kept. What remains is statistical: with a borrower's folds known, m sums at a
partner of n rows estimate the borrower's value to about sqrt(n / m) deviations. That was wrong:
[0257](0257-attacking-the-modellers-tools.md) finds the value exactly.
