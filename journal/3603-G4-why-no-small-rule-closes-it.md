# G4: why no rule at the coordinator closes it

Component: ledger. Status: superseded by [5300](5300-each-site-lists-a-datasets-holders.md).

A second look at [what stays of G4](3400-G4-a-witness-that-is-down.md), by reasoning alone. Nothing was built. Take two runs, in which north goes down at the moment of a snapshot.

| | Then | The coordinator starts, north connects, south is down |
|---|---|---|
| A | The coordinator loses power | A job on north's dataset must run, by promise 5 |
| B | South first publishes that dataset too. The snapshot is put back | The same job must not run, by promise 1 |

The coordinator's disks and north's answers are the same in both, byte for byte, and neither run has a receipt. So any rule at the start breaks one of the two promises.

| Rule | Outcome |
|---|---|
| A job that does not name its sites waits for every site that is unheard since the start | Right in B. In A, each restart of a machine or container during an outage fails every such job, though few need that site. A is far the likelier |
| So only if most sites are unheard, or if no site that is heard was up at the ledger's last moment | Fewer runs like B pass and fewer like A fail, but some of each remain |
| Confirm a new dataset only once other sites have witnessed it | It makes the runs differ, and so is the only kind of fix. But a start must then hear one of those witnesses: either a first publication needs every site, or a start needs most of them. Both refuse work that runs today |

The same holds for a `request_id` of the lost time. An operator who puts disks back knows which run it is, and `accept-loss` tells the coordinator.
