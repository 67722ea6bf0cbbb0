# G14: a coordinator without its disks began a new ledger

Found by an independent model-run test of backup and restore, and listed before as a limitation ([1307](1307-a-start-without-the-state-disk.md)).
With both folders unmounted it answered 404 for a completed job, ran its request id again, and accepted jobs that the mounted disks then hid.

Nothing on an empty machine tells it from a new one. But each site stores the last leader term that it followed, and tells any coordinator that connects.
`NewLedgerGuard` lets a ledger open its first leader term only once the sites have said that they followed none, or the operator has created `accept-loss`. That holds for three coordinators too.
It must come before the term, since a new leader's first message raises every site's fence and wipes out the evidence.

| Also considered | Against |
|---|---|
| A command that creates the ledger | Every deployment script would break, and one that ran it at each start would be no safer |
| Waiting for every site | A consortium could not run a job on its first sites while another is still being set up |

So it waits for all sites, or for 6 s after the first. If the only sites that are up have themselves never served anyone, the mistake still passes.

Cost: a new ledger answers 503 until a site has connected. Beginning anew with the same sites takes `accept-loss`. Test: `NewLedgerTest`.
