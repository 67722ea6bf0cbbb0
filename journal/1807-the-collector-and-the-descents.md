# The collector, and the descents at the centre

Component: jobs. Status: current.

The model is that of [1805](1805-half-the-work-in-a-run.md). Each figure is one run, in CPU seconds.

## Descents

A descent was interpreted about 14 times: twice at admission, once to trace it, twice under its proof, and once for each guess.

| Change | Before | After |
|---|---|---|
| A guesser's later trials follow the recurrence, as differences from its first (`TrialDescent`) | 16.1 | 6.8 |
| A trace keeps no multiples of roundings, which it never uses. `LinearError` also adds up lengths in four sums | 12.2 | 8.4 |
| The two runs under the proof, by those four sums alone | 12.8 | 10.8 |

The descents took as many round trips as before. What is left of the trials is the surrogate's own arithmetic. One descent's proof is so near the tolerance that it was stepped in four runs of six.

## Flags

| Code | Flags | Leader | Collector | Compiler |
|---|---|---|---|---|
| old | as they were | 300 | 48 | 21 |
| old | generational Shenandoah, compact headers, huge pages. Two histograms were taken meanwhile | 342 | 64 | 24 |
| 1805's | 2.5 GB between collections in place of 0.7, compact headers, huge pages | 227 | 31 | 22 |
| new | compact headers | 169 | 29 | 20 |
| new | 2 GB between collections, and two followers | 173 | 22 | 22 |
| new | 2 GB, compact headers, and optimizing about five times later | 158 | 21 | 17 |

A job's values live for seconds, which is too long for a young generation to pay. Fewer collections save 7 s, but a small machine's heap should not grow for that. So a collection now starts after
64 MiB for each core, and at least the 768 MiB that it was.

**Left out.** Optimizing later would keep vector code slow for longer on a node that has not warmed up. Compact headers showed no gain of their own beyond the noise. On one thread, huge pages and
the compiler's usual budget for inlining gained nothing, and the latter took 31 s of compiling against 19. An AOT cache holds no compiled code, and was not tried.

**Left.** The aim was 120 s. The compiler and the collector are a quarter of what remains, the descents' proofs and guesses a fifth, and admission a tenth. Of the 2,141 methods that were optimized during the burst,
most belong to Netty, Jackson, Protobuf and the JDK.
