# Workers, timed with the copy

Component: workers. Status: record.

**Problem.** The efficiencies of 50% to 72% at 8 workers were taken while blocks were scanned in place. That was taken back (`0167`), and the
convoys have changed (`0135`). Half of the eight machines had also never been timed alone, and the rest had a smaller gateway.

**Method.** As in `docs/scale.md`, at `ec32f04`: 5.04 million rows, seed 1, machines of 5 cores, and a budget of 1 GiB for each process. The eight workers
ran first. Then each of their machines was the only worker of a consortium of its own, all at the same time. The ninth machine, I, was not among them.

## Every run

There were 37 bursts, and none was dropped or repeated for its result. No job failed or had a second attempt, and the worst error was 3.2e-12. No burst's
workers read more than 0.1 GB from disk.

Each cell has the seconds, the passes, the CPU seconds of the workers' machines by their kernels' count, and the share of their cores that was busy.

| Workers | 30 iterations, freshly started | Then with X'X built | 300 iterations, freshly started |
|---|---|---|---|
| A | 274.2; 35; 1,351; 98% | 125.5; 36; 621; 99% | |
| B | 232.0; 35; 1,143; 98% | 146.3; 36; 722; 99% | |
| C | 240.0; 35; 1,183; 99% | 172.6; 36; 856; 99% | |
| D | 236.5; 34; 1,166; 99% | 161.9; 36; 804; 99% | |
| E | 259.9; 35; 1,278; 98% | 197.4; 36; 976; 99% | |
| F | 235.3; 35; 1,152; 98% | 155.2; 36; 769; 99% | |
| G | 252.5; 35; 1,244; 99% | 198.6; 35; 985; 99% | |
| H | 161.6; 35; 795; 98% | 116.7; 39; 577; 99% | 1,294.3; 332; 6,437; 99% |
| I | 249.8; 35; 1,230; 98% | 150.4; 36; 745; 99% | 1,390.1; 329; 6,904; 99% |
| F, G | 147.0; 44; 1,367; 93% | 100.0; 41; 942; 94% | |
| A to D | 74.7; 56; 1,317; 88% | 49.8; 54; 908; 91% | |
| again | | 45.6; 57; 857; 94% | |
| A to H | 49.0; 67; 1,634; 83% | 31.8; 78; 1,123; 88% | 304.4; 529; 10,666; 88% |
| again | | 30.1; 69; 1,041; 87% | |
| H, I and six others, at `5575030` | 47.6; 70; 1,548; 81% | 31.4; 82; 1,108; 88% | |

| One worker of eight, with X'X built | `ec32f04` | `5575030` |
|---|---|---|
| Paused after 8 s, for 15 s | 37.0; 65; 1,070; 72% | 37.7; 75; 1,112; 74% |
| Killed after 8 s, and left dead | 38.8; 63; 1,051; 68% | 41.9; 73; 1,120; 67% |
| The next burst, on seven | 38.2; 61; 1,022; 67% | 41.3; 74; 1,127; 68% |

The signal went to Spark's worker and its executor together. Six of the machines at `5575030` have no time alone, so that build has no efficiency.

## Why 75% is missed

Efficiency is the product of two ratios to one worker. The mean is that of the machines' speeds, not of their times.

| Eight workers | CPU seconds alone, over theirs | Busy, over busy alone | Efficiency | Passes; alone |
|---|---|---|---|---|
| Freshly started | 1,138 / 1,634 = 0.70 | 0.85 | 59% | 67; 35 |
| With X'X built, both runs | 763 / 1,082 = 0.71 | 0.88 | 62% | 74; 36 |
| 300 iterations, against machine I | 6,904 / 10,666 = 0.65 | 0.89 | 57% | 529; 329 |

So the target would be missed even if no core ever idled. Neither the gateway nor the coordinator was 30% busy over any burst.

The extra work grows with the passes. With X'X built it was 78, 143 and 319 CPU seconds on 2, 4 and 8 workers, for 5, 20 and 38 more passes.
But passes cannot be all of it. An extra pass would then cost 8 CPU seconds in the short burst, and 19 in the long one. Each worker also sets up
every rider and sends its own sums, through tunnels on the same cores. No profile was taken, so these were not told apart.

## How far to trust it

A machine's speed changed from minute to minute. A took 274 s and then 126, where E took 260 and 197. H was the fastest at 30 iterations by far,
and only 7% ahead of machine I at 300. The runs on eight and on one were about a quarter of an hour apart. If the eight consortia slowed each other on shared hosts,
the efficiencies are too high. But machine I had run before them, and took 250 and 150 s.

So read the result as about 60% against the mean, and 41% to 53% against the fastest. On other machines and without the copy, the three bursts
had taken 45.8, 28.9 and 255.8 s, against 49.0, 31.0 and 304.4 now.
