# C15: A client that polled with a short timeout never left a silent leader

Component: jobs. Status: current.

**Found by:** an independent model-run test of the clients.

**How it showed.** With the leader paused, `job.result(timeout=3)` failed 13 times in 65 s, while a new client had the result.

**Cause.** Each call began at the last coordinator that had answered, and met its deadline there.

**Fix.** A call remembers where it would have gone next, before it raises. The turn among the coordinators also lasts from call to call. It cost nothing.

**Test.** `test_calls_with_a_short_deadline_get_past_a_silent_leader`.
