# One reader for wide curves

Component: scan. Status: current.

**The problem.** A further row cost the largest lender 3,000 µs on the cluster ([7940](7940-where-the-time-goes.md)), and 840 to 1,400 in a replay ([7302](7302-where-a-lenders-time-goes.md)). Nobody knew why.

**The cause.** A real lender made **341 passes,** where that replay had made 73 to 113. A count by [service level](1595-sharing-the-scan-by-service.md) showed where:

| Level | Passes | Consumers in a pass | CPU seconds |
|---|---|---|---|
| Brief | 84 | 3.7 | 41 |
| Shared | 64 | 2.2 | 98 |
| Short | 90 | 8.7 | 121 |
| Wide | 103 | 7.5 | 149 |

A level goes by a consumer's own arithmetic, and each has a reader. On the tape a reader spends about 2 µs on decoding a row and 1 to 3 on each panel of curves, while most consumers spend 0.3 to 1.5.
The early levels get three quarters of the time whenever they have any work. So they ran at once for each job that came, and never gathered a crowd.

Tables suffered twice. They share products only with those in the same pass ([1611](1611-cohorts-share-their-rows-products.md)). And they were built in one level but used in another, while the waiting steps left their cache no room: 134 were summed, where about 45 differ.

**The decision.** A pass that computes a panel of 128 curves or more is wide, whatever its job has had, and so is such a shared table. Stored columns and narrow recipes keep their levels.

## What each change gains

[8301](8301-how-a-real-lender-was-measured.md) has the method. Only the figures of one line compare, and each is one run.

| Change | The scan's CPU, s | Passes | Run |
|---|---|---|---|
| All that is kept, and the weak cache below | 413 to **259** | 341 to 151 | A real lender, one after the other. Its whole process went from 524 to 361 |
| One reader | 143 to 119 | 179 to 118 | Replays that overlapped in part |
| One reader, joining the fullest, and [the kernels](8302-preparing-along-the-row.md) | 217 to 159 | 324 to 144 | Side by side, with the steps' memory taken |
| Smaller charges for memory | 158 to 154 | 135 to 108 | The same |

**Joining the fullest.** A block that takes over a second makes a newcomer start a second reader. Later ones joined whichever came first, so both lived on. They now join the fuller. That was not timed alone, and has no test.
It matters where a site gets little of the processor: such a block was met 124 times in the real run.

**Smaller charges.** A consumer is charged for each of 11 threads, and the waiting steps leave the consumers only their floor of 128 MiB. An audit paid for two panels and has one, a sampler for two and has none.
A correction now gathers 48 rows for each job and 512 in all, which is half. Without the steps' pressure this gained nothing: 127 s became 130.

## What it costs

A short job that prepares 128 columns or more now waits for a burst's whole pass. By reckoning that is about ten times as long as its own. A job that uses a quarter of a dataset's columns counts them all. This was not timed.

## What failed

| Tried | |
|---|---|
| Serving a shared table through a weak reference, while some build still holds it | 54 tables became 49, and 159 s became 158. One reader had already brought 99 to 54. Commit `2a9cd436` has it |
| Blaming logarithms of gaps, which a vector library might take one by one | 820 ns a row without gaps, and 960 with a tenth |
| Blaming the twelve panels of curves | There were only nine formulas |
| Blaming the compiler in a large process | Every hot kernel was compiled, with its vector operations inlined |
