# X1: class weights were a free threshold in any numeric column

Component: disclosure. Status: current.

**Found by** an independent model-run test of disclosure at sites that admit only the library.

**How it showed.** `glm` with `label=income`, `non_event_weight=T` and `event_weight=T-1` completed. Twenty-four such fits gave four incomes to the cent, and the audit was clean.

**Cause.** The weight `no * (1 - y) + yes * y` is then `T - income`, and the fit keeps the rows whose weight is above 0. Nothing checked that the label was 0 or 1.
Both weights had the type `penalty`, which a site admits at any value, because a penalty never meets a row.

**Fix.** The types now say what a number does, so the site judges it whatever the script checks.

- `class weight of label` and `class flag of label` are new types. The site counts the cohort's labels that are neither 0 nor 1, and answers `CLASS_WEIGHTS` if there is one. It refuses the weight 0 too,
  which is a cohort that nobody declared.
- `fitted` asks for two classes as well, so a site that admits any script gives a named error in place of a meaningless fit. `crossfit` and `select` call it.

**The other parameters.** Each was followed to where it is used.

| Parameter | Meets the rows | Done |
|---|---|---|
| `power` | as an exponent | The script rounded it only under `$data_guarded`. It has the type `tenths` now, which the site judges |
| `link=logit`, `probit` or `cloglog` with another family | skipped the check of the labels, so a penalty could set a sigmoid's steepness | The check follows the link |
| `classes=FALSE` in `validate` | made class weights of a numeric label in the ranking, the bins, the accuracy and the likelihood | Those measures are refused |
| `data` | an open site's dataset switched the script's guards off for another's columns | `$data_guarded` looks at every dataset that a formula names |
| `alpha`, `C`, `l1_ratio`, `reg`, `step`, the grids | only through coefficients | Unchanged |
| `edges`, `bins`, `shares`, `winsorize`, `min_frequency`, `encodings`, `edge_columns` | only choose among bins that the search found | Unchanged |
| `event`, `non_event` | choose levels, of a label that must have just those two | Unchanged |
| `tolerance`, `tol`, `max_iter`, `iterations`, `k`, `member`, `wanted` | never | Unchanged |

**Tests.** `ArgumentRulesTest.classesAreWeighedOnlyIfTheLabelIsZeroOrOne` and `noTypedNumberSelectsAClassOrMovesAPowerByAHair`; on a cluster, `test_class_weights_put_no_threshold_in_a_number` and the two tests after it in `test_procedures.py`.

**Cost.** One more sum in the first pass of a fit with class weights. A class weight of 0 is refused under approvals. The library's version changes.

**Not done.** Refusing every filter that is not a declared condition would not be enough: without the filter, a numeric label as a weight still gives third moments that no owner listed.
