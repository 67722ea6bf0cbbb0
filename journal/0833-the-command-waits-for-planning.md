# The command waits for its script's planning

Component: jobs. Status: current.

Bug P3, which [0623](0623-a-submission-waits-for-its-planning.md) mended for Python.

**Showed.** `larkspur run` reported that no coordinator answers while a busy leader had yet to plan its script, and the job then ran.

**Cause.** A late reply counted as no reply, and after a minute of them the command gave up.

**Fix.** When the reply to a script is late the command asks whether that coordinator still leads. If so it sends the same request again and waits
longer, for an hour in all. If it does give up, it says that the job may have been accepted, and gives the message of a 503.

**Test.** `waitsForPlanningWhileTheLeaderAnswers` and `saysWhyItGaveUpAndThatTheJobMayRun`, in `ApiClientTest`.

**Cost.** If a leader goes silent during a longer wait, the command notices after up to five minutes in place of 30 s.
