# Tests that could take each other's ports

Component: testing. Status: current.

**How it showed.** `JobLimitsTest` once could not restart a coordinator, since port 10937 was in use.

**Cause.** Each of the build's JVMs was meant to have a range of ports, chosen by its fork's number. Maven replaced `${surefire.forkNumber}` with nothing before
Surefire saw it. So all began at a random port from 10,000 to 11,500, and one could take the port of a node that another had stopped, or had yet to start.
Local clusters use those ports too. That this was what happened on that day is likely, but not proved.

**Fix.** `TestPorts` claims a block of ports by listening on its first one, which also keeps out the JVMs of another build. The blocks begin at 2,000, below the clusters' ports.

**Test.** `TestPortsTest`.

**Cost.** None outside the tests.
