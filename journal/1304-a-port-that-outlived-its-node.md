# A port that outlived its node in tests

Component: testing. Status: current.

Found by running the coordinator's tests on two cores.

**How it showed.** Tests that stop a coordinator and start it again in the same JVM failed now and then with "Port already in use".

**Cause.** The API's port was still held after Jetty had stopped, once for 1.1 s. The JDK closes a listening socket only when the thread that accepts on it next runs, which on
busy cores can be late. A real coordinator starts in a new process, and is not affected.

**Fix.** `Coordinators.Node.stop` returns once the port can be bound again.

**Test.** None of its own, since the delay cannot be brought about at will. `JobLimitsTest` beside `ApiTest` showed it.

**Cost.** None.
