# H16: a site passed its memory limit through buffers that nobody paid for

Component: scan. Status: current.

**How it showed.** 22 datasets in one pass took a site to 1,455 MiB of the 1,088 allowed, and masked products on three wide tables took one to 1,244.

**Cause.** Each scan thread and each cursor kept a block and a panel for every dataset, outside the heap. They only grew, and no account knew of them.

**Fix.** Each consumer states its `BufferNeeds`. A thread takes that of a pass from `ReadBuffers` before it takes a block, and frees what then no longer fits. Without room it waits, and
threads that rest give theirs up. Consumers whose footprints together are large get separate passes. Masked products take their cursors' room from the same account.
What can never fit is `LIMIT_EXCEEDED`. One thread may always work, since a masked product waits for a pass, so the account can be overdrawn by at most what cursors hold.

**Test.** `ReadBuffersTest`.

**Cost.** Fewer threads work at once on rows of more than about 700 columns, and masked products on wide tables take turns. A pass over more than about 13,000 columns is refused.
