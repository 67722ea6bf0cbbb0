# Other loads on one machine

Component: benchmark. Status: record.

Only the plain burst had been timed on this engine, and only at sites that admit any script. `bench` gained `--approved`, `--lenders`, an analyst for each job, and the time until every job is accepted.

Each row is one run on a quiet machine with 32 hyperthreads and AVX2. No job failed, every answer was within 9.5e-11 of NumPy's, and every boundary log was clean.
The first six are of `5e4fa639`, with seed 9801 and 2.1 million rows. The last three are of `041a460f`.

| Load | p99, s | Of CG and PCA | All accepted, s | Ran ahead | Passes | The lenders' CPU, s | The busiest coordinator's | MB from the sites |
|---|---|---|---|---|---|---|---|---|
| The burst | 95.7 | 31.7 | 7.6 | 80 | 35 | 2,420 | 279 | 1,264 |
| Approved scripts | 155.4 | 30.7 | 6.6 | **76** | 376 | 3,498 | 338 | 1,312 |
| The leader killed at 39.4 s, for 3.1 s | 94.6 | 26.6 | 6.5 | 80 | 39 | 2,389 | 237 | 1,471 |
| The largest lender killed at 34.2 s, for 3.7 s | 94.6 | 34.5 | 6.2 | 80 | 36 | 2,322 | 292 | 1,292 |
| `staggered` | 62.6 | 13.4 | 1.5 | 80 | 149 | 2,401 | 198 | 1,264 |
| `unshared` | 115.6 | 89.0 | 5.8 | 80 | 129 | 3,052 | 232 | 2,915 |
| 1,000 analysts; 250,000 rows, seed 9803 | 138.3 | 111.2 | **49.2** | 400 | 503 | 2,079 | 1,583 | 5,788 |
| `cleaned`; 420,000 rows, seed 9802 | 87.3 | 87.7 | 7.5 | 80 | 133 | 2,181 | 316 | 3,212 |
| `descent`; 420,000 rows, seed 9805 | 22.2 | | 2.7 | 80 | 44 | 520 | 105 | 1,171 |

**Kills.** Neither shows in the p99. The host was contended at some time during the first run, which flatters the ratio. Against that run's CPU time over 32 cores, 86 s, the ratio is still only 1.1.

**Approvals.** CG and PCA lose nothing. Four descents took 308 to 310 round trips in place of about ten, and set the p99. The cause was not traced. A guess is that their approvals lack a shape that running ahead asks for.
A small trial also stepped one descent of three, but was not repeated without approvals: `--rows 12000 --seed 9800 --jobs 8 --iterations 60 --lenders 3 --mix unshared --approved`. Approving the 200 scripts took 143 s, before the clock started.

**1,000 analysts.** The aim of accepting them in 5 s is missed tenfold. [1703](1703-a-thousand-submissions-at-once.md) took 12 to 21 s on three cores, so the number of cores is not the cause.
Here the first jobs fill the machine while the others are still being accepted. The leader uses 1.6 CPU seconds a job, much as with 200 jobs on eight times the rows.

**`cleaned`.** A row costs the lenders 4.5 times what it does in the burst. Some of that is the cost of a job that does not grow with its rows. The plain burst was not run at that size, so the two cannot be told apart.

## The reference answers

With 200 different filters the pooled batch stacks nothing, and would take a quarter of an hour by estimate. These runs took their answers from one stack of all the descents under row masks, in 140 to 220 s at full size.
That is no yardstick, so there is no ratio to the pooled batch. The script is `trials.py` on the branch `timing-trials`.

## Runs that gave no figure

- **`descent` at full size** was stopped about half a minute into its jobs, when the time for the list ran out.
- **100 lenders with 420,000 rows** was rightly refused by `bench`: some lender had under 50 defaults in a cohort. `--lenders` has so far run with three only.
- **`46d2fcaa`, `eba2b3b` and `041a460f` in turn,** with 40 jobs on 420,000 rows, was tried twice. I had guessed 170 s a round. The first was stopped after 420 s, and its traceback displaced the figures from the output that was kept.
  The second was stopped after about 250 s. Each commit should have had a run and a limit of its own. **So there is no comparison with either.**
- **Never started:** a lone descent, the tape, `loops=step`, and SystemDS beyond a trial of 5 jobs on 42,000 rows, whose answers were right.
