# To Spark, a location is only a preference

Component: workers. Status: current.

**The first design** (`c1c80f9`) gave each task its worker's executor as first choice and its neighbour's host as second, and set
`spark.locality.wait` to zero so that a retry would not wait. It passed every test on one machine, and ran well on 1, 2 and 4
machines, though the 4 fetched 0.9 GB that they should not have needed.

**On 8 it collapsed.** The burst had not ended after six minutes, against 52 s on 4. The gateway had sent 130 GB of blocks for
a table of 16 GB, and every worker's disk held all of it. The site had made 355 passes.

**The cause,** as we read Spark's scheduler: when a task ends, that one executor is offered the pending tasks. With no wait
it takes them all, whatever they prefer. It must then fetch their shards, and lacks their kept vectors. On one machine a fetch
costs nothing, so no test saw it.

**The cure** (`24b731d`) is a wait of one second, and a task that fails at once on a worker for which it was not meant, unless
it is its fifth attempt. Speculative copies ignore the wait, so both seemed needed; they were not timed apart. The same burst
then took 31 s, and no block was fetched.

**Other things that Spark needed.**

- A task only waits for its worker's long-lived scan. So a worker claims 128 "cores", and batches that overlap share one circle.
- A job ends with its last rider. Tables of moments, and riders that leave early, therefore get jobs of their own.
- Speculation never uses the same host twice, so local workers each have a loopback address.
- Spark gives a silent executor two minutes, and each job would wait for speculation until then. Workers send the gateway a
  pulse, and after 3 s of silence their shard is meant for the neighbour. Shortening Spark's limit would kill a paused worker,
  and lose its compiled code.
- A worker's `pid` in `cluster.json` is the process that scans, which Spark starts and restarts by itself. A local cluster with
  workers runs a small `Registrar` to keep `cluster.json` current.

In a trial on one machine, a small job whose worker had just been paused took 2.3 s, which is the speculative copy. Once the worker
had been silent for 3 s, the next took 0.2 s. With all three paused, the gateway answered after 7 s.
