# Long chains are replayed in stages

Component: jobs. Status: current.

**Problem.** A site that has lost a carried value is sent its whole recipe (`0052`). A job may make 20,000 round trips,
and a step may weigh 32 MiB. With 400 columns that is 10,000 iterations of a vector, or 650 of a value 16 columns wide.
After that a restart of a site failed the job, where it may only cost time.

**Options**, reasoned:

| | Why not |
|---|---|
| Write a kept value to the site's disk now and then | a sync in the scan; an old or empty disk still needs the whole recipe; row data would outlive its attempt |
| Raise the limits | the site's memory for one step must have some |
| Rebuild the value in stages, each of which keeps a checkpoint for the next | **chosen** |

**How it works** (`Checkpoints`). After each 4 MiB of recipe, its twin's included (2 MiB until `0145`), the values that are held become checkpoints. The coordinator
notes the fragment that first kept each. A site that has forgotten is asked those fragments again, in order, each with its
recipe back to the checkpoints before it. So the gate judges nothing that it has not cleared before, and no new kind of
request exists. Only the sites that forgot take part, and only the checkpoints that the open step needs are rebuilt.

A job that meets no fault pays nothing. Up to 600 iterations on 400 columns there is no stage, and a replay is one round
trip as before. Beyond that it is one more for each 600.

**Shown by** `LongChainTest`, in which two real sites restart, the second while the first is being replayed, on a chain
that is too long for one step.

**Limits.** A replay still does all the arithmetic of the lost iterations, though at the speed of a stacked product. A site
with no room to keep a checkpoint is in the end sent the whole recipe. A table of moments that is weighted by a carried
value always carries its whole recipe, since jobs share such tables.
