# Classes are named in the field's terms

Component: testing. Status: current.

**Problem.** An outside reader found the modules clean and the vocabulary private: convoys, riders, laps and berths each had
to be learned before a file made sense, and 29 class names were used twice.

**Decision.** One mechanical sweep, made before any other change, so that new code starts from the new names. Words inside
identifiers and comments went with the classes: rider became consumer, lap became pass, convoy became batch, and rot became
corruption. Nothing that is stored or sent changed, except two metrics' names and the API's `rates.consumers`.

Entries before this one use the old names. This table translates them.

| Package | Was | Is |
|---|---|---|
| `coordinator.convoy` | `Convoy` | `RequestBatch` |
| `coordinator.convoy` | `Convoys` | `StepBatching` |
| `coordinator.convoy` | `Shuttle` | `BatchScheduler` |
| `coordinator.convoy` | `Timetable` | `BatchClock` |
| `coordinator.driver` | `Temperament` | `PerturbationSettings` |
| `coordinator.driver` | `TieScouts` | `DiscontinuityProbe` |
| `coordinator.driver` | `Twin` | `PerturbedRun` |
| `coordinator.driver` | `ZeroDoubt` | `CancellationProbe` |
| `coordinator.driver` | `Reach` | `RoundingRange` |
| `coordinator.driver` | `Rehearsed` | `PlannerCache` |
| `coordinator.federation` | `Handover` | `LeaderHandoff` |
| `coordinator.federation` | `Mishaps` | `RoundTripFailures` |
| `coordinator.federation` | `ProductShelf` | `MaskedProductStore` |
| `coordinator.federation` | `Reply` | `SiteReply` |
| `coordinator.federation` | `Silence` | `FailureDetector` |
| `coordinator.federation` | `Spoiled` | `CorruptionDetected` |
| `coordinator.federation` | `Tally` | `ReplyCollector` |
| `coordinator.api` | `Doorkeeper` | `Authenticator` |
| `coordinator.api` | `Json` | `ApiJson` |
| `coordinator.api` | `Tokens` | `TokenRegistry` |
| `coordinator.jobs` | `Archive` | `JobDocuments` |
| `coordinator.jobs` | `Report` | `AttemptReport` |
| `coordinator.ledger` | `Chore` | `PeriodicTask` |
| `coordinator.ledger` | `Mender` | `Scrubber` |
| `coordinator.ledger` | `Witness` | `PeerHighWaterMark` |
| `coordinator.ledger` | `Mark` | `HighWaterMark` |
| `coordinator.ledger` | `Word` | `PeerReport` |
| `coordinator.ledger` | `Probation` | `RecoveryGuard` |
| `coordinator.ledger` | `Tenure` | `LeaderTerm` |
| `coordinator.ledger` | `Standing` | `ReplicaStatus` |
| `coordinator.ledger` | `PeerLine` | `PeerClient` |
| `coordinator.ledger` | `Packs` | `PackFiles` |
| `coordinator.warmup` | `MadeUpConsortium` | `SyntheticConsortium` |
| `coordinator.warmup` | `WarmUp` | `CoordinatorWarmUp` |
| `site.warmup` | `MadeUpJob` | `SyntheticJob` |
| `site.warmup` | `MadeUpRows` | `SyntheticRows` |
| `site.warmup` | `WarmUp` | `SiteWarmUp` |
| `kernels.scan` | `Carpool` | `MergedStack` |
| `kernels.scan` | `Elementwise` | `VectorFunctions` |
| `kernels.gram` | `Tally` | `TermSummary` |
| `protocol.codec` | `Phrase` | `DictionaryEntry` |
| `protocol.codec` | `PhrasebookMirror` | `DictionaryMirror` |
| `protocol.masked` | `Courtesy` | `CpuThrottle` |
| `protocol.masked` | `Supplies` | `DealerRandomness` |
| `site.gateway` | `Prospectus` | `CatalogAnnouncement` |
| `site.gateway` | `Excuses` | `Refusals` |
| `site.gateway` | `SpoiledAttempts` | `TaintedAttempts` |
| `site.scan` | `Rider` | `ScanConsumer` |
| `site.scan` | `Party` | `FusedConsumer` |
| `site.scan` | `Boarding` | `ScanAdmission` |
| `site.scan` | `Muster` | `BatchBarrier` |
| `site.scan` | `Lap` | `PassResult` |
| `site.scan` | `Circle` | `CircularScan` |
| `site.scan` | `Hindsight` | `ScanStatistics` |
| `site.scan` | `Seams` | `ContinuityAnalysis` |
| `site.scan` | `Ride` | `ScanTask` |
| `site.scan` | `Sweeper` | `BlockWorker` |
| `site.scan` | `Routine` | `TileSchedule` |
| `site.scan` | `Census` | `FilterCounts` |
| `site.scan` | `Workforce` | `WorkerGauges` |
| `site.memory` | `Berths` | `MemoryReservations` |
| `site.moments` | `MomentRider` | `MomentConsumer` |
| `site.moments` | `TableRider` | `TableConsumer` |
| `site.moments` | `AuditRider` | `AuditConsumer` |
| `site.moments` | `WitnessRider` | `AuditSampler` |
| `site.moments` | `Witnesses` | `AuditSample` |
| `site.moments` | `OriginScout` | `PivotSampler` |
| `site.moments` | `LinearForm` | `ProductCoefficients` |
| `site.gate` | `WitnessAudit` | `SampleAudit` |
| `site.store` | `Archive` | `VersionArchive` |
| `site.store` | `Shelf` | `TableDirectory` |
| `site.store` | `Residence` | `PageCachePolicy` |
| `site.store` | `Intake` | `TableImporter` |
| `site.store` | `Leftovers` | `OrphanedFiles` |
| `site.masked` | `Switchboard` | `PeerConnector` |
| `site.masked` | `Lobby` | `PendingHandshakes` |
| `site.masked` | `Premises` | `ExchangeContext` |
| `site.masked` | `Proviso` | `CellCondition` |
| `site.masked` | `Doubts` | `UncertainOverlaps` |
| `site.masked` | `Staircase` | `MagnitudeBound` |
| `site.masked` | `Operand` | `MaskedOperand` |
| `site.masked` | `RowSet` | `RowSubset` |
| `site.masked` | `RowSets` | `RowSubsets` |
| `site.masked` | `PeerLine` | `PeerConnection` |
| `site.masked` | `Tickets` | `DealerOrders` |
| `site.masked` | `Conversation` | `PeerSession` |
| `site.masked` | `Cuts` | `ServedRanges` |
| `spark.gateway` | `Passenger` | `WaitingConsumer` |
| `spark.gateway` | `Departures` | `BatchDispatcher` |
| `spark.gateway` | `Depot` | `BlockServer` |
| `spark.gateway` | `Guests` | `RemoteAttempts` |
| `spark.gateway` | `Roster` | `WorkerRegistry` |
| `spark.wire` | `Desk` | `GatewayEndpoint` |
| `spark.wire` | `Parcels` | `ObjectCodec` |
| `spark.wire` | `Post` | `WorkerIncarnation` |
| `spark.wire` | `Ticket` | `PassRequest` |
| `spark.wire` | `Vigil` | `CancellableWait` |
| `spark.wire` | `Call` | `GatewayCall` |
| `spark.wire` | `Orders` | `ShardAssignment` |
| `spark.wire` | `TableCard` | `TableMetadata` |
| `spark.worker` | `Deputy` | `ShardConsumer` |
| `spark.worker` | `Station` | `ShardScanner` |
| `spark.cluster` | `Driver` | `SparkDriver` |
| `spark.cluster` | `Vitals` | `ProcessHealth` |
| `planner` | `Caution` | `Deoptimization` |
| `planner` | `Premises` | `RuntimeGuards` |
| `planner` | `Scouts` | `SuppressionProbe` |
| `planner` | `Windfalls` | `SharedTableWatch` |
| `planner` | `TableShelf` | `TableCache` |
| `planner` | `Leaning` | `RoundingBias` |
| `planner.rewrite` | `Residence` | `MaterializationPolicy` |
| `planner.rewrite` | `LeanSums` | `BiasRowSums` |
| `planner.approval` | `Repertoire` | `ScenarioFragments` |
| `planner.cost` | `Pace` | `GroupRates` |
| `planner.linear` | `Line` | `LinearColumn` |
| `language.value` | `Question` | `PendingAggregate` |
| `language.value` | `Pairing` | `OuterProduct` |
| `cli.cluster` | `Crew` | `SparkProcesses` |
| `cli.cluster` | `Patience` | `Polling` |
| `cli.cluster` | `Founding` | `Bootstrap` |
| `cli.cluster` | `Registrar` | `ManifestUpdater` |
| `cli.cluster` | `Conditions` | `ClusterSettings` |
| `cli.cluster` | `Publication` | `PublishVersion` |
| `cli.cluster` | `SourceFiles` | `RetainedSources` |
| `cli.analyst` | `Access` | `ConnectionOptions` |
| `cli.analyst` | `Report` | `JobSummary` |
| `cli.client` | `Job` | `RemoteJob` |
| `cli.client` | `JobRequest` | `SubmitRequest` |
| `cli.shaper` | `Line` | `AccessLine` |
| `cli.shaper` | `Link` | `ShapedLink` |
| `cli.shaper` | `Pace` | `RateLimiter` |
| `cli.node` | `Handover` | `ExecHandoff` |
