# A site says that it has newer rows

Component: store. Status: current.

**The problem.** In six months of drawn use, 35% of calls were answered from older rows, and only `as_of` told. `monitor` compared dates, which are optional, and it compared a lender only with its own whole book.

| Option | Verdict |
|---|---|
| Compare each lender's date with the newest of all | A prototype did. It blames a lender that exports on another day, and misses one without dates |
| Compare the job's version with the catalog's | Needs no new field, but a publication that waits is in no catalog. That is RO5 |
| The site says whether the cohort's own rows have changed | Would keep the figures of untouched months. It takes a scan, and gives a bit about each few rows that wait. Not built |
| **The site says, for each dataset of the pinned version, whether its owner's last publication has another table** | Chosen |

The flag travels with the holding at pinning, and the job keeps the sites as `newer_rows_at`. Python, `larkspur run`, `monitor` and `cutoffs` all read that one list. It follows the tables, so a new date on the same rows, or a change to another dataset, sets nothing.

**What it discloses.** That a publication waits, which only the owner could see. It does not say what that lacks, or in which segment.

**Which figures are NaN.** All of a period's that rest on a superseded version. Keeping the rows and the index of a period that had ended by the version's date was weighed, and left out, since it brings dates back into the rule. The index's table stays in `attrs`.
`cutoffs` by a text column has no periods, so it keeps its figures and warns.

**Cost.** A month that has not changed is NaN too if it is read from an old version, as when it is pooled with a thin month after it. While one lender's whole book waits, all of `monitor` is NaN, and `where_able` leaves that lender out.
`cutoffs` by periods takes one more count for each.
