# L4: a passing failure to write set sound ledgers aside

Component: ledger. Status: current.

**How it showed.** No coordinator could write for 25 s, as under a quota. All three moved their ledgers to `damaged-*`, and waited for each other for ever.

**Cause.** Any failure to start Ratis was taken for damage.

**Fix.** `StartupCheck` reads the files itself, before Ratis does. Only a `DamagedLedger` sets a ledger aside: bytes that were read and fail a checksum, a gap, or a
pack that is too short. Every other failure is thrown, and a running coordinator tries again. A write is tried first.
A `damaged-*` folder is [never taken back](0811-a-ledger-from-another-history.md) unasked.
Those folders are never deleted, since one may be the only copy. The operations guide now says when to.

**Tests.** `CatchUpTest.aLedgerThatCannotBeOpenedForAWhileIsNotSetAside`, and `StartupCheckTest.aSoundImageThatIsNotUnderstoodIsNoProofOfDamage`.

**Cost.** A coordinator whose disk gives errors on reading stays down until its operator acts. New folders are numbered, not named by the clock.
