# A seed that replays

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

The figures are in `docs/simulation.md`.
