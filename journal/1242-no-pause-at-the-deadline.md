# No pause at an outage's deadline

Component: joins. Status: current.

Bug H14, after [1170](1170-an-outage-is-dated-from-the-missing-keep-alive.md).

**How it showed.** A link went silent in mid-build and stayed so. On overloaded cores the job failed after 130.5 s, which is too late.

**Cause.** Dating the outage may take 3 s and the deciding try takes 4. The build also paused for a second before that try, and for another after it.
That left one second for two round trips and the ledger.

**Fix.** `PeerOutage.ticksOfPause` lets no pause run past the deadline.

**Test.** `PeerOutageTest.onlyTheDecidingTryComesBetweenTheDeadlineAndTheFailure`.

**What the fix broke.** At first it left out every pause after the deadline. A later build that met a busy site there would have used up its tries in seconds. Those tries have their pauses again
(`triesAfterTheDeadlineHavePausesBetweenThem`). And `MaskedTriesTest` now and then hung: its second job came in the simulated instant of the deciding try, and failed with it. It now comes a tick later.

**Cost.** Nothing. The deciding try still begins no earlier than 120 s into the outage.
