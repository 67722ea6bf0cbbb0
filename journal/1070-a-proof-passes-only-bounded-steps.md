# A proof passed steps whose ranges were no bounds (R7)

Component: accuracy. Status: current.

**How it showed.** Random scripts gave a value `d`, which is zero but for rounding, to nested operators and built-ins, at the centre and in the rows, with constants from 1e-310 to infinity and NaN.
Each result was compared with NumPy, with other orders of summation, and with the same script for `d` of a few last places. Among 2,657 scripts a
[proof](../docs/accuracy.md#ranges) overruled 67 refusals, and five of those proofs were false: `NaN ^ d`, and products such as `t(v) %*% w` in which `d` meets an infinity. Asking for a proof of every script
found more, such as `atan(1 / ceil(tan(min(d, 0))))`.

**Cause.** A proof trusted every operator's rule, and was given up only in [the cases that had been seen](0990-false-proofs.md). But the rules of solvers are first-order estimates, those of
`cumsum`, `prod` and `table` take an order or a sign for granted, any step can lose the sign of a zero, and the rest had hardly been tested beside infinities.

**Fix.** The list now says what a proof may pass (`ProvableSteps`): steps that move cells, and those whose rule is declared `Bounding`. These are the functions of one or two cells, `ifelse`, casts,
sums, extremes and matrix products. At the centre it also ends where a rounded value meets an infinity or NaN, and where a division gives an infinity. Once any step has made an exact zero of a rounded value,
it ends at any division or power in the rows. A site takes a product of three cells or more for anything.

A property test of those rules, and of the folds and products in other orders, found these defects. The same rules serve to refuse, so each could also let a result through without a proof.

| Rule | What it left out |
|---|---|
| A quotient or a power | A range that starts at -0, as that of `-min(d, 0)`, lies on both sides of the pole. `%/%` has a pole too |
| A power | NaN to a power that may be zero, one to an infinite power, the roots of a range that starts at minus infinity, and the library's last place where both ends gave one result |
| A matrix product | A factor that may be zero beside an infinity, a term that overflows in another engine only, and a spread that underflows |
| A sum | The same overflow, and the rounding of its own radius |

The scripts also found that the eigenvectors of a matrix which is only rounding passed for sure. They now stand for anything.

**Result.** See [the campaigns](1073-campaigns-against-the-proof.md).

**Tests.** `RangeSoundnessTest` and `FalseProofsTest`.

**Cost.** A stable script that the perturbed runs refuse stays refused if it has a solver, a sort, a running sum or a distribution. The fuzzer's test refuses 8 of its 482 stable scripts, and refused 7.

## What remains

A range is a bound only for an engine whose library is within two last places, and whose long sums at the centre are within 32.
