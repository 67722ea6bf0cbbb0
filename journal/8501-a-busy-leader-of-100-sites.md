# A busy leader of 100 sites

Component: jobs. Status: current.

**Problem.** `bench --lenders 100 --jobs 1000` failed on `808d1a467`, on 32 cores with 8 GB of heap: 30 jobs completed in 390 s, and the other clients gave up. Memory was not the cause.
A second run, profiled, showed a circle:

1. Every job rebuilt the lists of holders before it pinned, under one lock and in time that grows with the square of the sites. There were 2,065 waits of 2.5 s, with 282 threads blocked at once.
2. The hub's timer needs that lock, and holds its own meanwhile. So beats were late, and sites dialled again: 1,089 connections where 300 are needed.
3. Some site was therefore always unheard, and an idle follower heard all. The lead was handed over every 32 to 40 s.
4. Each new leader opened all jobs again at every site, 294,000 times in all.

| Change | Why |
|---|---|
| A job revises the lists only if one of its sites is missing from them | Any other change reaches them at the next tick |
| A peer leads only if it has heard one and the same site for 15 s that the leader has not | That is what a cut looks like. Load moves with the lead |
| At most 20,000 jobs times sites run at once, so 200 jobs at 100 sites | 17,000 is the most that was known to work. Fewer jobs then share a pass |
| The links have a thread for every two cores, from 2 to 16 | Two threads decrypted, hashed and added up the replies of 200 links |

None was timed alone: a run takes the whole machine for eight minutes.
