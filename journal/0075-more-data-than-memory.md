# More data than memory

Component: store. Status: current.

**The guess.** A mapped table that does not fit in memory would leave the cores waiting for the disk, so the scan would
need to read ahead.

**It was wrong here.** With 16 GB of data and 8 GiB of memory, the largest lender's two cores spent 45% of the burst in
our code, 39% in the kernel, and 1% waiting for the disk. The cost is bringing pages in and throwing them out.

One thread touched every page of a table of 10.8 GB, on such a machine:

| Way | Seconds, with the device's read-ahead at 8 MiB | At 128 KiB | Seconds in the kernel |
|---|---|---|---|
| Mapped, as now | 6.0 | 6.8 | 4.9 |
| `MADV_SEQUENTIAL` | 7.4 | 12.3 | 4.8 and 7.2 |
| `MADV_HUGEPAGE` | 7.0 | 7.5 | 5.8 and 4.7 |
| `O_DIRECT`, a block at a time | | 1.8 | 0.5 |

**Decision.** No advice is given, since none helped.

**What is left.** Direct reads cost the kernel a tenth as much, and a scan in a circle gets little from a cache that is
smaller than its table: 830 GB were read, of 1,093 GB scanned. A large table should be read directly, into a buffer for
each scan thread. That changes how long `Table.block` stays valid, and was built later (`0168`).

These were virtual machines with very fast disks. Paging may be cheaper on bare metal, and a slow disk may need
read-ahead after all.
