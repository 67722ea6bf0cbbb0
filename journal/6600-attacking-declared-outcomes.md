# Declared outcomes, attacked before they were built

Component: disclosure. Status: current.

**The problem.** Fifty defaults in every bin left a lender with 162 defaults one to three bins a column, and so the whole pool. The design lets an owner declare a flag, whose count then rests on its
bin's rows (rule 2), makes detail cost defaults (rule 3), and keeps amounts strict (rule 5). It had been attacked only by its author, and only in one part of one version.

**What was tried.** On paper, and then in NumPy on the design's book: 39 columns, 3% defaults, eight bins a column. *Solving* finds outcomes between 0 and 1 that give all the released counts, for an analyst who knows
every other column. The figure is the share of defaults found, as the mean of two or three draws.

| Route | Result | What closes it |
|---|---|---|
| A part too thin for rule 3 is not served, but the whole and the other parts are. Subtract | 10, 20 or 50 defaults: **100%** found. 105: 31% | All parts of a cut get the bins of the poorest, served or not, batches included. At the three bins that 50 defaults afford: 12% |
| Two declared outcomes, such as 30 and 90 days late, that differ in few rows. Subtract their counts | 1 or 20 such rows: **100%**, and with them those rows' bins in every column. 50: 45% | The rows in which they differ pay for edges as events do |
| Two versions. The design allows "one new borrower in a rare level", but with an outcome that is the borrower's default | A batch of 100 has 5 rows alone in a bin, one of 500 has 2.2, and one of 3,465 has 0.2 | A bin has 50 rows or none in each batch too |
| A bin of 50 loans of which few have matured | the same figures | Only rows whose outcome is known count |
| A least-squares fit of the outcome with and without a clamp gives the excess of the defaults beyond it | At 162 defaults, 5.75 of 42 tails at 1, 2 and 5% have exactly one default: that borrower's **exact amount** | An outcome times a clamped amount is an amount, and stays strict |
| Two columns' bins at once | One pair of columns has 14 cells of 50 rows with one default | Stays strict, as designed. So do ratios and score bands, which are such pairs in disguise |
| Several cuts of one lender, each of which passes rule 3 | 210 defaults, with 0, 1, 2 and 3 halving columns: 19%, 36%, 51%, **100%** | **Open.** The manual gives these figures |
| Two lenders' jobs subtracted | gives one lender's counts, which all the figures above assume | Nothing new |
| Folds | A fold is a secret draw, so its counts are no equations in known rows | Each fold is a part |
| A logit | Its Hessian holds no outcome. Its gradient gave the counts by level before | Nothing new |

**Why the cuts stay open.** A budget over all of a site's cuts would depend on the order in which analysts ask, and the second smallest lender (400 defaults) could afford one declared column. Charging every part for all declared
columns would take the smallest lender's 162 defaults to three bins again. The attack needs all 39 columns of every borrower of a lender, which is nearly the lender's own table.

**On the real sites** the first four routes stayed shut (`DeclaredOutcomesTest`), but the clamp's did not. I had taken it to be closed, since an outcome times an amount is strict. But the product has
all the part's defaults as its terms, and a clamp is no test, so `Ridge(winsorize=0.01)` and `PCA` were both answered. `ClampedTails` now counts the outcome's events beyond each clamp, in a procedure's
linear products. A logit is left alone, since it would otherwise lose `winsorize` at every small lender. **For a flag that is not declared the route is as open as it was,** though nothing then tells which tail has one default.

A number with missing cells also turned out to be no flag by its statistics, so a book with young loans would have stayed strict in silence. Such a column, and text of two levels, can now be declared.

**Two departures from the design.**

- *A poor part gets fewer bins, and is not refused.* The design left such a lender out. But a declaration would then lose answers that the strict rule gives, such as the default rate of a window with 60 defaults.
  So `mostBins` gives the most that a part pays for, and a cut is made if it passes either rule.
- *Large lenders list more than `bins`,* by the strict rule. Seven lists of exactly seven edges would share only some.

**The gate.** Three ways to release such a count were weighed.

| Option | Verdict |
|---|---|
| The library asks for `bin * (1 + y)`, whose every row contributes, and subtracts | passes today's gate, but the log could not tell it from any other sum |
| The scan counts the bin and the events, and the gate joins the two | a pass for each table, and a hook in the scan |
| The certificate's survey has both counts already, and `OutcomeRules.judge` clears them | chosen: no row is read, and the log has a line of its own |

The gate's last check is of the group's rows alone. The 90% is checked when a bin is certified, since a union with a bin of only events, which the strict rule allows, could exceed it.

**The policy's errors.** An unknown key used to get the parser's message. A misspelt required key is first noticed as the lack of the right one, so `SettingsFault` looks for an unknown key before it reports a missing one.
`"bins": 8.5` was cut to 8 in silence, and is now refused, while `50.0` still passes.
