# Past the page cache

Component: store. Status: current.

**Problem.** With more data than memory, paging took 39% of the largest lender's cores (`0075`).

**Decision.** What would not stay in the page cache is read with `O_DIRECT`, into a buffer that the reader owns, and is checked
there. Each read starts another eight blocks ahead, and a reader that finds its block ready swaps buffers with it. That needs no
knowledge of circles or threads. A table that fits is read in place, as before. Workers do the same with their shard.

**The first try gained nothing** (`d5b9c92`). It left the cache two blocks of every eight, to keep the disk and the cores busy
together. The burst on 16 GB, with 2 cores and 8 GiB, took 756 s against 718 s. It read 518 GB where 400 were expected, so the
cache had kept nothing. The likely cause is that the kernel reads some megabytes around each missing page, which was most of the table.

So the cache now gets one run in every 512 blocks. On the same machine, with a coordinator beside the site and five jobs, the ways were
switched in turn by a patch that was not committed. Two rounds, for one pass:

| | Seconds | In the kernel | GB read |
|---|---|---|---|
| Mapped, as before | 9.4, 10.9 | 13.7, 16.2 | 10.9, 11.2 |
| All read directly | 7.3, 7.0 | 3.4, 3.4 | 16.2, 16.1 |
| The cache is given all that it should hold | 8.1, 5.8 | 6.0, 2.8 | 12.2, 10.6 |
| **It is given 70% of that** | 6.5, 6.2 | 2.8, 2.5 | 12.0, 12.1 |

In the burst of 17 sites at 21 million rows, the kernel now has 10% of that lender's cores (`docs/scale.md`). The gain is small where
arithmetic rules: with 80 jobs on every pass, mapping had cost only 19% in the run of 718 s.

**Limits.**

- Rows under 256 bytes are always paged, since a block of theirs is too small for a read of its own. That bound is a guess.
- Each table is judged by itself. Several that fit singly and not together are paged as before.
- A product with a kept table reads its witness rows through the mapping, and in a table over 8 GiB it checks a whole block for each.
  That was seen in the code, and not timed.
