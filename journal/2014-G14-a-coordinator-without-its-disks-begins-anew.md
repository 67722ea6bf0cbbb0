# G14: a coordinator without its disks began a new ledger

Component: ledger. Status: current.

Found by an independent model-run test of backup and restore, and listed before as a limitation ([1307](1307-a-start-without-the-state-disk.md)).
With both folders unmounted it answered 404 for a completed job, ran its request id again, and accepted jobs that the mounted disks then hid.

Nothing on an empty machine tells it from a new one. But each site stores the last leader term that it followed, and tells any coordinator that connects.
`SiteWitnesses` lets a ledger open its first leader term only once every listed site has said that it followed none, or the operator has created `accept-loss`. That holds for three coordinators too.
It must come before the term, since a new leader's first message raises every site's fence and wipes out the evidence.

| Also considered | Against |
|---|---|
| A command that creates the ledger | Every deployment script would break, and one that ran it at each start would be no safer |
| Waiting only 6 s after the first site, as the first fix did | A site that has never served then speaks for old ones that are down |

Cost: a new ledger answers 503 until all listed sites have connected, even for a job that names its sites. Beginning without one, or anew with the same sites, takes `accept-loss`. Test: `NewLedgerTest`.
