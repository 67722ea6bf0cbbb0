# A new attempt ends the last one at a site

Component: jobs. Status: current.

**Found** by reading the fix to H11 ([0581](0581-leaders-that-a-job-did-not-kill.md)). When a job started again under a new leader, the sites kept
its last attempt's values, and the room reserved for them, for up to a minute. Where room was short, the new attempt would wait behind the old.

**Cause.** A new term no longer frees values, and a new leader names every attempt that it inherits for a while, resumed or not.

**Fix.** A site that opens an attempt ends the job's previous one, which nobody can resume any more.

**Test.** `PassingFaultsTest`.

**Cost.** Nothing.
