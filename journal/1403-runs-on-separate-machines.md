# Runs on separate machines

Component: testing. Status: record.

Moved from [the manual](../docs/scale.md) as they stood at `46d2fcaa`, since none is of the present code. The page warned of that at its top, and still gave a projection of
1.7 hours in bold where the truth was 48. A warning does not cancel a bold figure.

**These runs predicted their loops, which Larkspur [no longer does](0551-every-loop-is-stepped.md).** A descent of 300 iterations now takes 300 passes,
so the times and the projection for descents and for the burst are far too low.

Each figure here is from one run, on virtual machines with AMD EPYC processors (AVX-512) and 4 GiB of memory a core. Links between
coordinators and sites were 80 ms and 1 Gbps. They ran through tunnels that use the machines' own cores, and a core's speed
varied by a third or more, between machines and from minute to minute. [`journal/0242`](0242-predicted-loops-at-scale.md) has the builds and every run.

## The burst

The loan book had 21 million rows, a hundredth of the full size. The 17 sites had a machine of 2 cores and 8 GiB each, and the three coordinators one of 4 cores. The largest
lender's table takes 16 GB, so most of it came from the disk in every pass. All were freshly started, and the 80 logistic jobs ran all their 300 iterations. Every answer was
compared with NumPy's, which was computed on six other machines from the generator's rows.

| | The disk as it came | The largest lender's disk held to 375 MB/s |
|---|---|---|
| Median wait: PCA, CG, logistic | 210, 211, 647 s | 520, 520, 989 s |
| **p99 wait** | **793 s** | **1,163 s** |
| Passes over the largest lender | 83 | 37 |
| Read from its disk | 1,020 GB | 481 GB |
| Its machine's cores busy | 89% | 43% |
| Wrong answers; worst error | 0; 2.9e-11 | 0; 1.9e-11 |
| Failed jobs | 0 | 0 |

Busy cores and disk reads are the kernel's counts, and passes the site's own metric. All 80 loops were predicted, in at most 13 round trips. A site makes more passes
than a job makes round trips, since short steps have passes of their own while reading is cheap.

| A logistic job alone, on all rows | Wait | Round trips | Passes | Gradients | The largest lender's CPU |
|---|---|---|---|---|---|
| Descent, on freshly started sites | 53 s | 11 | 11 | 45 | 73 s |
| Momentum, with X'X built | 41 s | 12 | 11 | 119 | 51 s |

**Give the coordinator 8 GB of heap or more.** By default it takes a quarter of the machine's memory. With 4 GB the burst often fills what the jobs may hold. They then go on one at a
time until there is room, each with passes of its own. The first column had 4 GB and was spared, and the second had 10.

### More analysts, and more sites

These two are of `b19d5ad`, which stepped every loop. The lenders had 46 and 40 cores in all.

| | 1,000 analysts | 100 sites |
|---|---|---|
| Rows; jobs; logistic iterations | 2.1 million; 1,000; 100 | 500,000; 200; 300 |
| Median wait: PCA, CG, logistic | 48, 47, 143 s | 34, 38, 191 s |
| p99 wait | 148 s | 195 s |
| Bytes from the sites | 2.1 GB | 16.9 GB |
| Wrong answers; worst error | 0; 2.7e-12 | 0; 2.5e-12 |
| Failed jobs | 0 | 1, which rightly got `TOO_FEW_ROWS` |

With 1,000 analysts the leader's four cores were full for the first minute. With 100 sites it used half its link each way: every site gets every job's
vectors, so traffic grows with sites times jobs.

### Repeating it

Deploy as in [operations](../docs/operations.md), with sites named `lender-01` to `lender-14` and `partner-1` to `partner-3`.
Before a site's first start, generate its share where it will lie. No source file is kept, so a lost disk means
generating it again.

    larkspur generate --rows 21000000 --store /etc/larkspur/site.json

On each of N other machines, which together need 6 kB of memory a row, run this from the unpacked archive:

    python3 -m verification.benchmarks.deployed reference --rows 21000000 --data /scratch/rows \
        --machine I N --meet first.example:7000 --answers answers.pickle

Then write a `cluster.json` like a local cluster's. It needs `api`, `ca`, `tokens` (from `analyst-001` on) and each
site's `metrics` under `nodes`.

    python3 -m verification.benchmarks.deployed burst --cluster cluster.json --answers answers.pickle

## The largest lender on Spark

The largest lender's share of 21 million rows, 5.04 million rows in 16 GB, was the only site of its consortium. Its gateway
and each [worker](../docs/workers.md) had a machine of 5 cores and 20 GiB, so the table fitted in one worker's memory. The coordinator
had 8 cores, and was 80 ms away. The build is `43d969b5`, and the burst had all 300 iterations. No job failed, the worst error was 3.7e-11, and the
gateway took no pass. The machines were not alike, so each was also timed as the only worker.

| | Freshly started | Again, with X'X built |
|---|---|---|
| One worker: at the machines' mean speed; the fastest | 320; 293 s | 234; 213 s |
| Eight workers | 55.6 s | 43.6 s |
| **Parallel efficiency**: against the mean; against the fastest | **72%**; 66% | **67%**; 61% |
| CPU seconds: one worker; all eight | 1,527; 1,765 | 1,164; 1,420 |
| Cores busy: one worker; all eight | 95%; 79% | 99%; 81% |

An earlier pair of bursts on the same eight took 66.9 and 46.4 s, which would be 60% and 63%.

**The target of 80% is missed,** for two reasons of about equal weight. Eight workers do a sixth to a fifth more work than one, since each sets up every consumer and sends back its own sums.
And they idle where the burst has too little for them: while the jobs are admitted, while the coordinator makes its first predictions, and during the last jobs' round trips.

The rest of this section is of builds that stepped every loop.

**Shards beyond memory.** Two workers of 2 cores and 8 GiB, with about 8 GB each to scan, took 325 s for 30 iterations at `d731bfc`, before the copy was restored. They read
389 GB from their disks and were 95% and 86% busy, with 7% in the kernel. Every answer was right.

### Lost workers

On 8 workers, in a burst of 30 iterations with X'X built. No job failed or began a new attempt, no answer was wrong, no block was
fetched and the gateway took no pass. The later build ran on H and seven other machines.

| Seconds | `ec32f04` | `5575030` |
|---|---|---|
| Undisturbed | 31.8, 30.1 | 31.4 |
| A worker paused after 8 s, for 15 s | 37.0 | 37.7 |
| A worker killed after 8 s, and left dead | 38.8 | 41.9 |
| The next burst, on seven workers | 38.2 | 41.3 |

### Where Spark begins to win

Seconds for a burst of 30 iterations, with no Spark and on 2, 4 and 8 workers. Each site had run one job before. These
are of `dc8c66a` with the change of `24b731d`, on faster machines.

| The lender's rows | No Spark | 2 | 4 | 8 | One logistic job of 60 iterations: no Spark; 8 workers |
|---|---|---|---|---|---|
| 50,400 | 9.1 | 9.8 | 9.6 | 10.4 | 5.5; 6.8 |
| 201,600 | 12.4 | 10.9 | 10.7 | 9.6 | 5.8; 6.9 |
| 504,000 | 21.1 | 13.9 | 11.5 | 9.7 | 6.5; 7.1 |

Spark adds about 20 ms to a round trip. For the burst, more machines of this size begin to pay between 50,000 and 200,000
rows, where a round takes one of them about 0.1 s. For a lone job they had not yet at 504,000. On one machine Spark adds no cores,
so there it can only cost.

To repeat any of this, deploy a consortium of `lender-01` alone, and compute the answers as above on six machines with
`--machine I 6 --runs 25`: that lender holds the first 24% of the rows.

## Faults

Three coordinators and six sites, with 100,000 rows in the loan book, ran the promise checker's load, with two publications. The
largest lender scanned on three workers. Each of those twelve had a machine of its own.

| Fault | Where | Serving again within |
|---|---|---|
| Power loss, which dropped unsynced writes | each coordinator, a site, a worker and its gateway; then all twelve at once | 17 s; the workers, 56 s |
| One-way partitions | coordinators, twice mute and twice deaf; a mute site, a deaf one and a mute worker | 2 s |
| Partitions both ways | a coordinator with half the sites; a worker; a lender for 145 s | 2 s |
| A full disk | a site and a worker for 20 s; all three coordinators for 25 s | 5 s |
| Clocks set two hours back or forward, or ten minutes forward, and back again | every coordinator and every site | |
| A slow disk: 20 or 50 operations and 5 MiB a second | every site, and every coordinator | |
| A machine destroyed, and replaced by an empty one | a coordinator; a site, whose second disk was moved over; in the second run also a worker | 18, 34 and 82 s from its start |

Times are by the nodes' `/health`, which a partition hardly shows. The worker and its gateway were struck again before they were all back.

| Build | Jobs | Answers; worst error | Log lines | Verdict |
|---|---|---|---|---|
| `e5811cb` | 2,947 | 2,333; 1.7e-12 | 994,742 | no violation |
| `defc728` | 1,920 | 1,408; 2.0e-12 | 513,083 | no violation |
| `a49353a`: power losses, one-way partitions and full disks only | 2,818 | 2,087; 4.5e-11 | 701,710 | no violation |
| `6f30a8a8`: the same kinds, with one publication and no workers | 1,000 | 861; 2.4e-11 | 284,220 | no violation |

The jobs that did not complete were probes of too few rows, or chaotic loops in the last run, or needed a site that was away for over 120 s. In the third run a partner was mute for 150 s, and then a lender deaf. In the fourth, a leader that was deaf or mute had
stepped down within 8 s, and all served again within 17 s of every fault. The checker at first
reported violations in the first run, wrongly: it had trusted the sites' clocks (`journal/0170`). An earlier run found that a coordinator whose
disk had been full never served again (`journal/0074`).

    python3 -m verification.benchmarks.deployed.trial FOLDER prepare              # the sites' source files, in edition-0
    python3 -m verification.benchmarks.deployed.trial FOLDER record cluster.json --workers 3  # do the harm, then: touch FOLDER/stop
    python3 -m verification.benchmarks.deployed.trial FOLDER check

Before `check`, copy each boundary log to `FOLDER/logs/<site>`. List the faults and publications in
`FOLDER/events.jsonl`, in the form that they have in a local trial's `record.jsonl`. Add each site's highest `RssAnon`, and any
clock that was off by more than half a round trip:

    {"anonymous_bytes": {"lender-05": 878000000}}
    {"skew": {"site": "lender-07", "seconds": 7200, "since": 1799106255, "until": 1799106290}}

## More than 2^31 rows

One site of 4 cores held 2,200,000,000 rows of one column, in 17.6 GB. One job, in one pass and 14 s, returned the count
and the sum, and the count and the sum of squares of a cohort of 2,178,196,230 rows. All were exact.

The rows came from a small program through `SiteNode.stock`. It threw away the rows' fingerprints, which that job does
not read. They take 16 bytes a row, twice over during an import, and the machine's disk was too small for that.

## Projection to 2.1 billion rows

**These are projections, not measurements.** The largest lender has 504 million rows and 1.6 TB. A machine is assumed to have 16 cores and 64 GB, and to read
3 GB/s. A pass then takes 9 minutes, and the disk sets the pace. The slow disk [above](#the-burst) has the same ratio of cores to reading, and was
its burst's bottleneck: a pass took 35 s. So that burst's waits are scaled by the time of a pass. Its work on the cores would come to 2 hours, and hide behind the reading.

| Projected wait on one machine | | Passes |
|---|---|---|
| A logistic job of 300 iterations, alone | **1.7 h** | 11 |
| In the burst: the median CG or PCA job | 2.2 h | 15 |
| the median logistic job | 4.2 h | 28 |
| **p99** | **4.9 h** | 33 |
| the longest | 5.6 h | 37 |

The aim was under 5 hours, and stepping every loop would take 48. A lone job meets the aim with room to spare. The burst's p99 meets it by less than this projection's
error, which rests on one run, and its last job misses it. CG and PCA jobs wait for 15 passes, though a few would build their tables: the disk is shared with the passes of the other jobs' first steps.

On 16 such workers a pass takes 23 s, with 32 GB of each shard in memory. A lone job would then take about 4 minutes, and the burst 15 to 25, for the 37 to 63 passes that were seen.

## Not run

- More than 8 workers, or a site with workers among the 17.
- A real disk. These probably read from their host's memory, and the slow one was a cap on that.
- Lost workers, and shards beyond memory, with predicted loops.
- 1,000 analysts, 100 sites and 2^31 rows on the present code.
- The promise checker on separate machines with more than 100,000 rows.
- Enrolment on each node. The documented commands made the keys, but all on one machine.
