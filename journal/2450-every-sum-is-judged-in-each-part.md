# Every sum is judged in each part

Component: disclosure. Status: superseded in part by [6401](6401-checks-before-the-pass.md).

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
| 6. [One fixed tree of edges](2458-S12-two-jobs-bins-differ-by-a-few-rows.md) | done |
| 7. Delete `RarePair`, `RareValue` and `$data_guarded` | not done |

Entries 2452 and 2454 to 2457 describe the holes that were found later, and [2461](2461-X4-masked-cells-and-new-rows.md) masked products. [2459](2459-where-the-rule-is-weaker-than-its-slogan.md) examines decisions 2 to 4.

**Step 7** rested on a wrong hope: the rule binds answers of one term, and what is left of the guards compares different terms.

- `RareValue` covers the curves of a column with few values. As a set of the rule, each value would need 50 rows, which refuses `log(1 + enquiries)` for any count with a tail.
- `RarePair` covers a sparse amount in a GLM's gradient, where the label less the prediction has no factors. As a set of the rule, each such amount would need 50 defaults in each part.
- `$data_guarded` no longer decides anything about counts, edges or levels: a script that ignores it is refused. It still turns on the blur, the fixed fill, the bins of curves, the joining of rare values and a correlation's rare pairs.
  A site cannot blur, since sums must be exact, and blurring at open sites would change their answers.

By reading, deleting any of the three reopens a leak that `test_library_answers.py` shows. They stay.

## What failed

- **Fifty rows in every combination of all the declared segments.** With `term` and three years declared, a lender of 4,000 rows has 400 short loans a year, and so 40 gaps in a column that lacks a tenth.
  Then even `describe` by `term` alone lost that column, and one odd loan in a third column denied every cohort. What is needed is less: that no cohort of other columns nearly equals this one.
  That is a minimum cut between the job's parts and the other columns' combinations, and `CrossTable` bounds it from below. It covers any two answers, but not three cohorts that each test two of three columns, which `Margins` covers.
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
