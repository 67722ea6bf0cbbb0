# A simulated clock that outran its jobs

Component: jobs. Status: current.

**How it showed.** On overloaded cores `StampsTest.aBusySiteIsAskedAgainWhileTheAnswersOfTheOthersStand` hung until its time limit.

**Cause.** `Simulation` moves its clock once every job's thread is waiting. A platform thread that has been woken still counts as waiting until it
gets a core. Four simulated seconds pass in about a millisecond, so the job could begin its pause after the test had stopped moving the clock.
Every test that moves the clock and then expects a job to end had this race. `MaskedTriesTest` gave its builds 2 ms a tick, and had it too.

**Fix.** The jobs run on virtual threads, which count as runnable from the moment that they are woken. `MaskedTriesTest` moves the clock only when no virtual
thread is running or ready to.

**Test.** `SimulationTest`, which fails on platform threads.

**Cost.** None outside the tests.
