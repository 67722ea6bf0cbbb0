# where_able named a request id that then failed

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** After the coordinator was lost, `Unavailable` advised an id that gave `RequestIdReused`.

**Cause.** Each try has a suffix, and the error named the suffixed id. The next call used that for its first try, with all sites.

**Fix.** The error names the caller's own id, which leads through the same tries.

**Test.** `test_an_outage_names_the_request_id_that_finds_the_job_again`, in `test_where_able.py`.

**Cost.** None.
