# Check every read, and nothing afterwards

Component: ledger. Status: current.

**Problem.** A site computed from blocks in place, and checked them when a job ended (`0106`). Answers from a corrupt block had left by
then, so the site had to remember whom it had answered, through restarts (`0144`). If it died and lost the file as well, the evidence
was gone and the job returned a wrong answer.

**Options.** Microseconds for a block of 1,024 rows by 400 columns on one core, from the page cache, with the copy into panels that every scan makes:

| | Time | What it misses |
|---|---|---|
| No check | 135 | |
| CRC-32C in place, after the scan | 210 | a page that was read wrong, dropped, and read right for the check |
| In place, before and after | 255 | the same, between the two checks |
| **A private copy, checked and then scanned** | 300 | nothing on the disk's side |
| The same, copied and checked 128 KiB at a time | 255 | nothing; it saves 45 for a second way to checksum |

The stand-in has about 2,050 such blocks, so the chosen option adds a third of a core-second to a pass over all lenders. A pass that 200
jobs share takes far longer than that. A job alone, and a scan of one column, feel it most. Spark workers already read this way.

**What went.** No answer can rest on an unchecked read, so nothing is left to take back: `Verifier`, its duty cycle, `TaintedAttempts`,
`VerifiedAnswers`, `DamageMark`, `CorruptionDetected`, an attempt's successor, two fields of the protocol and the round trip at each job's end.
A block that fails throws, the site falls silent and rebuilds, and its jobs carry on in the same attempt. The files `spoiled` and
`damaged` that an older site may have left are ignored.

**One read is still in place.** The gate's sample for a kept X'X is up to 16,384 scattered rows, and a block's check for each would
cost more than the pass that it saves. Those rows only decide whether a pass is needed to judge the product, whose value comes from the table.

**The tests became stricter.** `CorruptionTest` used to expect a wrong reply and then a new attempt. It now expects no reply until the
rebuild, and then the right one, also when the corrupt file is lost or mends itself. The promise checker no longer lets corruption
excuse a second attempt.

**A cost found later.** On 32 cores the scenarios `memory` and `crowd` failed: a lender with 27 scan threads held 1,070 and 1,174 MiB, against limits of 1,025 and 1,088. Each thread
keeps its own copies. With 14 threads `crowd` passed by only 5 MiB, so a site of 64 MiB now starts at most 12. The burst was timed before that, with 17 at the largest lender.
