# A site with a stalled log went on answering followers

Component: operations. Status: current.

Found by the independent check, in run 10013.

**How it showed.** A partner's disks stalled for 145 s, and the leader was replaced at 97 s. The new one dated the outage 28 s late, so 42 jobs that should have failed by 130 s waited on. No answer was wrong.

**Cause,** by reading. A quiet site logs fifteen heartbeats at once, and went on sending them to the followers. It fell silent for a slow disk of its store, but not of its log.

**Fix.** It also sends none while a write to its log has waited three seconds.

**Test.** `SiteFaultTest.aSiteWhoseLogHasStalledSpendsNoHeartbeatThatItLoggedBefore`.

**Cost.** After such a write, a site is heard from at the next beat, and so up to two seconds later than before.
