# RO2: compare validated on two versions

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** After an ordinary month, a model with a partner's useless column gained 0.21 of AUC.

**Cause.** A job that joined pinned another version than one that did not, and `Snapshot.run` accepted any version that still answered some view.

**Fix.** The call's transcript keeps one version for each site and cohort. A job with another starts the call again, and after three tries it raises `VersionUnavailable`. Calls within a call, as in `leave_one_lender_out`, share the transcript and its catalogs, and only the outermost starts again.
With this rule alone the case failed by name. It is answered since a join pins as any other job does.

**Test.** `test_a_fit_starts_again_if_its_jobs_read_two_versions_and_the_catalog_looks_the_same`, in `test_older_rows.py`.

**Cost.** None for a call that meets one version.
