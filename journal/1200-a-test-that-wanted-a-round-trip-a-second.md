# A test that wanted a round trip every second

Component: testing. Status: current.

**How it showed.** CI failed in `test_a_running_job_shows_live_stats_and_can_be_cancelled`: a job had made two round trips, and still two a second later. The test then left its
loop of 15,000 turns running, which failed two later tests that count the cluster's scans and bytes.

**Cause.** The test was wrong. The third round trip is the first that scans with the loop's kernels, on sites that have just started, and CI runs ten groups of tests at once.
It takes 0.05 s on idle cores. With ten busy loops on the cluster's three cores it took 2.07 s, and the following ones 0.3 to 0.7 s. Nothing promises more.

**Fix.** The test waits for a further round trip, and asserts at each look that the job is running. It still checks that `wait=1` waits. A fixture cancels the job whatever the test does.

**Cost.** None.
