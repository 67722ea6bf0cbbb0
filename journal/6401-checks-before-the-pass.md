# The part rule runs before the pass

Component: disclosure. Status: current.

**Problem.** The rule took back what the gate had cleared, and only the order of calls kept that from leaving. A refused sum had first waited for its pass. And a shared X'X was refused whole for one column, which failed joins that did not read it (U4).

**Decision.** `StepChecks` lists the checks, and gives the scan only what they admit. The old rule had used the gate's answer in three ways, and each needed something else:

| It used | Now |
|---|---|
| Only cleared fragments, so never a malformed one | The evaluator's inspection runs first. Where the gate would have refused too, the rule uses the gate's word: a narrow filter, or a cell of few rows |
| The columns that the gate withheld of a table | The rule finds the failing columns itself, withholds them, and judges the rest again. A thin pair costs its later column |
| Whether a count confirmed a bound | Under approvals only a confirming count leaves. The planner treats a refusal and a miss alike |

So three things still act on the gate's result, and each can only withhold: that count, the table's mask, and the site's own probes, which share the step's pass. A pass of their own would double the passes of any script with a threshold.
Asking the scan for the narrower table would avoid the mask, but a site would then build a second X'X beside the one that its products use.

**A mistake on the way.** The judge skipped a bound's count by its spelled-out recipe, and the confirmation was applied by the fragment as sent. A count that was also kept matched the first and not the second, and left unjudged. Reading found it, and `PartRuleTest` has it.

A second one: a masked exchange takes the verdict on its own side as its proof. A declared outcome's total would have passed for that, and a table with a column withheld was refused later for the wrong reason. Such a step now gets neither.

**A refused fragment no longer keeps its values.** A later recall is told that they are forgotten, as after the gate's refusals.

## Fills, and sums of columns (X16)

`X + gaps * means` was a sum of two varying terms, and so had no factors. Writing down other spellings showed more of the kind: `ifelse(is.nan(X), m, min(X, cap))`, the same test negated, and `X + income`, from which an analyst takes the incomes.
A cell is now a list of terms, each with its factors, and a test of a column's own gaps is no factor beside that column. A term with a score stays opaque, or no logit could have a level with few defaults.
At first sums of mere tests were multiplied out too. That asked for 50 rows in every pair of bins of a fit on weights of evidence, and refused its Hessian. They are opaque again.

## The tape's refusals

On seed 70132 the cohort `loans[, 376] != 15` leaves out 198 rows of the smallest lender. There, four columns each differ from an earlier one in only 35 to 48 rows, and agree in 11 to 23 that are not zero.
The sum over all rows less the cohort's would give those differences, so the refusal is right. That was found in NumPy: 16 jobs that fill with zeros have such a column, and 10 that fill with means, which only X16 let through.
A list of groups now says beforehand whether each column can be summed in a cohort, by putting that sum through the same checks. The benchmark's analysts have the rule in their own screen, and do not ask the sites.
