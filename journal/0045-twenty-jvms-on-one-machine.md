# Twenty JVMs on one machine

Component: benchmark. Status: current.

**Problem.** A site may use its budget and 1 GiB more. The demo must fit in 8 GB. A JVM left to itself takes a quarter of
the machine's memory as its limit, and sizes its collector and compiler for all the cores, in every process.

**A site's flags**, in `JavaCommand`.

| Flag | Why |
|---|---|
| heap: the budget + 700 MiB (600 before `0108`); direct memory: 128 MiB | leaves 196 MiB of the GiB for code, classes and stacks |
| Serial collector, starting at 192 MiB | no collector threads to compete with the scan; the heap grows only if it must. Above 2 GiB it is G1 |
| two compiler threads; as many processors as scan threads | libraries size their pools from that count |
| `MALLOC_ARENA_MAX=2`, and a trim every 5 s | so that glibc gives back what the compiler used |

These were reasoned, not compared with others. Only the outcome was measured, as anonymous resident memory:

| | Measured |
|---|---|
| An idle site, before sites warmed themselves up | 137 to 143 MiB |
| The largest site seen in a burst, at a 64 MiB budget (two spot checks) | 757 MiB, of 1,088 allowed |
| The demo's peak, all processes | 5.7 GiB, reached while 17 importers run beside the 17 sites |

The demo took 65 s on 32 busy cores, and 199 s confined to two that other work was also using.

**Scan threads.** A job waits for its slowest site, so each gets threads in proportion to what it has to scan: 1.25 times
the cores, times its share of the largest dataset. The first rule used a site's share of its own dataset. That gave each
partner all 32 cores for a tenth of the data.

**An AOT cache was tried, and left out.** On a site's start, two runs each:

| | CPU until connected and idle | Memory |
|---|---|---|
| plain | 3.1 s, 3.6 s | 156 MiB, 166 MiB |
| `-XX:AOTCache`, 50 MB | 2.2 s, 2.2 s | 122 MiB, 122 MiB |

It works with the incubating Vector API, though the JVM then reports that it cannot archive the module graph. But it
needs a training run for every build, and saves a second that is spent before any job arrives. It holds no compiled
code, which is the part of warming up that a burst pays for. Its effect on a burst was not measured.

**Open.** Each node is detached into a session of its own. Where Linux groups processes by session
(`sched_autogroup_enabled`), that gives every node an equal share of a contended core, whatever its threads: four busy
processes in one session and one in another got 2.5 s each of 5. It should favour small lenders over the largest, for
which jobs wait. A process group in place of a session would undo it. The burst has not been timed both ways.

**Since.** `0090` compared flags in the burst, and added some. `0054` weighed the sessions, and raised the threads to twice the cores.
