# K36: what operators, backups and health pages show

Component: operations. Status: current.

**Found by** a model-run review of the manual's limits. **Nothing was changed.** Only the first was tried: on a cluster, an operator's view of a job had its state, attempt, three times, priority and memory.

| What shows | Why it stays |
|---|---|
| A job's times and memory, which its script can make depend on a result | Only the job's own analyst can write that script, and has the result anyway. An operator needs both figures to choose what to cancel |
| Backups and workers' blocks are not encrypted | Nor are the ledger and the store beside them. A key that the node holds protects nothing from whoever has its disk, and keys from elsewhere would be a feature |
| `/health` and `/metrics` need no token | Load balancers and Prometheus call them as the manual says. They hold no cell or result |
| A partner with every key can work out the blur's secret | It would need an analyst's token too, and gains the exact counts that the blur hides. A secret that no member can derive was not built |
