# A warm-up that never ends

Component: workers. Status: current.

**Problem.** Once, a site's workers were not all ready 120 s after their gateway had restarted (`0133`). The suspect was the
warm-up, which stands still while there are real laps. The gateway waits 60 s for its workers and then uses them, ready or not. On a
busy site a worker that is still warming by then could scan for ever, and never be counted.

**Reproduced** with `python3 -m verification.workers.restarts`, which kills the gateway again and again under 16 analysts. The whole
cluster, of ten processes or so, was held to one core or two. Seconds until all three workers were ready:

| | One core | Two cores |
|---|---|---|
| Before (`57864e6`) | 203, 195, 188 | 55 to 69, eight times |
| After (`0c73231`'s change) | 126, 124, 112, 122 | 63 to 84, eight times |

The two lines ran on different machines. With cores of their own, eight workers were ready in 14 to 23 s.

**Decision.** A worker that has taken a real lap is ready, since real laps warm the same code. A case in `LostWorkersTest` fails
without that.

**What is left.** On one core it still takes about 120 s. We take that to be the starting of four JVMs and then the gateway's 60 s,
but did not time the parts. No answer was wrong and no job failed in any run: the gateway scans meanwhile. A worker also checks every
block on its disk before it is ready, which at full size will take minutes.
