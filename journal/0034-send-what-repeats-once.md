# What an iteration repeats is sent once

Component: jobs. Status: current.

**Problem.** A step is self-contained, so that a restarted site can serve it. But only the weights are new in each
iteration. The selection of columns, the means, the deviations and the filters come again. The burst has 337,000
steps: at 10 KB each that is 27 s of the coordinator's 1 Gbps.

**Measured.** A logistic gradient on 380 standardized columns of a cohort. CPU time of one warm thread.

| | Bytes a step | Decoding and hashing at the site |
|---|---|---|
| Every node every time | 9,966 | 24 µs |
| With phrases, from the third step | 3,122 | 6 µs |

The weights alone are 3,040 bytes.

**Decision.** A sub-expression that an attempt sends in a second round trip becomes a *phrase*, with a number that is
never used again. Each link has a phrasebook, and the coordinator mirrors it.

- Numbers belong to the coordinator, not to the link. So a step is encoded once, and its bytes are shared by all sites
  and all tries. Only the definitions that a link lacks go in front.
- Nothing with a Keep or a Recall in it is a phrase. It has the lineage of its plain form, but not its meaning.
- A full book (16 MiB) is emptied at both ends. Evicting single entries would not bound memory, since a phrase holds on
  to its inputs.
- Phrases are not named by a short piece of their lineage. An analyst could search for a collision.

**What a message costs in all.** 80 logistic jobs of 300 iterations on 14 lenders of only 128 rows, so 337,000 steps.
Second run on the same processes, on a machine that was busy with other work. CPU seconds, from the threads' own counts:

| Threads | Seconds | A step |
|---|---|---|
| The coordinator's two event loops | 12 | 35 µs |
| The sites' event loops | 63 | 190 µs |
| The sites' boundary logs, mostly in the kernel | 26 | 76 µs |

A profile put 54% of the sites' event loops' Java time in planning the scan, which starts there, and 15% in decoding.
That is several times the 6 µs above, probably because the caches are cold at every step.
