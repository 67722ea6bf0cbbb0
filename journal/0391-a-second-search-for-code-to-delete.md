# A second search for code to delete

Component: testing. Status: record.

**Problem.** [0300](0300-what-could-be-deleted.md) left about 71,400 lines of Java against an aim of 61,872. This search looked for
mechanisms that later work had made redundant, in `cli`, `coordinator`, `language`, `protocol`, `site` and `site-spark`. **It found none, and deleted nothing.**

| Search | Found |
|---|---|
| Methods that no compiled class calls | none, but for commands that picocli calls |
| Methods that only tests call | 13, most of them short overloads. The tests would grow by what they saved |
| Lines that the Java tests never run (JaCoCo) | 5% of `language`, 8% of `site`, 9% of `protocol`, 18% of `coordinator`. The whole methods among them are mostly a node's start, its HTTP pages and masked products, which the tests on clusters run |
| Options and fields of messages that nothing uses | none worth removing |
| Repeated runs of six lines | declarations, and the unrolled kernels |
| Reading the links' hub, the site's memory, the file readers and the local cluster | each part serves a promise, the contract or a document |

The rest was not read again, and the coverage of the tests on clusters was not measured. 0300's conclusion stands: the aim costs whole features.

## Names

*Lane* had five meanings, and now has only a vector's.

| Was | Is |
|---|---|
| `Lane`, one of a site's two links | `LinkKind` |
| `ScanConsumer.Lane`, one thread's share of a pass | `Accumulator` |
| a lane of tests; a lane of the console's drawing | a group; a column |
| `Folds`, `Joins`, `Sweep`, `Backlog`, `Assembly`, `Frame` | `Reductions`, `Concatenation`, `GraphWalk`, `LoopLookahead`, `RoutineBuilder`, `CallFrame` |
| `Dispatch`, `Findings`, `Received`, `Draft`, `Mapped` | `OutgoingMessage`, `AuditFindings`, `ReceiptTotals`, `TableDraft`, `MappedFiles` |
| `Order`, `Shape`, `Assignment`, `Outcome` | `SecretCountShape`, `MaskedProductShape`, `ProductAssignment`, `ShardOutcome` |
| `Listener`, `Entry`, `Failure` | `HttpsListener`, `LedgerEntry`, `JobError` |
| `Health`, `Layout`, `Origin`, `Dataset`, `Traffic`, `Secrets` | `HealthProbe`, `ClusterLayout`, `DataOrigin`, `DatasetRecipe`, `LinkTraffic`, `RandomSecrets` |

Top-level names are unique. Some are also the names of nested types, such as `Step` and `PlanNode.Scan`, which their outer class tells apart.
