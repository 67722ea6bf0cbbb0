# S7: strangers could use up a port

Component: operations. Status: current.

**How it showed.** 64 idle connections with no certificate shut the other coordinators out of a ledger's port, and could prevent an election.

**Cause.** The port counted connections before their handshake, and turned the newest away. The API stopped accepting at 16,384, whoever held them. The
sites' link port had no bound short of the process's files, nor had a site's `http` port, where four unfinished requests also took all the threads.

**Fix.** The rule of the partners' port is now every port's, in `EvictableCallers`: callers who have proved nothing are counted apart, and a newcomer
displaces the oldest from the address that has the most. At the API, analysts' idle connections are bounded in the same way, and one analyst's
open requests leave as many places to the others. The API's limit follows the heap and the limit on files. The JDK's web server cannot drop a silent
caller, so `OperatorPages` now reads its requests itself, one to a connection.

**Tests.** `PeerPortTest`, `HandshakeLimitTest`, `GrpcLinkTest`, `SlowCallersTest` and `OperatorPagesTest`.

**Cost.** A coordinator with less than 4 GB of heap takes fewer connections. A flood from an honest caller's own address, or from more addresses than
there are places, can still drop that caller in mid-handshake, and it must dial again. Handshakes still cost processor time. A site's
`http` port keeps no connection alive, and reads no chunked body.
