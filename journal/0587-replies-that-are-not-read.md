# H17: replies that were read slowly, or never, filled a coordinator's heap

Component: jobs. Status: current.

**How it showed.** A thousand unread replies or slow downloads of one analyst gave an `OutOfMemoryError` at 1 or 2 GB.

**Cause.** A reply was written after its request's place had been given back, and neither replies, downloads nor the bodies of requests were charged to anyone.

**Fix.** `Authenticator` writes any reply of over 8 KiB itself, and charges it, or the body or the download, to `RequestMemory`. A request that finds no room
lets go of what it has read, waits, and starts again. An analyst may hold as much as stays free. If several fill it all the same, the one who holds most
loses a connection to an analyst who has held nothing for a minute of waiting. Each analyst is sure of 256 KiB and of one reply of `explain`, so a crowd's
downloads hold up no ordinary reply.

**Tests.** `SlowCallersTest`, and `test_coordinator_memory.py` on a real heap.

**Cost.** One analyst's large downloads take turns, about ten at once for each GB of heap, and get 429 after an hour without a turn. While the room
is full, a second large reply of `explain` to one analyst gets 429 at once. What each analyst is sure of lies outside the limit. No change of format.
