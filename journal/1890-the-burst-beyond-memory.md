# The burst beyond memory

Component: benchmark. Status: record.

**Question.** With 21 million rows that do not fit in the sites' memory, and disks held to 180 MiB/s a core, how long does a lone descent take, and what is the burst's p99?
What does that come to at 2.1 billion rows, with 16 cores a site? The aims, on the tape, are 30 minutes and 5 hours.
One machine cannot say: its 17 sites share one disk and one page cache, and the reference answers alone need more memory than it has.

**Answer.** A lone descent on the tape projects to 24 minutes, and the dense burst to 6.7 hours. **The tape's burst projects to about 70 hours.** No answer was wrong. [The manual](../docs/scale.md) has the table.

## Sizing

The largest lender sets the pace, so the others got cores by their rows. A control group held each site to 2 GiB. The page cache then kept a fifth of the largest tape, about as 64 GB would at full size.
The two largest dense lenders kept their second copy in memory outside that group, since the disks were small. The tape's jobs were fitted to 2.1 million rows, and all name all 14 lenders.

## Every run

| Run | Build | The largest lender | Outcome |
|---|---|---|---|
| Dense, job 169 alone | `8fce6086` | 2 cores | 308 s, with the disk at its cap throughout |
| The dense burst, with one X'X left from that | the same | 2 cores | p99 1,939 s. Medians: PCA 338, CG 361, descents 1,583. All 80 ran ahead. A follower's machine was lost at about 1,500 s, unplanned, and no job noticed |
| Tape, job 169 alone, with capped columns | the same | 4 cores | 59 s in 14 round trips |
| Tape, the 120 jobs that are not CG | the same | 16 threads on 4 cores | Stopped after about 10 minutes, to move to larger machines. Nothing was checked |
| The tape's burst | `6ebf32d7` | 8 cores, 5 GiB | **Cancelled at 1,320 s,** after 120 passes and 10,169 CPU seconds. 14 PCAs had completed, within 1.6e-12. Descents had made 5 to 7 of their 15 or so round trips |
| Every fifth of its jobs, by kind, preparation and size of cohort | `35bfd654` | 8 cores, 4 GiB | PCA 124 to 376 s, descents 865 to 997, CG 477 to 1,267. One CG with a carried residual was **cancelled** at 50 round trips ([1871](1871-what-is-left-on-the-tape.md)) |
| Tape, alone: capped; filled with means; logarithms | the same | the same | 51, 70 and 64 s; 171, 233 and 223 CPU seconds; within 1.7e-11 |
| The dense burst at single lenders with 16 threads | | | See [1891](1891-room-for-consumers-on-many-threads.md) |

Twice the cores hardly shortened the lone descent. The largest lender reached 7.3 cores within a pass, but was 59% idle in all. The second had 18% of its time stolen by its host, and all stood still for some seconds at the centre.
So 24 minutes rests on one run and on the CPU seconds of four.

## Where the time goes

**The dense burst** has two halves. For 800 s the disk is near its cap and the cores half idle, while tables are built and paths guessed. Then the cores are full and the disk at a third, while whole paths are evaluated.
If they overlapped it would take 1,400 s. That machine reported 1,400 s as stolen, beside 2,900 s of work.

**I expected the tape to be the easier book,** since it is an eighth of the bytes. But its disk ran at 5% of the cap. The aim allows 2.9 µs for each row and job, which is about one X'X. A dense job takes 2.8, and one on the tape 36.
No two jobs have the same columns, so each computes its own in every pass, and again for its perturbed runs. In five minutes of the burst's middle, the samples were:

| Computing prepared columns into panels | Perturbed functions | Columns' ranges | Decoding | X'X | Paths |
|---|---|---|---|---|---|
| 25% | 18% | 8% | 8% | 9% | 3% |

No small change gains a factor of 14. A site would have to see that two jobs' columns are parts of one prepared table, and compute that table and its X'X once. That was not built.

**A site checks every block before it serves:** 16 GB at this size. At full size a dense lender's restart would outlast the 120 s that jobs wait. That was left as it is.

## What went wrong with the method

- The reference answers took 60 minutes on 48 cores, and 49 on 96 for the tape. That was nearly half of all the machines' time. Every iteration waits for the slowest machine, and some had 30 to 50% of their time stolen.
- The tape was first given machines for a burst of 12 minutes. A fifth of the jobs should have been the first run.
