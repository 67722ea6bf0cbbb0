# A manual without history

Component: testing. Status: current.

**Problem.** The README had 2,085 words, of which 919 were known issues, and its first script was at line 76. `verification.md` named 92 commits. Figures outlived the code that they
measured: `scale.md` gave 1.7 hours for a job that would take 48, and `operations.md` sized the boundary log for loops that were predicted. Three releases all called themselves 0.1.0.

| Option | Why, or why not |
|---|---|
| Keep old figures under a warning | `scale.md` had one in its first line, and the bold figure still misled |
| Delete them | Some cost a day of many machines, and say where to look next |
| **Move them to the journal** ([1402](1402-past-verdicts-and-fault-runs.md), [1403](1403-runs-on-separate-machines.md), [1404](1404-past-timings.md)) | The manual keeps the commands, and the advice that does not depend on the build |

`DocumentsTest` refuses a commit's hash, or words such as "previous release", in the manual. A measured figure needs its commit, so a paragraph that begins with "Method:" is exempt.
Exempting a whole page was the other choice, but that page is where the diary had begun.

**References are written by hand and checked.** Generated pages could not say what to alert on. `ReferencesTest` compares each table with the code in both directions: the settings by
reflection on their records, and routes and metrics from the sources. Scraping running nodes would be more exact, but takes a cluster and Spark for what is a list of names.

**The log's size is computed, not measured.** A line is 545 bytes. Of the burst's 200 jobs, 80 make 300 round trips, each with the job's own gradient and its perturbed run's. That is 240 lines
or 131 kB for an average job, where the page said 17 kB. The page now says 140, with the short jobs' lines.

## What exists only for old programs

`force` took `twin=full` and ignored it. No page named it, so it is gone. A stored request keeps its options as a map of strings, which only a run parses. So an ended job that has it
still opens, and one that is unfinished at the upgrade fails by name.

`prediction_passes` and `prediction_evaluations` looked like the same kind, since they are always zero now. That guess was wrong. They are fields of the stored report, and jobs of format 2 have real counts there.
Reports are read strictly, so removing the fields would have made every stored job unreadable. Telling the reader to skip them takes as much code as they do, and would change what an ended job shows. They stay.
