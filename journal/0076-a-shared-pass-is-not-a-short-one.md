# A shared pass is not a short one

Component: scan. Status: current.

**Problem.** In the burst at 21 million rows, 74 CG jobs ended within about 250 s. Six took 54 to 56 round trips and
about 1,000 s, and outlasted every logistic job by four minutes.

**How we knew.** We read the plans of two. One had estimated 11 s for a pass in each iteration, against 14 s for X'X at
the centre, and chose the passes. `Pace` divides the time of a pass among its riders. That is the job's fair share of
the site's work, but not its wait: each round trip waits for a whole lap, however many ride. The other plan showed X'X at
the centre, yet its job made a round trip in each iteration too. That is not explained.

No job did this in the two bursts at 2.1 million rows whose round trips we counted, of 200 and 1,000 jobs.

**Options**, none of them measured:

- Charge a loop's passes in full, or bound the number of riders that divide them.
- Plan again when a loop has cost more than the alternative would have.

**State.** When this was measured, the planner was left as it was. The same term decides the mix in which no cohort is
shared, where X'X is more arithmetic than the loop, so a change needs both to be measured. `docs/scale.md` reports the
waits as they were.

**Since.** `d0125c8` charges a shared pass for its wait (`0051`).
