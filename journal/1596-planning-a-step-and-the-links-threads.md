# Planning a step, and the links' threads

Component: jobs. Status: current.

**Problem.** A site compiled each step's recipe anew, on the one thread that moved the bytes of all its links. gRPC forbids blocking there. The site also dialled an address that it had looked up itself, which bypasses gRPC's detection of a proxy.

## Preparing a recipe once: not built

JFR samples of Java code, in percent, over 45 s in which 40 descents stepped on 210,000 rows:

| | Largest lender, 916 samples | Seventh, 649 samples |
|---|---|---|
| Decoding the step | 1.7 | 1.8 |
| Inspecting, planning and compiling it (`Evaluator.evaluate`) | 4.3 | 12.3 |
| Of which `RowProgram.compile` | 1.5 | 3.7 |
| Ending the pass, with the gate | 4.6 | 7.1 |
| Scanning | 75 | 54 |

The stand-in has ten times the rows, so there planning is about 0.6% and 2% (computed). A prepared recipe would save only part of that, since folding a view depends on the broadcast values. And a descent that runs ahead has about ten steps, not 300. It would be a second form of plan for a lender to review, for about 1%.

## The links

Each link that a site dials has one thread for its listener. gRPC's callbacks stay on the event loop and only hand frames over, so that one thread still owns the call. Giving the executor to gRPC would have put the call's own state on two threads. The next frame is requested once the last has been handled, so the queue holds one. A step is still planned under the lock of `Attempts`, for which another coordinator's beat may wait. No change in speed was measured.

Sites and `larkspur doctor` now dial by name, and `test_proxy.py` runs both through tinyproxy. Its first version gave Java an empty hosts file, to prove that only the proxy could find the coordinator. Java knows `localhost` regardless, so the test counts the proxy's tunnels instead.

## Where a job's time went

A job's `seconds` come from the leader's clock alone. Sites could tell their queue from their scan, but that would be a new value across the boundary in every reply, and one that depends on the data. So `links` is the delay that the heartbeats measure, and `scanning` is the rest of the wait.
