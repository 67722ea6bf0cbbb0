# An outage costs its own length

Component: jobs. Status: current.

**Problem.** A site that was away for 120 s failed its jobs, and a repeat began from nothing. At 99.5% uptime that is 12 to 59% of two-hour jobs at 17 sites (derived).

**Change.** A job that meets the deadline stores all its replies. With a long `wait_for_sites` it then closes its attempt, leaves the queue, and later goes on exactly as under a new leader. Otherwise it fails, and its row keeps the pieces for a day of the ledger's clock.
`resume` accepts a repeat that takes those pieces over in the same entry.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Does a resumed job keep its id? | No. Its request id names the failed job, which makes the route safe to call twice | The same id: followers serve ended jobs without asking the leader, so an end must never change |
| Whose stamps does it use? | Its own, and the log's `repeats` names the first run | The failed attempt's: an auditor would find no line for the job that has the result |
| How are versions kept? | Each beat lists the distinct versions of all unfinished and resumable jobs | Listing attempts: 10,000 failed jobs would add 700 KB to each beat (derived). A flag on `Close`: a site that is cut off never gets it |
| When does a waiting job let go? | Of the leader's memory after 15 s, and of the sites' after 120 s | Of both at once: a slow restart would cancel the other sites' pass |
| What counts as the wait? | The site's silence, which leaders now hand on whole. It was capped at 121 s, in place of a rule that a new leader judges nothing for 5 s | A time in the job's piece: the ledger's clock has ticks of a minute, and wall clocks jump |
| Large replies | A temporary file, and the ledger once the job awaits an absent site or is five minutes old | Always the ledger: 100 Newton fits on 400 columns would write 2.6 GB to each coordinator in a burst (derived). Never: a resumed fit would repeat every iteration |
| A library call | Python runs it again, and answers it from the catalog and jobs that it had | Handing back the job's result: the analyst wants the model |

A site that hears no leader now keeps its pins for two days, where it was three minutes. It cannot know which of its jobs are waiting.

**Found on the way.** A job on a partner's linked dataset alone met a lender's withdrawal only at submission. A repeat, or a job that had waited for a day, would have read the range. Pinning now checks it.

**Measured,** with four lenders, three coordinators and arrivals throughout. A lender is killed at iteration 258 of 300, another publishes and keeps no old version, and two leaders die.

| Outage | Jobs that waited; were resumed | Iterations answered twice | Round trips of the waiting loop |
|---|---|---|---|
| 150 s | 4; 5 | 1 | 305 |
| 600 s | 4; 9 | 1 | not read |

In the long outage 2,191 other jobs failed, those that were waiting between 125.6 and 126.5 s. All 540 answers were within 1.1e-10.
The first version of the checker counted two repeats. One was the check of ranges with which every run ends.

**What still costs more than the outage.**

- A loop that carries a vector has every site rebuild it after 120 s, in one pass over the whole recipe.
- The other sites' open pass is dropped when the attempt closes.
- A large table of stored columns is asked for again, which the site that restarted must rebuild.
- A library call that needs a further job starts again if a site has published meanwhile, since an old version serves no new question.
