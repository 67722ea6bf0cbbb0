# Cutting the power under the ledger and the store

Component: testing. Status: current.

**Question.** Do the ledger and the site's store keep all that they confirmed when unsynced writes are dropped, also during a publication, an append, a snapshot, a backup and
a migration from format 3? And when a disk is really full? A killed process keeps its page cache, so one machine cannot answer this.
It takes six: one for each of three coordinators, two for the sites and a lone coordinator, and one for the clients.

**Answer.** No result, row or backup was lost. Reading the write paths found three missing syncs, and the run found a download that ended as if it were whole.

## Missing syncs

| What | Cost | Mend |
|---|---|---|
| Keys and certificates | A cut just after `authority create` left its key with 0 bytes. The mended command's key, on the same disk, was whole | `Pem` syncs the file and its folder |
| A site's notes of the jobs that a version served | The last half minute's jobs could not be repeated after the next publication. From reading only | Synced in the background. The job's first step waits for that |
| A log segment that a killed coordinator wrote, if it needed no trimming | Acknowledged from the page cache. From reading only | Each start syncs the segments |

Syncing a note where it is written would put a burst's 400 syncs in a row, under the lock of all attempts. Syncing at publication is too late. In the background it overlaps a round trip.
Its cost in a burst was not timed. The tests see syncs through the JVM's flight recorder.

## The run

It ran once, on machines of 2 cores, with those three mends. Ten clients stored distinct results of 1 kB to 1.8 MB. Three sites published or appended 300 rows every few seconds, and every coordinator was backed up in a loop.
The first eight minutes ran on `46d2fcaa`, and left 6,828 results and 236 publications to migrate.

A random cut seldom meets a rename. So a preloaded library killed a process just before a chosen sync, and the power was cut afterwards: 106 times in a migration or just after it, 13 in a publication or append,
19 in the ledger's writes, and 3 in a snapshot (among the chunks, and before and after the swap). It killed 47 backups too. All five servers lost power together 32 times. Thirteen more cuts hit one machine, or two coordinators.
An unsynced file that was written at each start showed that every cut dropped data.

| Check | Outcome |
|---|---|
| Results that a client had fetched: 10,010 from three coordinators, and 4,127 from the lone one | All exact, and the same bit for bit at the end. No job failed |
| 555 confirmed publications, 240 of them appends | Every later job saw them. A site came back 48 times with its last confirmed version, and twice with the one that was under way |
| Boundary logs | All three pass the audit against their anchors, and name every completed job |
| 136 backups | Each had at least as many jobs as had been accepted. The newest was unchanged at all 69 looks after a cut. One was restored |
| Repeats of the 6,449 jobs since the upgrade | 6,434 gave the same bits. **15 got `VERSION_UNAVAILABLE`:** as many as began while a site's disk was too full for their note |

## Full disks

The leader's disk was filled for 30 s, then all three coordinators' for 35 s, and then the sites' and the lone coordinator's. Each coordinator logged that it could not write, and started again by itself.
`publish` and `backup` said that the disk was full. Jobs completed within 6 s of there being room. The three never paused for over 6 s, probably since cutting the log makes room, so a lasting lack of room at all three is untried.

**One download ended as a complete reply with half its JSON,** when the ledger stopped under it. Closing the JSON writer closed the stream, which sent the last chunk. Clients try again only
after a lost connection, so the coordinator now hangs up. That job's result was not fetched again.

## Left as it is

- A job whose note cannot be written still runs. Refusing it would trade an answer for a repeat.
- A cut between a migration's last renames leaves the folder `upgrading` behind, which nothing reads.
- On these disks any sync saves all renames, and no block is torn. So the syncs of folders were checked by reading and by tests only.
- No partner, worker or approval took part, and no restore was cut. An approval is written by `Durable`.

**A wrong guess** was that an append needs much room for the reader's native library. With 11 MB free, CSV files were still appended. Parquet was not tried.
