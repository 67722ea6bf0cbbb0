# T14: A request that arrived as a coordinator restarted itself got no answer

Component: jobs. Status: current.

Found by an independent model-run test of the operator's tools. While `sites` was edited six times, one to three handshakes had no answer for 30 s, and the coordinator still held their sockets.

Jetty accepts a socket on one thread and hands it to a selector on another. A stop between the two leaves it open, and in a process that lives on nobody closes it. `ClosingConnector` notes each accepted socket, and closes all of them once Jetty has stopped.

That was the cause that reading had suggested, and it was not enough: the case passed once and failed once, and 40 restarts stranded 10 callers. Their sockets were open in the process, yet had never reached Jetty. A stop interrupts the
accepting thread, and by our reading the JDK then throws after the system call has already succeeded. So there is now no accepting thread: a selector accepts, without blocking. Forty restarts then stranded nobody.

The cost is one list entry for each connection.

`StoppingTest` had shown this, and had been changed to cancel its callers. It waits for them again.
