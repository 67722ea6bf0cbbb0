# A submission waits for its planning

Component: jobs. Status: current.

Bug P3.

**Showed.** Of 79 scripts sent at once to a healthy coordinator, 39 raised `Unavailable`, and 27 of those then ran. Sending them again ran them twice.

**Cause.** The client waited 30 s for a reply, and its retry queued for planning again, behind the first. The error did not give the request id that
the client had made up.

**Fix.** At the coordinator a repeated request id waits for the submission in flight. The Python client, when a reply is late, asks whether that
coordinator still leads, and if so sends again and waits longer, for an hour in all. `Unavailable` carries the `request_id`, which `run` now takes
too, and the message of a 503. `Job.result` keeps to its `timeout` while no coordinator answers.

**Test.** `test_patience.py`, and `oneRequestIdMakesOneJobForEachAnalystEvenInARace` in `ApiTest`.

**Cost.** If a leader goes silent while a client is on a longer wait, the client notices after up to four minutes in place of 30 s.
