# One account for the heap

Component: jobs. Status: current.

**Problem.** Each part of a site had a limit of its own: riders 128 and 256 MiB, builds 160, cached tables 144, steps 256,
masked products 256, unsent replies 96. That is 1,296 MiB, on a heap of 600 beside the row budget. A step was charged for
its size on the wire, and nothing for its results. At the coordinator each of 1,000 jobs could hold 256 MiB in each of its
three runs. This was found by adding up, not by a failure.

**Options** for the site, reasoned:

| | Why not |
|---|---|
| Shrink each limit until the sum fits | a burst uses only some kinds of work at a time, and would wait beside idle memory |
| One pool for all | a step waits for a build, and a build for a ride, each holding memory. A full pool is a deadlock |
| A floor for each kind that others wait on, and the rest in common | **chosen** |

**At a site** (`WorkMemory`). There are 540 MiB, and the heap is the row budget plus 700. Rides and builds have floors that fit
the largest of their kind, so one of each can always go ahead, and nobody has to be woken by another kind's release. Heavy
work leaves 64 MiB of the common part to gradients. A cache evicts its own entries to make room, or goes without. A step
that does not fit is told that the site is busy, and its job shows that as the reason for waiting. It now keeps its place in line too (`0143`).

**At the coordinator** (`JobMemory`). Jobs share three eighths of the heap. A run says what it holds whenever that may have
grown by a quarter, and before it makes a large matrix. A round trip says how large its answers will be. A job that does
not fit waits, and says so. It waits while it holds memory, so one job at a time may overdraw. Large jobs leave a third
to small ones. Planning has an account of its own, so that a submission never waits for a running job.

**Measured.** The scenario `crowd` sends at once 30 products of up to 500 by 500 made-up columns, 60 weighted X'X, the burst
and 100 carried vectors. At size `small`, with the coordinator's heap cut to 2 GiB, one run each on a busy machine:

| | Granted for work, at most | Anonymous memory, of 1,088 MiB | Out of memory |
|---|---|---|---|
| Before | not counted | 839 MiB | no |
| After | 533 of 540 MiB | 907 MiB | no |

So the scenario fills the account, and the account holds. It did **not** bring down the old limits, which take more scan
threads and masked products to fill together. `WorkMemoryTest` draws 100,000 turns of all kinds, masked products too.

**A wrong guess.** The scenario first asked for products of 700 to 1,500 columns. Those are refused whatever the load, since
with their twins they pass the limit on one rider.

**A fault that it found.** An attempt's last verdicts were a cache like any other, and a full site went without. When
another site was busy and the step came again, the values that it recalled were gone. In a later run 109 jobs took extra
steps to replay them, and failed `carries-on`. Those verdicts now have a floor.

**Limits.** The charges are estimates. A reply that is on its way is counted even if there is no room, and a rider's
memory is given back just before its lanes are merged. The heap's other 160 MiB must cover that, the young generation
and what never grows. A run's first 2 MiB at the coordinator are not counted.
