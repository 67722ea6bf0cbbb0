# Iterating jobs travel in two convoys

Component: scan. Status: superseded by [0240](0240-passes-that-pace-themselves.md).

*Superseded by [0240](0240-passes-that-pace-themselves.md): each site paces its own passes, and there are no convoys.*

**Problem.** With 80 iterations, the largest lender made about 160 laps and the average lender 330. A circular scan never
rests while anyone rides, and steps arrive one by one. So every site but the slowest makes lap after lap with a few
riders, and a lap costs the same copy however few they are. On one machine that takes cores from the slowest site. On
separate machines it wears the disks.

All runs below are the burst on a quiet 32-core AMD EPYC with AVX2, old and new in turn.

**First try: weigh the sites by their rows** (`9a70296`). The kernel gave each node's session an equal share, and the
largest lender was seen with two cores. The guess was that it was the bottleneck.

| 2.1 million rows, 80 iterations | p99, s | Laps of the largest | Read, GB |
|---|---|---|---|
| Equal shares | 138, 133, 125 | 144, 161, 182 | 2,142, 2,147, 2,225 |
| By rows | 150, 141, 133 | 321, 417, 317 | 2,247, 2,899, 2,216 |

It was 6% worse. The largest lender now spun too, and some other site set the pace: probably a small one, with one thread
and the twins to carry. Fixed shares cannot be right when whoever is ahead wastes all that it is given.

**Not built: pacing.** Each site would slow its lap to that of the slowest. But the slowest gets what the others leave, so
on paper the loop has a gain of about -3.5 and oscillates unless it is damped over ten seconds.

**Chosen: convoys.** A job that has scanned three times in a row joins one of two convoys, with its cohort if it can. A
convoy leaves when all are back, or a fifth of a round trip after half are. The two keep a WAN round trip apart, so one is
scanned while the other travels. A site that is done now rests, so sites can have twice the threads and the kernel does
the balancing. The weights of the first try stay; convoys were not timed without them.

| 1.05 million rows, 60 iterations | p99, s | CG and PCA p99, s | Laps of the largest | Read, GB |
|---|---|---|---|---|
| Before (`6d33399`) | 62.7, 56.7, 54.5 | 26.9, 24.8, 23.4 | 297, 273, 339 | 1,015, 965, 1,179 |
| Convoys (`7d76ce3`) | 58.2, 53.9, 52.7 | 28.2, 27.3, 25.1 | 150, 156, 168 | 585, 600, 606 |

Reading fell by 41%, and p99 by 5%. That is less than was hoped: the first 25 s go to X'X either way, and the rest fell by
14%. CG and PCA got 8% slower, for a reason that was not found; they never join a convoy, so the threads are the suspect.

**What it costs.** A lone job never waits. A job that joins, or that misses a departure, waits for at most one round trip
of its own. One with long central work between passes can do so in every iteration.

**They do not stay apart.** On a 32-core Xeon with AVX-512, the boundary logs of the full burst showed both convoys ending
their laps together, and a quarter of the cores idle. Longer headways were tried on one warm cluster, with the burst's 80
logistic jobs at 40 iterations, in this order:

| Headway | Seconds | Lenders' CPU seconds |
|---|---|---|
| One WAN round trip, as built | 18.0 | 439 |
| Half of the last round trip | 18.9 | 486 |
| Two WAN round trips | 16.4 | 406 |
| None | 15.8 | 359 |
| Half of the last round trip | 17.7 | 446 |
| One WAN round trip | 15.5 | 371 |

Keeping them apart fills the idle time only with a second copy of every row, so nothing was changed. The cluster was still
warming, and the differences are within that drift. The copy has to get cheaper before the idle time can be had.

`0082` takes this up again, and changes the headway.
