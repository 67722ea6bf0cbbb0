# A second reading of the tests changed in 1051 and 1242

Component: testing. Status: record.

By a developer who wrote none of them. Is each as strict as before about what it is meant to check?

| Change | Verdict |
|---|---|
| The coordinators' default wait, from 10 s to a minute ([1051](1051-tests-that-needed-a-quiet-machine.md)) | As strict. Each such wait is for something to happen at all. No promise gives it a time, and no timer between 10 and 60 s starts or interrupts a job in its stead |
| `ApiTest`'s burst | As strict. All 300 jobs must still run at once, and the other analyst still has the same time. Polls that blocked anybody now do so for longer than the test waits |
| `Simulation` on virtual threads | Stricter. The clock can no longer pass a job that has been woken, and no limit moved |
| The extra tick in `MaskedTriesTest` ([1242](1242-no-pause-at-the-deadline.md)) | As strict. Only a simulated clock gives two events the same nanosecond. With a pair given up from the end of the deciding try, not its start, the test still fails |
| `PeerOutageTest`, with `ticksOfPause(begun)` | **Weaker.** It no longer counts a pause after the deciding try. That rule had moved to `MaskedBuild`, and with it removed this test and `MaskedTriesTest` still passed |

**Restored.** `MaskedTriesTest.noPauseFollowsTheDecidingTry` stops the clock half a second after the deadline, and the job must still end. It fails without the rule.
