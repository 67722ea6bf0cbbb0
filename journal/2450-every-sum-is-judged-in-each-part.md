# Every sum is judged in each part

Three rounds of guards each closed one route by which two lawful answers differ by one borrower. All of them depended on the script to ask.
The rule that replaces them is this: **under approvals, a site releases a sum only if it could release the same sum for each part of its rows alone.**
Any difference of two answers of one term is then made of lawful aggregates. The site keeps no account of past answers.
The code says *part*, since a *block* is 1,024 stored rows.

## The design

`PartRule` runs after the gate, on every step under any approval, and can only turn a `Cleared` into a refusal. All its classes are in `site.policy`.

| Class | Job |
|---|---|
| `KeptRecipes` | puts back the recipe of each kept value, so that nothing hides behind a recall |
| `Segments`, `Parts` | tell which filters keep to the declared segments and folds, and number their combinations |
| `Division` | one sum's parts and batches, and the backward pass over the table |
| `SummedSets`, `SummedSet` | read from a fragment which sets its cells tell apart |
| `PartTally`, `CrossTable` | count one set in each part, and against the other declared segments |
| `PartCounts` | remembers the findings for each table, so that a loop pays once |
| `PartJudge` | puts these together for one step |
| `ColumnRule`, `NearCopies`, `Scales` | what no division of the rows closes (X7, X9) |

Five decisions shape it.

1. **Sets come from the recipe, and not from the terms.** Running the gate on each part would miss a model's bins beneath its score and a flag beneath its centring. It would also cost a pass in every iteration. A recipe's tests are the same in every iteration.
2. **A sum over all rows is not cut by segments.** Of two answers that are subtracted, one has the cohort, and that one is counted in all the parts, those outside it too. So one small segment does not spoil the work of those who never select by it.
3. **New rows are counted from each earlier version to the end,** and not batch by batch. A set that is thin in one batch is refused in that version, and passes again once later batches have filled it.
4. **Other segments must overlap the cohort's.** See below.
5. **A probe is answered as its count would be.** So the library's searches find lawful bins with no code of their own, and a script that skips them is refused.

## The steps

| Step | State |
|---|---|
| 1. The parts are the site's, with its owner's threshold (X5, X7) | done |
| 2. Rows against columns in each part (X3) | done |
| 3. The site reads the sets from the fragment, for any script (X4, X5, X8) | done. `ThinSetSearch` and the library's limits of 3 and 10 are gone |
| 4. Near copies (X7), and an approved polynomial's coefficients (X9) | done |
| 5. Dropped and changed rows, and holding back a small batch ([X6](2406-X6-versions-differ-by-one-row.md)) | done |
| 6. One fixed tree of edges | not done |
| 7. Delete `RarePair`, `RareValue` and `$data_guarded` | not done |

Steps 3 to 5 have known holes, which entries 2452 and 2454 to 2457 describe. Mend those first.

**Step 6.** The rule binds answers of the same term. Two bins with different edges are different terms. `sharedBins` nests the bins of all cohorts for one version and one set of sites, but edges move with both,
and `histogram`, `describe` and `psi` partition each cohort afresh. Let a node of the grid of `roundNumbers` split only if all its children are lawful. The site could then check the edges of a fragment itself.

**Masked products** are judged only side by side. A cell that pairs one site's test with the other's column is not counted in parts.

**Step 7.** `RarePair` still covers a sparse amount in a GLM's gradient, where the label less the prediction has no factors. To replace it, carry factors through sums, for amounts only. At 50 rows in place of 3 that will refuse
ordinary fits, so measure it first. `RareValue` covers different curves of one column, which are different terms. No count in a part depends on `$data_guarded` any more, but the blur, the fixed fill, the shared edges and the bins of curves do.

## What failed

- **Fifty rows in every combination of all the declared segments.** With `term` and three years declared, a lender of 4,000 rows has 400 short loans a year, and so 40 gaps in a column that lacks a tenth.
  Then even `describe` by `term` alone lost that column, and one odd loan in a third column denied every cohort. What is needed is less: that no cohort of other columns nearly equals this one.
  That is a minimum cut between the job's parts and the other columns' combinations, and `CrossTable` bounds it from below. It covers any two answers, but not three cohorts that each test two of three columns.
- **Holding a probe to both of its sides.** The search takes a refused tail to mean that the tail is small, so it gave up and left one bin. A probe sends no count, and is judged only on its own rows.
- **Counts in folds and batches at once.** Five folds of a month of 2,000 loans hold 113 defaults each, which left the tutorial's cross-validation no bins. See `Division.forCounts`.
- **Sets that no subtraction gives.** A fit's first gradient was read as each level times the label, and a product of two amounts as a sum over one's zeros. Both refused ordinary cross-validations at a lender of 1,470 rows.

## What it costs

- A part needs 50 rows for each bin, level, class and column with gaps. The library's test book had to grow from 9,000 rows to 27,000 to keep a level of 3% apart in three years, at a lender with 44% of the rows.
- In `test_library_answers.py`, `assets` was `savings` with ten gaps, and is rightly refused as a near copy. It now has those values in reverse order. The Python client words that refusal as if an expression had picked out a few rows.
- A table of moments with one thin set is refused whole, and the job takes its sums from the rows instead. Withholding only those columns would keep the plan.
- A set is read from the last row back until each part has enough, which is mostly one block. An empty or rare set reads its columns once for each version, on one thread of the gateway, even at a site with workers.
- A test of a value that a loop has carried through over 4,096 steps, or whose recipe has over 32,768 columns in all, is refused as too large if the rows have several parts.
- The burst under approvals has not been timed.
