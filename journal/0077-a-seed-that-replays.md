# A seed that replays

Component: testing. Status: current.

**Problem.** `RandomFaultsTest` runs the real hub and gateways on a fake clock, but its seed fixes only the faults. The
jobs are ordinary threads, and they ask hand-made questions. A failure there might never come again.

**Not built: sort what the threads sent.** When a link comes back, every job on it sends again at once. Each message
builds on the phrases of the one before (`0034`), so they cannot be put in another order afterwards. The threads
themselves have to take turns.

**Not built: a driver without threads.** It would rewrite the driver for the sake of a test.

**Chosen.** Each attempt is a virtual thread whose scheduler is the simulation's queue. It runs on the simulation's own
thread until it parks, so nothing is polled and no lock is ever contended. The JDK has no public way to do this yet, so
`Timeline` uses reflection, and these tests run with `--add-opens`. A site keeps its threads, and simulated time stands
still until it has replied. The only change to the engine is that convoys are given their clock (`f00b962`).

**Two things still came from outside the seed.**

- A site times its scan, and the planner chooses by that. The network takes those two rates out of each heartbeat.
- The last bits of a site's sums depend on what the JIT has compiled. The first trace held a hash of every answer, and two
  of five seeds differed between two runs. Dropping the hashes was not enough: 553 of 1,000 traces differed between a run
  with C2 and one without, and 9 even in their length. Where we looked, a step had one fragment fewer, probably a twin's
  that rounding had made equal to the script's. Both runs had no violation. With only C1, 390 of 390 traces were the same,
  so the schedules have a JVM of their own that stops at C1.

**Wrong guesses.**

- The first carried vector was `v = tanh(v + y - X %*% B / 50)`. In 80 schedules no site ever said that it had forgotten
  it. The planner never keeps it, even with `rows=keep` and 40 iterations; without the `+ y` it does. The answers are
  right, but the recipe grows. The likely cause is that the live value is then `v + y`, and not `v`. The script was
  changed, and a test now fails if no schedule loses a kept value.
- Seeds 50 and 58 failed with "the wait for the sites was cut short". An attempt that is abandoned before any site has
  announced ends with `CANCELLED`, which `Attempt` ignores. The simulation did not, and now does, for that code on an
  interrupted thread only.

## What it printed

At `5575030` seeds 1 to 1,000 had **no violation**, in 16 minutes on one core. On an earlier commit, where they were also counted, they held 5,021 right results, 383 attempts
that failed in the 87 long cuts, 804 site restarts, 1,470 changes of leader, 1,792 publications, 232 replies that a kept
value was lost, and 1,602 requests from a deposed leader. Seeds 1 to 390, run again in other JVMs, gave the same traces.

Each safeguard below was then taken out of a copy of the engine.

| Break | Seeds of the first 24 that fail | With |
|---|---|---|
| A try takes a reply with any stamp | 22 | "sent a reply that does not fit the request" |
| A try is not repeated when a link comes back | 20 | "jobs that never end" |
| A site computes on its newest version | 5 | "is off by 3.4e-01 against the pooled run" |
| A site serves a deposed leader | 2 | "replies of lender-1 to a deposed leader" |
| An ended lease keeps its vectors | 8 | "intermediates and old versions at lender-1" |
| An ended lease keeps its pin | 24 | the same |
| A pin never lapses | 3 | the same |
| A restarted site drops old versions before its pins are back | **none, nor of the first 200** | |

**Elections.** At `5575030` seeds 1 to 1,000 had no violation.

| Break | Seeds of the first 200 that fail |
|---|---|
| A node votes before it has caught up | 40 |
| A mark is believed though a peer has seen a later one | 8 |
| A node votes again in a term in which it may have voted | 7 |
