# A threshold made of an underflow

Component: disclosure. Status: current.

Bug S5, found by attacking [1151](1151-what-a-member-can-separate.md). It is still open.

**How it showed.** `sum((income / mean(debt)) ^ 2)` is approved without `--trust-members`, since its open value only scales it. A member published debts near 1e166 and no incomes.
Each of the other site's squares then rounded to zero or to the least double, by its side of a threshold that the member had chosen. Two runs counted 1,000 and 999 rows, which confirmed one income to the cent.

**Cause.** `approve` reasons about real numbers. In doubles a polynomial has steps, and a member can move the open value until they show.

**Why it is not mended.** Each cure fails or costs too much.

| Cure | What is wrong with it |
|---|---|
| The site refuses a sum that is so small | That refusal, against a sum of zero, still finds the largest income |
| The site refuses open values far from 1 | A script can bring its own small constant, or divide twice. And the values of an honest loop shrink without limit as it converges |
| `approve` refuses every open scale | No script that standardizes could be approved without the flag |

The member reads only pooled sums, so its own terms must be as small as the others'. They are not where a column is divided by its own mean or deviation, which is the usual case.

**Test.** `test_a_member_cannot_make_a_threshold_of_an_underflow` is expected to fail.

**Also found.** The comparison of paths passes over sums of degree two in the stored columns. So a member that chooses between `sum(x * d)` and `sum(x * d - x * b)` learns a cell of X'X,
as it does from a least-squares fit. Under a filter, both give the cells over that filter's rows. `docs/security.md` now says so.

Some scripts that no member can abuse need the flag: one with a constant such as `log(5000)` in a comparison or a product of columns, and the residuals of a fit on computed columns whose X'X the script asks for anyway.
