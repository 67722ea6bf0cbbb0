# A third final check

Component: testing. Status: record.

**Problem.** The last complete pass of the promise checker was at `acf157b`. The sites' scheduling (0380), the bound on predicted loops (0350), the accuracy check (0330) and
the folds (0360) had all changed since. A reader who had written none of the code went through the documents again, tried the scenarios most at risk, and then ran
everything on `6f30a8a8`. [`docs/verification.md`](1402-past-verdicts-and-fault-runs.md#what-it-printed) has that pass.

## Claims that no fault had met

| Claim | Check | Shown to fail by |
|---|---|---|
| A row keeps its fold in every job and version, whatever happens to the site's disk or its workers | `same-folds` | the break `folds` |
| A loop that rounding decides is refused, under a new leader too | a chaotic loop, under `right-answer` | the break `accuracy` |
| Prediction is right for a link with no steepest slope, on clipped columns | a Poisson descent, under `right-answer` | no break of its own |
| Another script under a `request_id` gets 409 from every leader | `one-job-a-request` | a made-up record, in `test_checker.py` |

None was violated. The three loops add to every scenario's load, and do not count among the short jobs of `others-proceed`.

**A wrong guess.** The break `accuracy` was missed twice: the chaotic loop completed, and agreed with NumPy. I first blamed a periodic window of the logistic map, and a commit
says so. A map without such windows did no better. In both, the aggregate was added to a larger number, which could round its last place away. The loop now multiplies it, and the break is caught.

## Before the pass

Each run had eight cores, and size `full` with seed 4101 unless it says otherwise.

| Engine | What ran | Result |
|---|---|---|
| `929bbce1` | `predicted` and `site-killed` with workers and masked joins; `outages`, `absences`, `crowd`, `memory`, `replaced`, `joins`, `resumed`, `late-replies`, `workers-lost`, `leader-lost --step-burst` | passed |
| the same | `random --faults 30` with workers and masked joins | **failed `within-budget`** |
| the same | `outages --size stand-in-slowly --seed 4102` | stopped without a verdict. With 3 GB of disk free, carried vectors took turns |
| `99c244ab` with the gateway's cure | that `random` again, `coordinator-disks`, `leader-lost`; four scenarios at size `small`; power losses, one-way partitions and full disks on ten machines | passed |
| the same | `outages --size stand-in-slowly --seed 4102`, with 11 GB free | **failed `others-proceed`**, once |

## A gateway's memory

A gateway with three workers reached 1,871 MiB of anonymous memory, where 1,856 are allowed. It was no leak: another run's gateway had 81 MB of live objects in an old generation of 680.
The collector grows the heap before it collects, so in time garbage fills whatever `-Xmx` allows. All of the gateway's extra allowance had gone to the heap, and none to Spark's classes and its 200 idle threads.

The heap is now 128 MiB smaller, and the checker's limit is as it was. In the same scenario the heap then filled, with about 340 MiB beside it, and the peak was 1,767 MiB.

## Short jobs on overloaded cores: open

`others-proceed` requires a job that comes in the first 60 s of an outage, and does not need the missing site, to end by 120 s. `outages` kills the leader at 60 s. So a loop of 13 round trips may have
little over a minute, an election included. With 2.1 million rows on eight cores the burst is still running then. This failed before (0180), and 0292 had mended it.

The jobs do not wait for the missing site, and are as slow before the outage. The boundary logs show three causes:

1. An urgent step takes 3 to 9 s at the largest lender while the burst runs, and 1 s when it does not.
2. From its eleventh step such a loop is no longer urgent (0380). It then shares the slow passes of 80 descents, at 10 to 45 s each.
3. After a new leader one step takes 18 to 45 s. My guess is that the carried vectors are rebuilt in a heavy pass, while 80 predictions are replayed. That is not shown.

Each row below is one run with seed 4102. The machines differed in speed. Those after the first were stopped after the first outage, and read from the nodes' logs.

| Engine | The last job that should have ended was late by about |
|---|---|
| as it is | 5 s; and 25 s in the final pass |
| the same, without the checker's three new loops | 25 s |
| An urgent pass slows down only for jobs whose last pass was urgent | 20 s, and more on a slower machine |
| `isUrgent` counts at most four steps, which removed the second cause | 8 s |
| both | 2 s |

**Neither change was taken.** With the second, the benchmark's burst made 73 passes over the largest lender, where the target is 60. That was one run, with no control on its machine; 0380 has 47 to 53. The check was not
loosened. Keeping the carried vectors across a change of leader would test my guess at the third cause, and was not built.
