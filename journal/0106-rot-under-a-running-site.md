# No result rests on a block that has rotted

Component: ledger. Status: superseded by [0191](0191-check-every-read.md).

*Superseded by [0191](0191-check-every-read.md): each block is checked before it is used.*

**Problem.** A site checks every block when it starts (`0028`). A bit that flipped later was served until the scrub came
to it. Worse, the site then rebuilt its store and the jobs carried on, with what they had computed from the bad block.

**What a check costs.** CRC32C over a mapped file of 1.6 GB, in one thread's processor time, four runs each. The machine
had four times more work than cores.

| The block comes from | GB/s |
|---|---|
| memory | 1.9 to 2.4 |
| the cache, having just been read | 16.6 to 19.7 |

The stand-in has 6.7 GB. The costs below are worked out from those rates, against a burst of about 4,000 core-seconds.

| Check | Core-seconds | Leaves |
|---|---|---|
| each block in each of 600 passes, while it is in the cache | 220 | nothing |
| each block in use, once in 2 s | 40 to 220 | results from the last 2 s |
| after the reads, and before the result is acknowledged | 3 for each check, which all waiting jobs share | **chosen** |

Rot stays where it is. So a block that is sound now was sound when it was read.

**Decision.** A step can ask for its datasets to be verified, and the reply then waits for a check that began after the
step's reads (`Verifier`).

- A short job's steps with tables of moments ask. So does a masked share, since later jobs use the product. The site
  remembers verified answers by their content, so a cached table takes no second check. CG and PCA gain no round trip.
- A job that took any other answer ends with one more step, which only verifies. So does one that is about to fail with
  `TOO_FEW_ROWS` or `NUMERICALLY_UNSTABLE`: one flipped exponent makes a row dominate a cell.
- A site that finds rot writes down, off its state disk, every attempt that has had unverified answers. After the
  rebuild it tells each that it is spoiled, and the job starts a new attempt.
- A table over 8 GiB is likely to come off the disk in each pass, where a check afterwards would be a pass of its own and
  would see other bytes. Its blocks are checked each time that they are fetched, and again when the scan is done with
  them. Until `eba503d` they were checked only before, which on a worker gave wrong answers (`0133`). `0144` tries that path on a real table.
- A spilled page of a kept value has a checksum too. One that fails is missing, and is recomputed (`0020`).

**A wrong guess.** A burst was expected to need a handful of checks. Its tables are finished one after another, and a
profile found 50 checks in the first 10 s. A loop that builds a table in each iteration also paid for one each time. Now
only a job's first three such steps ask. Such a check also covers the job's earlier answers (`0137`).

**Shown by** `RotTest`, and by the scenario `site-rot`, which flips cells under two running lenders. The break `rot`
lets the attempts carry on.

**Limits.** At first a site that died after reading rot and before finding it spoiled nobody. `0144` mends that, and says what is left.
A bit that flips in memory and back again is for the hardware to catch.
