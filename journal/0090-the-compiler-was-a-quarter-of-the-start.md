# The compiler was a quarter of the start

Component: scan. Status: current.

**Problem.** The burst's first 23 s build tables whose arithmetic is 3 s of the machine. We sampled every process with `perf`,
on 8 cores, with 525,000 rows and 40 iterations. The lenders used 693 CPU seconds, and 236 of those were their compilers'.
One site's flight recording showed why. A site has one optimizing thread, and it spent 1 to 3 s of wall time on single callers,
each with the kernels copied into it. Meanwhile other vector code waited, uncompiled.

**The model.** Flags were compared inside one cluster: five lenders of 64,000 rows on 8 cores, each with flags of its own.
The machine's speed varied twofold within the hour, so only the rows of one run compare. The first lender also evaluates the
twins, which we forgot in the first run, so it is left out. CPU seconds of one site in the burst; each figure is one site in one run.

| Run | Flags | All | Compilers | Scan | Links |
|---|---|---|---|---|---|
| 130 iterations | none | 119.0 | 20.3 | 81.6 | 11.9 |
| | less inlining, no optimizing in mid-loop | 106.7 | 10.1 | 79.2 | 11.9 |
| | the same, with still less inlining | 109.5 | 9.7 | 80.9 | 13.1 |
| | the first, optimizing only scan, gate and hashes | 108.6 | 6.2 | 82.4 | 14.3 |
| 90 iterations | less inlining, no optimizing in mid-loop | 72.5 | 10.2 | 51.2 | 7.5 |
| | and huge pages | 64.2 | 10.0 | 45.4 | 5.8 |
| | and huge pages, optimizing sooner | 65.4 | 10.8 | 46.4 | 5.0 |
| 130 iterations, later | as chosen | 47.6 | 4.7 | 37.3 | 2.6 |
| | optimizing sooner | 46.9 | 5.4 | 36.2 | 2.5 |
| | optimizing much later | 48.8 | 2.8 | 39.2 | 3.7 |
| | a warm-up with twice the steps, 3 s dearer | 46.2 | 3.9 | 36.3 | 2.6 |

**Decision.** `FreqInlineSize=70` and `InlineSmallCode=1000` for every node, and huge pages for sites where Linux offers them.
Optimizing in mid-loop stays on: without it the compilers took 10.1 s against 10.6, and a long loop that is seldom called
would stay slow. The price is that a small method which passes vectors must be in `JavaCommand`'s list to be inlined.
At the coordinator the inlining flags showed no gain of their own.

**Wrong guesses.**
- That huge pages would help the coordinator too. Its heap grows during the burst, and it spent 8 to 10 s clearing new pages.
  On this virtual machine a fresh gigabyte costs 2.0 s in huge pages and 0.3 s in small ones. It keeps small pages. Its young
  space is capped at 384 MiB, which bounds what the warm-up leaves resident, and did not measurably save time.
- That a site's collector mattered. Its pauses add up to over a second while tables are built. A larger first heap, a larger
  young space and the parallel collector all came within 2% of the site's CPU.

**Not tried.** An AOT cache with method profiles. It needs a training run for each build (`0045`), and holds no compiled code.
