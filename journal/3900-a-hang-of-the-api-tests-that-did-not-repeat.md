# A hang of the API's tests that did not repeat

Component: testing. Status: current.

Left over from [2813](2813-a-second-reading-of-the-new-scenarios.md). **The cause is still unknown.**

**Stress.** About 70 more cold JVMs ran the burst, `ApiTest`, `StoppingTest` or four of the classes together, on one to three busy cores and with one, two or three carriers. None hung. Nor did 320 downloads whose token was revoked under them, which a test reads with no time limit.

**Reading.** `Connections` and `EvictableCallers` take their locks in one order, and `OpenRequest.await` holds none. Apart from that download, the only wait without a limit is the burst's, for its 300 virtual threads. If no carrier is free it never ends, and so it fits what was seen.

**Pinning is real, though no deadlock was seen.** Jetty's acceptor, its selectors and the handshakes all run on virtual threads. A flight recording of one cold burst has hundreds of pinned waits, for a class to load or to be initialized, often two at once on three carriers.
A deadlock also needs the loading thread to wait for a lock whose owner is unmounted. The recordings showed none: such threads waited only for other loaders.
Moving the API to platform threads would rule it out, but each long poll would then hold one. That was not done on a guess.

**What changed.** A Java task that has run for five minutes, and three times as long as usual, now has its threads dumped and printed, the virtual ones too (`hangs.py`). It is not ended, since it may only be slow. The test is `test_a_jvm_that_hangs_shows_its_virtual_threads`.
