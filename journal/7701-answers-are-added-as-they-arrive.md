# Answers are added as they arrive

Component: jobs. Status: current.

**Problem (U7).** A job held every site's answer until the last had come: 129 MB for an X'X at 100 sites, so a leader of 8 GB admitted about 24 such jobs.
The cache kept each site's part, which is eight tables at 100 sites. 100 jobs on 20 tables moved 7.9 GB.

| Option | Why not |
|---|---|
| Add in the order of arrival, with compensation | A replay could get other bits, and so ask other questions |
| A fixed tree over the sites | It holds a quarter of the parts in a random order, and half at worst |
| Bins of fixed exponents, as in ReproBLAS | Reproducible but not exact, and three or more words a cell |
| Spool the parts to disk, and merge as before | 600 tables that wait for one site are 39 GB, and a full disk would fail jobs |
| Agree pivots first, as [6801](6801-every-answer-is-charged.md) expected | A round trip more, and the sites could no longer keep a table for jobs with other sites |
| Move each part to pivot zero, exactly | Terms of 159 bits would overflow two doubles in most cells |
| A sum for each job | A site sends a table once and then confirms it, so the parts of one table arrive at different jobs |

**Change.** A cell's sum is two doubles, and whatever they cannot hold goes to a `BigDecimal` for that cell. It is rounded once, so it is the same in every order.

Pivots need no agreement, which was the wrong guess. Moving a table to other pivots adds a matrix of rank two, made of its last row and column.
So the cells are added as they were sent, and only those margins are kept, 26 kB a site against 1.3 MB. The moves are added at the end, when the heaviest site is known.
A cell's magnitude is now that of what was sent plus that of the move. That replaces the rule that added what was sent only if it was 64 times what was kept.

Jobs that ask for one table at the same versions share one sum. A job may use it once every site has named, to that job, the digest that is in it.
If a site names another, the job tries again with a sum of its own, which then replaces the shared one. Memory is charged to that object, so 6801's bound of two seconds is gone.

**What stays.** Parts are still cached, within an eighth of the heap, so that one site's publication does not make all the others send again.
The parts of up to three sites are smaller than their sum, and are kept as before. So are extremes, lists of groups and masked products.
A site that rebuilds a table to other bits costs the jobs on it one more try.

**Result.** One run of that experiment, with 14 sites and a heap of 1,120 MB: 100 jobs on 20 tables moved 158 MB, which is 0.9 times all the tables, with no suspension.
The run before the change had 100 sites and 8 GB, and moved six times all the tables, so the two are not a pair. The small heap keeps ten sums, and 8 GB would keep about sixty.
A table at 100 sites is charged 9 MB, where it was 129. 100 sites started in 16 GB, but on four cores no job on them had ended after three minutes, and the run was stopped.
