# Rot that a start finds

Component: ledger. Status: superseded by [0191](0191-check-every-read.md).

*Superseded by [0191](0191-check-every-read.md): each block is checked before it is used.*

**Problem.** A site read a rotten block, answered from it, and died before any check came to it. At its next start it
rebuilt the table and told nobody. The job's closing check then found a sound table, and the job returned a wrong
answer (`0106`). With this change taken out, the scenario `rot-then-death` returned two that were wrong, one by 3.5e-7.

| Option | Why not |
|---|---|
| Check each block in each pass | about 220 of a burst's 4,000 core-seconds (`0106`) |
| Write down each attempt before its first unverified answer | a sync on every job's path, to learn what the leader knows anyway |
| Spoil every attempt at every restart | a kill must cost no attempt |
| Spoil every attempt whenever the same sound files are not found | a lost disk must cost no attempt either. See the limit |
| Let the check that a start makes anyway speak for the time before it | **chosen**: nothing is added while a site runs |

**How it works.**

- A table that is there but not whole leaves a mark off the state disk (`DamageMark`), before it is rebuilt. So a second crash
  cannot leave a sound table and no trace.
- While the mark stands, every attempt that was not opened since the start is told that it is spoiled.
- The leader's first heartbeat names all running attempts. Those are written to the list of spoiled ones, and the mark goes.
- Damage that a program wrote after the last line of the boundary log spoils nobody. The kernel's time of the file's last
  change tells. Rot comes without a write, and no program can set that time back. So `site-disks` keeps its first attempts.

**Shown by** `RotBeforeDeathTest`, the scenario `rot-then-death` and the break `rot-at-start`.

**The limit.** The evidence must outlive the site. If a block rots and is read, and the site dies before any check, and the
file is also lost or changed before the site is back, then its jobs carry on. The site must be back within 120 s for that.
Closing it takes one of the first or the fourth option.

## A real table of over 8 GiB

Such a table is checked as it is read (`0106`), and none had ever been tried. `python3 -m verification.large_table` imports
2.7 million rows of 400 columns at one site. While a job of 12 iterations runs, it changes one cell on the disk.

| Machine | Sound | Rot in the last block | Rot in mid-table |
|---|---|---|---|
| 4 cores, 16 GB: the table fits in memory | 11 s | 88 s, second attempt | 83 s, second attempt |
| 2 cores, 8 GB: it does not | 49 s | 136 s, second attempt | 134 s, second attempt |
| The first, with `checkIfRead` taken out | 6 s | **wrong by 7.7e-7** | **wrong by 1.1e-6** |

One run each, at `e5811cb`. The six answers of the first two lines were off by 1.1e-15, and no byte was checked afterwards. A rebuild took
about 70 s. The run cannot tell the check before a read from the one after it, since either finds rot that stays.

Planning this run showed that a rebuild kept the damaged file until the new one was whole, so that the disk needed room for
both. The damaged file is now emptied first, if its source is there.
