# Claims that had no check

Component: testing. Status: current.

**Problem.** A reader who had written none of the engine went through the five promises, the README and `docs/`, and asked of each
claim which command would fail if it were false. Most had one. These had none, or only a unit test of one class with no load:

| Claim | Now |
|---|---|
| A coordinator that is cut off acknowledges nothing. The checker saw that only if the job was later lost | `deposed` |
| A job that is held up says why | `says-why` |
| An error has a message and a hint, no stack trace, and names the missing site | `named-error` |
| Each refusal has a line in the log | part of `whole-log` |
| The log is kept in two copies, also after a disk is lost | `two-copies` |
| A lender opens no port, and a site sends another no aggregate but an outline | `dials-out`, and part of `masked` |
| The JVM caps a site's heap and direct memory, and the spill has a limit | part of `within-budget` |
| A lone coordinator, which is the default, survives a crash. Every scenario that harmed one had three | scenario `blackout` |
| An outage of less than 120 s only delays a job. No cut had lasted between 30 s and 150 s | scenario `near-miss` |
| A site may also be unreachable because it is dead or paused. Every long outage had been a cut | scenario `absences` |

No existing scenario's load, timing, seed or limit was changed. The break `durability` trips `deposed` too. The other new claims have no patch, and
`verification/tests/test_checker.py` shows some of them a made-up record that breaks them.

**Two of the new checks failed at first, and both were then changed.** Neither had been committed to the main line.

1. *A wrong guess:* that an aggregate only ever goes to a coordinator. `joins` showed 306 that went to another site. All were the outlines that
   `docs/partners.md` describes. The check now allows those alone, between the sites of a joined job.
2. *A gap in a document.* A gateway with three workers may take 2,428 MiB by its JVM's flags, where `docs/workers.md` implied 1,856. Its limit on
   direct memory grows as its heap does, and that page now says so. The bound on what it really takes was left at 1,856 MiB.

**Not turned into a check:** that other jobs "keep their speed" in an outage. The jobs that wait leave the cores to the others, and the burst ends
at some point, so there is no like time to compare with. The checker prints their median, and requires that 20 complete and none is kept to the deadline.

**Runs before the last commit**, at size `full` and on eight cores. Fourteen passed, and the two `joins` failed as above.

| Engine | Scenarios |
|---|---|
| `efc5f12` | `random` with 31 faults, `outages`, `coordinator-disks`, `workers-lost`, `late-replies`, `site-disks`, `site-killed`, `site-rot`, `rot-then-death`, `crowd`, `joins` |
| `33ed777` | `blackout`, `near-miss`, `absences` |
| `54a94a9` | `memory`, and `joins` with workers |

Two runs of `leader-lost` on the stand-in's rows were stopped without a verdict. In the first the 17 sites had 2.5 GB of disk between them, so
new jobs with vectors waited their turn for many minutes, as `0143` intends. The second ran to its end, but NumPy would have taken 25 minutes more. That is
the checker's slowest part at this size, so for the last runs its answers to the burst were worked out beforehand on other machines, by the same code.
