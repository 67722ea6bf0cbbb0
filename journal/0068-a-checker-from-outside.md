# A checker that knows only the promises

Component: testing. Status: current.

**Problem.** Tests written beside the engine share its assumptions. The promises need a judge who has none of them.

**Decision.** `verification/promises` was written from the specification of the interfaces and the documents, and committed (`0b5385f`) before
its author read any Java. A scenario only acts and records. The checks run afterwards, on the record.

- **A mix must show.** A new version keeps a site's keys and draws its rows anew. The sites read CSV, and NumPy reads
  the same files. One lender's new version moved the sampled answers by 4e-4 or more.
- **Every line is recounted**, not a sample, since counts can be kept by cohort and version.
- **Faults wait for progress**, not for a clock, so that they strike running jobs on a fast machine and a slow one.

**What it found in the engine.** No wrong answer, lost job or missed deadline. Two smaller things:

1. A restarted site kept its old versions for three minutes, pinned or not, and each restart began them again. The
   leader's beat now says when it names all running attempts. Once each of those has pinned again, the rest go.
2. Of four clusters that started at once, two chose overlapping ports. `cluster up` now tries others.

**What was wrong in the checker.**

- It waited for a killed process by its id, and once waited in vain. The machine has 32,768 ids, and reuse is the likely
  cause. It now compares start times.
- It allowed a job two steps beside its loop. That was a guess, and three scenarios broke it: a site that has lost a
  vector says so, and is told the recipe in one more step (`0020`). It now allows one step for each such fault. The same
  records were judged again, and nothing was run again.
- NumPy's answers were worked out on threads. Eight threads kept 1 to 2 cores busy on small blocks, and three scenarios
  had not been judged after ten minutes. They were stopped, and judged from their saved records with processes, in under
  seven minutes on a crowded machine. So was `random`.
