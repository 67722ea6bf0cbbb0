# Limits at the API

Component: jobs. Status: current.

**Problem.** One analyst must not be able to take a coordinator down, or keep the others waiting. These numbers
are judgements, set well above the target of 200 analysts. They were not tuned.

| | Limit | Beyond it |
|---|---|---|
| Body; script; arguments | 512 KiB; 262,144 characters; 256, of 8,192 characters | 413 |
| Open requests | 1,024 an analyst | 429 |
| Scripts being planned | one a core, and half of those an analyst; 4,000 waiting | 429 |
| Planning one script | 60 s | `LIMIT_EXCEEDED` |
| Running jobs | 1,000, and 250 an analyst | `QUEUED`, with the reason |
| Unfinished jobs | 10,000, and 1,000 an analyst | 429 |
| One attempt | 48 hours: 300 passes take 13 at full size | `LIMIT_EXCEEDED` |
| Attempts | 20 | `LIMIT_EXCEEDED` |
| Outputs | 8,388,608 cells a job | `LIMIT_EXCEEDED` |
| Printed text | 200,000 characters | cut, with a note |

A freed place goes to the analyst with the fewest jobs running.

The limit on attempts ends a job that keeps crashing leaders. It cannot tell that job from those that run beside
it, so it is high enough that ordinary faults do not reach it.

**The server** is Javalin on virtual threads, so a long poll holds no thread of a pool. The JDK's own server was
not tried: TLS, not routing, is where the time goes (`0042`). Jobs and planning run on platform threads, since
they compute.

**What the fuzzer found.** Jetty hangs up after a request that is not valid HTTP. Our error object did not say
so, and the client's next request on that connection got no reply.
