# A turn for everyone

Component: jobs. Status: current.

**Problem.** `crowd` failed on eight cores. At 1.05 million rows a wide job had not ended after 600 s, and at 2.1 million the
spill filled the disk (`0133`). The first was run again at `191dab0`, with the largest lender's log and profile read as it went.

1. **A busy site threw away the others' work.** One "busy" began a new try at all 14 sites, and a try counted only if all had
   room at once. After 14 minutes that lender had sent 216 large answers to 135 questions. Some it had computed three times.
2. **Nobody had a place in line.** Whoever asked just as memory came free got it. A large step could lose to small ones for ever.
   So could a job that waited for the coordinator's overdraft (`0108`).
3. **Each site allowed its spill half of the disk, once, at its start.** Seventeen on one disk allowed themselves far more than it had.
4. A fifth of the lender's time went to sines, cosines and hyperbolic tangents, one cell at a time. They are now vectorized.

## Steps

| Option | Why not |
|---|---|
| Queue the steps themselves at the site | a step may weigh 32 MiB, so the queue needs a limit, and beyond it the same fault is back |
| Admit steps at the coordinator | it would have to follow 17 heaps a round trip late, and a site cannot trust it |
| Keep only a place at the site, and ask only that site again | **chosen** |

A site that says "busy" is asked again under the same try, while the others work (`RoundTrips`). "Busy" is no partial, so a
combine still takes one partial from each site, all with one stamp. Only the two sites of a masked product start again together.

The site keeps the attempt's place (`Waitlist`). Memory is put aside for the first in line as it comes free, piece by piece, so
the wait is bounded by the work that was ahead. Steps of up to 1 MiB have a line and a floor of their own. A place lapses after 30 s without a question.

## Spill

The disk is asked again after each 4 MiB, and its last 2 GiB are never taken (`SpillDisk`). That alone would keep the log safe, but
all jobs would then lose pages to each other, and replay their recipes in every step. So a job begins to keep values only when there is
room for them and their successors, in the order of asking (`Berths`). Sites on one disk count on a share of it each.

A job holds its berths at some sites while it waits at others, and those aboard may run for days. So a line that has stood still for 60 s lets
its first in anyway. That can cost replays, but no answer.

## Measured

`crowd` now passes unchanged on eight cores: twice at 1.05 million rows, in 1,345 and 1,078 s, and once at 2.1 million, in 2,622 s
(`git show acf157b:docs/verification.md`). In the first run the largest lender sent each answer of a wide job once.
The four changes were not timed apart.

**Limits.**

- Light and heavy riders share a lap. While wide products ran, a lap of the largest lender took about 27 s at 1.05 million rows, and so did
  an iteration of any job. That is a bounded wait, but a long one.
- Each question that is turned away is a line in the boundary log: one in 4 s for each waiting job. At 2.1 million rows, where jobs waited long for
  berths, that doubled the logs.
- A table of moments that finds the link's backlog full, and a masked product that finds no memory, are asked for again without a place in line.
