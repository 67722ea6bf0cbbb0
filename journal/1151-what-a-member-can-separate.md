# Sums that a member can take apart, and paths that it can choose

Component: disclosure. Status: current.

Bug S5, the two remainders of [0605](0605-values-that-other-members-can-move.md) and [0980](0980-a-loop-that-a-member-keeps-turning.md).

**How it showed.** Two runs of the approved `sum(a * income * (b - mean(b)))` gave a member the one income in both groups. And a member chose between
`sum(x * (x > 5000))` and `sum(x * (x > 5001))`, in two arms of a branch, and so had both.

**Cause.** `approve` passed every polynomial of low degree in the open values, though the gate does not judge its coefficients. It did not compare the paths.

**Fix.** `TermShape` follows how each summed term is put together. A term with open values passes only if its coefficients rest on rows that the gate has counted: it is merely
scaled, or a product of two shifted stored columns, or a polynomial in one fixed value. `Steering` also notes which rehearsals ask for each aggregate that selects
or transforms rows. If no one rehearsal asks for them all, a member could collect more than any run releases. Both are now hazards, which need `--trust-members`.

**Still open.** A least-squares fit on stored columns passes, though moving its weights gives every cell of X'X, with those that the gate would withhold. So does a product of centred
columns, since the gate does not look through a flag less exactly a half. There are two cures, and neither is taken. `approve` could refuse them, which is to drop `isLeastSquares`:
then hardly any model could be approved without the flag, and owners would give it unread. Or the site could refuse the fit wherever X'X has a withheld cell, which one rare level
at one small lender is enough for. `test_a_member_cannot_read_the_row_that_two_columns_share` is expected to fail.

**Tests.** `ApproveCommandTest`, with 16 more scripts that are refused and 9 that are not, and `test_approved.py`.

**Cost.** Of the examples, `ridge-cg-weighted` now needs the flag. So does a covariance that is spelt as a sum over a product, where `t(Z) %*% Z` does not.
Approvals that were written before are not checked, and should be drafted again.
