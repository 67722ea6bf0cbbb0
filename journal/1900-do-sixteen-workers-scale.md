# Do sixteen workers scale?

Component: workers. Status: record.

**The question.** Eight workers reached 60 to 72% of linear on older code ([1403](1403-runs-on-separate-machines.md)). What do 2, 4, 8 and 16 reach now, where does the rest go, and can 16 reach 85%?
One machine cannot say: its workers share cores, caches and memory, have no network between them, and are all equally fast.

**The plan.** One lender of 3 million rows, on workers of 2 cores, with a gateway of 4 and a coordinator of 8 that is 80 ms away. The same sixteen machines then serve as groups of 8, 4 and 2.
Each is timed on a fixed piece of arithmetic, and every answer is compared with NumPy's.

**The answer is no.** Sixteen reached 36% of linear as the code stood, and reach 51% now.

## Every run

The book is `--rows 12500000 --seed 1900`, of which `lender-01` was the only site. *Burst* is the 200 jobs on freshly started workers. *Descents* are its 80 descents again, with X'X built.
*Linear* are the 60 CG and PCA jobs of an `unshared` mix. *Before* is `8fce6086`, and the rest is that with the two changes below, which a throw-away patch could switch off.
In every finished run no job failed, every descent ran ahead, the gateway took no pass, and the worst error was 4.7e-11. CPU is the kernel's count on the machines that scan, with their network's tunnels and stolen time.

| Workers | Code | Work | Seconds | CPU seconds | Busy | Passes |
|---|---|---|---|---|---|---|
| none | before | burst; linear; lone | 917.5; 277.2; 25.5 | 1,812; 509; 38 | 99; 92; 75% | 24; 29; 6 |
| 16 | before | burst | 160.7 | 3,138 | 61% | 228 |
| 16 | before | descents; linear; lone | 134.6; 42.8; 3.6 | 2,213; 927; 44 | 51; 68; 38% | 160; 55; 6 |
| 16 | both | burst | 111.7 | 2,709 | 76% | 185 |
| 16 | both | descents; linear; lone | 76.5; 40.1; 4.8 | 1,959; 913; 46 | 80; 71; 30% | 123; 62; 6 |
| 8 | both | burst; linear | 178.8; 59.1 | 2,307; 773 | 81; 82% | 150; 40 |
| 8 | both, but with pauses for its last 21 s | descents | 143.1 | 1,845 | 81% | 109 |
| 8 | only more room | descents; lone | 121.2; 4.5 | 1,594; 37 | 82; 51% | 89; 6 |
| 8 | only no pauses | descents | 128.6 | 1,632 | 79% | 160 |
| 8 | neither, but both for its last 25 s | descents | 218.2 | 2,139, of which 207 stolen | 61% | 137 |
| 4 | both | burst | 365.5 | 2,599 | 89% | 112 |
| 4 | both | descents; linear; lone | 260.7; 129.3; 7.8 | 1,918; 903; 44 | 92; 87; 69% | 75; 35; 6 |
| 2 | both | burst | 579.2 | 2,091 | 90% | 112 |
| 2 | both | descents | stopped unfinished after about 460, when the machines were given up | | | |

**These are single runs on noisy machines,** not three in turn. NumPy's gradient ran at 27 to 68 Gflop/s on them, and one machine gave 37 and later 65. The means add up to 43 for the lone machine, timed once, and to 84, 183, 416 and 775
for the groups. The groups of 8, 4 and 2 ran at the same time, each with a gateway of its own and with their coordinators on one machine. The second burst on sixteen, and that on eight, had a warm coordinator, so the descents are the fairer measure of the gain.

| The burst's share of linear: raw; by the machines' speeds | 2 | 4 | 8 | 16 | 16 before |
|---|---|---|---|---|---|
| Against no Spark | 79; 81% | 63; 59% | 64; 53% | 51; 46% | 36; 32% |
| Against two workers | | 79; 73% | 81; 65% | 65; 56% | 45; 39% |

## Two causes, mended

The guesses were set-up, the gate and stragglers. But in the second half of the first burst even the busiest worker was often only 60% busy, and the gateway and the coordinator had cores to spare. Everybody waited.

- **One path at a time.** The gateway lets 8 MiB of a level's consumers be under way, a limit made for single gradients. A whole path of 300 points on 351 columns is reckoned at 11 MB. So each went alone, and all workers waited for the slowest,
  and then for the adding up. The level `WIDE` now has 32 MiB, in batches of at most 8 so that they do not all end together. The other levels stay as they were, since the gateway's heap has only 128 MiB for each worker.
- **Workers paused for jobs that were queued in the gateway.** A scan slows down while most of a level's jobs are away ([1595](1595-sharing-the-scan-by-service.md)). To a worker, those behind the gateway's limit look away, and they cannot come until it finishes. A worker now never pauses.

On eight workers either change alone took the cores from 61% busy to about 80%, and both together gained no more. That run was in fact slower than either, within what the machines' speeds wander. They were not timed apart on sixteen.
Both are kept: more room saves passes, 89 against 160, and by reasoning the pauses would return whenever the queue outgrows any fixed room.

## What is left

Of the burst's 112 s on sixteen, 57 are the lone machine's work, 28 are more work and 27 are idleness. No profile was taken, so the causes below are counted or read from the code, and not priced.

| Cause | Evidence | Why it stays |
|---|---|---|
| More passes, each of which copies and checks every block | 185 against 24 | A pass over 187,500 rows is short, so few jobs meet in it |
| Evidence sent back | 5.7 GB reached the gateway in a burst, 0.5 MB for each aggregate and worker. That is the size of a path's 147 witness rows, of which the gateway mostly keeps only the first shard's | It is the gate's code, and does not grow with rows |
| Cohorts share no products of X'X ([1611](1611-cohorts-share-their-rows-products.md)) | the linear jobs take 770 to 930 CPU seconds against 509 | Shards must agree on pivots first, and sharing picks its own. This loss does not shrink with more rows |
| Stragglers | the busiest worker is now nearly always full while the mean is 80%. Of eight, the two slow neighbours were 95% busy and the rest 75%, with their bound at its limit | More leeway costs every worker's disk |
| The coordinator | its 8 cores were over half full for about a sixth of the burst | It does not grow with rows |

The gateway is not the limit: its machine used 1.6 of 4 cores. A worker at full size has 168 times the rows on 8 times the cores, so what does not grow with rows would weigh a twentieth as much. Whether that reaches 85% is not known.

**Compressed blocks for the workers were not built.** A worker's file is sparse, with each block at a place that its number gives, and a hole is just a block that fails its checksum. Stored blocks differ in length, and would need an index and a second way to check and mend.
That is no simplification. [The manual](../docs/workers.md#at-504-million-rows) prices the limit. Its rate of filling is from the first start here: 26 GB in at most 73 s.

**A wrong guess in the test.** It first expected three whole paths under way, from an estimate of 8 MB each, and timed out. Only two fit. A path's findings are under 3 MB, so reckoning those in place of its working memory would admit more. That was not tried.
