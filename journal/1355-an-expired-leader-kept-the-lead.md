# A leader whose certificate had expired kept the lead

Component: operations. Status: current.

Found by a tester of the operator's tools.

**How it showed.** The leader's certificate ran out. The other two coordinators were sound, and sent every analyst to the one that nobody could connect to.

**Cause.** Its links to them were opened while the certificate was good, and stayed open.

**Fix.** A leader that has peers starts again within its process once its certificate's time has passed. Its peers then refuse it, and elect one of themselves. It reads
the certificate anew, so one that was renewed takes effect. That time is counted on the monotonic clock, since a jump of every wall clock must not stop all three.

**Test.** `CoordinatorNodeTest.aLeaderWhoseCertificateRunsOutStartsAgain`.

**Cost.** If all three expire together, running jobs now pause until two are renewed. They used to go on, though nobody could fetch their results.
