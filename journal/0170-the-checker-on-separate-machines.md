# The checker on separate machines

Component: workers. Status: record.

**Problem.** A replaced site, a slow disk and workers on machines of their own had never met the promise checker, and its one run on
separate machines had been inconclusive. `docs/scale.md` lists the faults and the results of two new runs.

**The first verdict was 3,301 violations of `one-attempt`.** That claim compares the times in different sites' logs: no step may be logged
before a try of the last is whole. On one machine that is sound. Here the sites' clocks had been set two hours apart, on purpose.

| Option | |
|---|---|
| Skip the comparison while clocks are off | it would be blind during the very fault that it should watch |
| **The operator states each clock's error, and the checker takes it out** | **chosen** (`defc728`); every comparison is still made |

**One violation was left,** by 2 ms, between a site whose clock had been set back and forth and one on a new machine. Setting a clock and
setting it back had lost up to 93 ms, which is more than the round trip of 80 ms that the claim leans on. Each clock was then measured against
the client's, and the same record passed with those errors taken out. It was not run again to make it pass. The second run used the same method.

**A false start.** Before the second run the sites' disks were emptied while the old coordinators were still up. Five sites were shown
their old anchors, and refused to serve, as they should. No load had begun, and the run was started anew.
