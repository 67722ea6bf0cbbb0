# RO3: a fit mixed two versions

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** A lender went back to its earlier export between a fit's two jobs. The slope was 0.080, where the versions give 0.097 and 0.099.

**Cause.** The earlier version still answered a view, so the catalog named it, and the call took its result.

**Fix.** The rule of [9201](9201-RO2-compare-on-two-versions.md). A job on an earlier version also has the catalog read again, since a call of one job would otherwise name that version's columns and levels by another's. A resumed call does not check the jobs that it had sent before.

**Test.** `test_a_fit_starts_again_if_a_lender_goes_back_to_a_version_that_still_answers`, in `test_older_rows.py`.

**Cost.** One request for each job that an earlier version answers.
