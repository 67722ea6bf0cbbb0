# Followers relay to the leader

Component: jobs. Status: current.

**Problem (T1).** A follower answered with 307. An analyst who could not reach the leader was never served, unless no analyst could: only then did the leader hand over.

| Option | Why not |
|---|---|
| Hand over when some analysts do not arrive | Two groups that reach different coordinators would pass the lead back and forth, and each hand-over replays every job |
| Relay to the leader's API address | The operations guide opens that port to analysts only, and the fault in question is that it cannot be reached |
| A new call between peers that carries a request | A wait holds it for ten minutes, the port has 64 places with a thread each, and replies would need framing of their own |
| Pipe a connection from the ledger port to the API port | Two threads and three descriptors for each, and a limit of its own |
| Redirect, and relay only if the client asks | Programs that exist would not ask |

**Change.** A follower is known to reach the leader's ledger port, so it uses that as an HTTP proxy. The JDK's client sends `CONNECT`, the port answers, and hands the socket to Jetty.
From there it is an ordinary connection, under the API's own TLS, tokens and limits. The relay runs inside the follower's accounts for that analyst too.

A leader that is paused closes no connection, so a relay ends with 503 when the follower stops following it. A request is relayed once at most,
and only to the leader that was known when it came: a coordinator that was deposed during a submission may have committed it.

The hand-over for analysts who never arrive is deleted, with its two counters. The clients still follow a 307, which coordinators send until they are upgraded.

**Cost.** A client that begins at a follower now stays there, and each call that needs the leader takes one more round trip between coordinators.
Whoever can reach a ledger port can now reach the API through it, though with no more rights than at the API's own port.
