# What a worker tells its operator

Component: workers. Status: current.

**Problem.** Every node should have health and Prometheus endpoints. Spark's master and workers had neither.

**Decision.** They serve the site's own `OperatorPages`, on loopback unless configured otherwise. Spark's web pages stay off, and
its own servlet was not tried. Nothing was timed.

**A metric that was dropped.** The bytes of blocks on a worker's disk. Its files are sparse, so their size is the whole table's,
and would tell the row count. Free space is reported instead.

**Limits.** The pages come from the executor's parent, so a hung executor still looks healthy; `larkspur_site_workers` at the
gateway shows it. The master's 503 and a worker's `no executor` are not tested.
