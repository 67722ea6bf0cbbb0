# A third record against the promises

Component: testing. Status: record.

An independent model-run check recorded what clients sent and got back from 201e21bc, with a checker of its own that caught 21 of 21 doctored records.

- Six runs had 2,258 jobs, under faults of nodes, disks and links, a lender's removal and return, and a restore at the end of each. They covered the library, approvals, 128 suspended jobs and an outage of 145 s. The worst answer was 8e-11 off.
- The run of 200 analysts on 17 sites met only four faults, and kept its leader.
- Two runs of about 5,400 jobs had large results and two minutes' retention. Nothing was lost, or expired early.

Of 163 promises, 45 held, 16 held in part, and 93 were not checked: mostly those of the import, privacy, access, the Python client, damaged files and upgrades. Nine were broken, by three bugs:
ledgers that were put back and heard no site for 6 s (G4), repeats after a site's old `mark_dir`, and a queued repeat that waited for a site that it did not need.

## Leads that nobody has followed

- By reading: a job that waits for memory after a change of leader may lose its version after about 60 s (`Hub.RESUMING`). While a link between two sites is down, joins that use no masks may wait too. A retention that is no whole number of minutes may end up to a minute early.
- Seen once: refilling a follower's 90 MB took 50 to 100 s on overloaded cores.
- From a test of the clients, each seen once: at a declared cut of a date, `<=` and `>` are denied as too small. Some hints advise `impute=<a number>`, which the library refuses. R's `write.table` with row names is refused without naming `row_names`.
  A Parquet partition `rate=4.125` is refused as ambiguous. On the command line `o=2024.10` saves `2024.1.csv`, and a repeated argument takes its last value.
