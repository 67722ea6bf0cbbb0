# How a real lender was measured, and what is left

Component: benchmark. Status: record.

**The answer.** After [8300](8300-one-reader-for-wide-curves.md) a lender's scan takes about 2,600 µs a row here, from 4,100, against an aim of 570. No item is over two fifths.

**Method.** The 200 jobs of seed 73001, each with its own caps, ran against one open lender of 100,800 rows. It had the largest lender's 11 scan threads and budget, and `-XX:UseAVX=2`, as on the benchmark's machine.
It shared four hyperthreads of a busy Xeon with the coordinator, so like runs differ by 15%. All jobs completed, but their answers were not checked, and the figures include the work that does not grow with the rows.

Its steps were recorded, and replayed in process on 50,400 rows, with pauses of 0.1 to 1.6 s. Every variant's answers agreed with the old code's to 2.2e-16, and its kept products to 1.2e-13. As many tables had withheld cells.

- **The earlier replay flattered.** It had few threads, short pauses, and no steps that take memory. With 11 threads and pauses the old code makes 179 passes, and 324 once 190 MiB are taken for the steps.
- **A core is not 45 Gflop/s.** The benchmark's machine multiplies at 23 for each of its virtual cores. The design's 467 µs are about 900 there.
- **The recording has too much.** The coordinator had only 5 GB and suspended jobs, so 13 descents ran twice and some tables were asked for again. We first took that for a fault of the proof.

## What is left

| Of the real lender's samples | Share | |
|---|---|---|
| Decoding and curves | 26% | Most of the 151 passes came late, for 1 to 17 consumers each, while the coordinator set the pace |
| The paths' arithmetic and evidence | 21% | 8.4 Mflop a row by the design, so 370 µs at 23 Gflop/s. It takes about 600 |
| Preparing each job's rows | 8% | |
| Kept products | 8% | |
| Corrections, without their reading | 6% | |
| Shared tables, likewise | 5% | |
| X'y, and summaries | 4% and 3% | |

**The aim cannot be met by sharing passes alone:** without any reading, 1,800 µs would be left.

## Not built

| Option | Against, by reckoning |
|---|---|
| Stacked products on the shared panel, with a sparse correction for each job's caps | It multiplies 440 columns for 300, which with the correction costs what preparing does, from about eight points on. The gate still needs the job's own cells |
| A guess from a sample | The design's gain assumed 33 million rows. A 64th of this benchmark's lenders is 8,000 rows at most, and the part rule must learn to judge it |
| Dividing a pass's consumers among the threads, and not its blocks | Each would need one accumulator for 11, so a pass could hold all of a burst. But the threads must then share decoded tiles and wait for each other. It is the next thing to try |
| A perturbed logarithm from the plain one's panel | Under 3% |
