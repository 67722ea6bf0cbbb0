# A newcomer's trial, and a newcomer's reading

Component: testing. Status: current.

Someone who had not seen the code followed the README from a clean clone, and then read the command, the client, the
API, the jobs, the federation and parts of the language beside the style guide.

## The trial

No step was missing. The demo peaked at 6.7 GB (the proportional set size of all its processes, sampled each second).
With huge pages and the other changes of the same day it reached 7.4 GB, too near its limit of 8. The launcher now gives the
demo's JVMs smaller young heaps and no huge pages, and the next run peaked at 6.7 GB.
Three sites' own Parquet and CSV files loaded as they were, with decimal, float, boolean and 8-bit columns in shuffled
order. These were the stumbles:

| Stumble | Now |
|---|---|
| Without pandas, the README's model printed twenty numbers and no names | The array prints its labels |
| Ten commands had no example in their help | Each has one, and `HelpTest` parses them |
| "There is no cluster in ./run" did not mention `--dir` | It does |
| The audit report counted a refused job among those that had received aggregates | Reworded |
| A site's process log did not name jobs | A line when an attempt opens, is refused, lapses or closes |
| The console lost its sign-in with the leader | [0123](0123-a-page-that-follows-the-leader.md) |

`bin/test-tools` was then run in a minimal Debian 12 root with nothing added but Python, a JDK and the built jars. It
installed the rest by itself, Chromium included.

## What was written twice

A search for runs of six lines that are the same, or the same but for names, gave 139 pairs. Only 11 were the same to the
letter, and the longest of those are kernels that are written out for each width. The rest are
mostly fields and constructors of one shape. So that count was a poor guide. Reading found what mattered, because the copies
were not alike:

- **`run --pooled` had its own reader of CSV and Parquet.** It had drifted: it refused `NA`, which a site takes as
  missing, and had no rule for the index that pandas adds. It now uses the site's readers. That costs some independence, but
  the tests take their answers from NumPy anyway.
- The command had its own rule for which files are datasets, and its own way to print a size.
- SHA-256 was fetched, with its impossible exception, in eight places.
- `Consortium` repeated the planner's `Conditions`, and the driver copied one into the other. That was the one place
  found where an iteration's way doubled back.

Left alone on purpose:

- The promise checker computes its own reference answers, though the benchmark has them too. It is a second opinion.
- A site and a coordinator each have a few lines for atomic writes and for noticing a changed file. They may share only
  `algebra`, which does no I/O, and `protocol`, which is about the wire.
- Several small caches are a `LinkedHashMap` (now one class, `Lru`) and not Caffeine. Caffeine evicts on another thread and by frequency, and what
  these caches hold decides which bytes cross a link, which a seed must replay ([0077](0077-a-seed-that-replays.md)).

## Circles between packages

Four modules had them, and so did the Python client. In `cli` and `language` the root package held both the entry point,
which sees everything, and the words that everything sees. The entry points moved down. In `planner` the cost model reached
up for its own result type. `ArchitectureTest` now forbids circles. It made an exception for `Evaluator`, which hands tables of
moments to a service that rides the scan, until that class moved up into `site.executor`.

## A new function

`confusionMatrix` took seven lines of DML, one name struck from a list, one word in the reference and two test cases.
`CONTRIBUTING.md` names the places. A test holds its answer against SystemDS's.
