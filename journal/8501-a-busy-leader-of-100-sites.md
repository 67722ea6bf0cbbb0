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
| A coordinator whose timer was 2 s late neither gives nor takes the lead for 15 s | Its sites have hung up for its own late beats |
| A site that dials again with nothing new takes no lock of the hub | It did so on a link's thread, and stalled the other sites of that thread |
| The links have a thread for every two cores, from 2 to 16 | Two threads decrypted, hashed and added up the replies of 200 links |

**Result.** None was timed alone, since a run takes the whole machine for eight minutes. One run at 400,000 rows had the second, third and last changes, and **the lead still went round:** four times in 225 s, in which 163 jobs ended, against 32 in 190 s.
The hub's lock was still held for up to 9 s, and sites then found their links stalled. The other three changes answer that, and were not run at this size. The heap reached 8 GB, of which 2 to 5 were live.

