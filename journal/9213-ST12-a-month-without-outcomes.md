# ST12: a month without outcomes ended monitor

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** The newest month's labels were blank, and `monitor` raised `ScriptError` for all months.

**Cause.** Only a site's refusals were caught for each figure.

**Fix.** Missing labels make that segment's rates and AUC NaN, with the reason. So they do in `cutoffs`.

**Test.** `test_a_month_without_outcomes_costs_only_the_figures_that_need_them`, in `test_older_rows.py`.

**Cost.** None.
