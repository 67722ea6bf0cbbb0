# N9: a checkpoint that failed was reported as durable

Component: ledger. Status: current.

**Found by** an independent model-run review of the code.

**How it showed.** Only by reading. After any failure but the loss of the lead, such as a full heap, an attempt that waited for its piece went on as if it were stored.

**Cause.** `Checkpointer` completed its waiters in a `finally` block.

**Fix.** They are completed only after the commit. Any failure ends the leader's term, since the pieces that were taken are gone, and a later piece would leave a gap. The next term starts from what the ledger has.

**Tests.** `CheckpointerTest`.

**Cost.** Running jobs resume once after such a failure.
