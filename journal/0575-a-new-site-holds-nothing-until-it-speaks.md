# A new site holds nothing until it speaks

Component: ledger. Status: current.

**Bug H5.** A site was added to `sites` before it was up, and every submission got 503 for as long as it stayed away.

**Cause.** Any site may hold a part of any dataset, so there was no catalog until every listed site had announced once.

**Fix.** That wait is right only while the ledger knows nothing: when it is new, or was lost. Once it holds an announcement
of every listed site, the leader marks it as founded. A site that is listed later joins the catalog when it first announces,
as a publication does, and is waited for from then on like any holder. A ledger of an older release counts as founded if it
has an announcement of every site on its last roll. For its first 6 s a coordinator still waits for a site that it has never
heard of, in case that site is running and the ledger is an old copy.

Waiting only until any one site has announced was rejected: after a lost disk, jobs would run on some of a dataset's holders.

**Test.** `MembershipTest`. `OutageTest` and `ApiTest` still hold a new ledger to the wait.

**Cost.** One more key in the ledger. A site that never comes still stops a new or lost ledger, with a 503 that names it, until
it is taken out of `sites`: nothing else can say what it holds.
