# A job waits for its thread

Component: jobs. Status: current.

**Bug H20.** The system refused the coordinator a thread for a moment. The jobs that met that stayed queued for 48 hours, and
submitting or cancelling them gave 500.

**Cause.** A job was counted as running before its thread was made, and nothing undid that when making it threw.

**Fix.** The job goes back to the head of its analyst's queue, says what it waits for, and is tried again each second. A
submission for which no planning thread can be made gets 429.

**Test.** `NoThreadTest`.

**Cost.** Nothing.
