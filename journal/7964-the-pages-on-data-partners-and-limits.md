# 7964: The pages on data, partners and limits, rewritten

Component: testing. Status: record.

| Page | Words before | After | Aim |
|---|---|---|---|
| data.md | 2,931 | 1735 | 1,900 |
| publishing.md | 2,499 | 1642 | 1,500 |
| partners.md | 2,915 | 1516 | 1,300 |
| joined-logit.md | 2,166 | 1400 | 1,000 |
| linking.md | 1,363 | 917 | 850 |
| limits.md | 2,843 | 1795 | 1,700 |

Five pages miss their aim. Who learns what, the remedies and the limits were kept whole. The old text is at 46e00e1b4.

## What was wrong

- limits.md said that a leader also hands over to a coordinator that has sent analysts on for 15 s. `SuccessorChoice` has no such rule since followers relay.
- limits.md knew nothing of `wait_for_sites` or resuming, and gave two different counts for a link that keeps breaking. One is left.
- publishing.md advised few, wide segments and an erasure with a month's loans, as if those were enough. It now has K70, K71 and what [7950](7950-honest-work-after-the-new-rules.md) saw.
- publishing.md did not say that a column with over 256 segments has no view (`BookGroups`).

## What left the manual, and still holds

We did not look each of these up in the journal and the comments, so some are there too.

**Import.** Export files are read in the order of their numbers, and Databricks' commit markers are honoured. A manifest that is a plain list has its counts and checksums ignored. A total line is dropped if every number is its column's sum, and it lacks a key or is labelled.
A labelled sum of ten or more lines is always refused, as is a keyless file that repeats 50 distinct rows of others. Other labelled totals are refused only without a control total. In a file of one column an empty line is a missing value, and trailing ones need `""` under `missing`.
Header names may differ from the schema's in case. `01.2024` is a month if the column has nothing else. A mark under `missing` with leading zeros is only text. Parquet's plain bytes are UTF-8 or else escaped, Spark's Julian dates are converted, and a pandas period is its first day.
A draft takes a column for numbers if most cells look so, or if it has over 20 different numbers with a unit. A unit such as `kg` is compared together with the site's currency, unless the column is under `not_amounts`.

**The store.** A version is served even if no coordinator records it within five seconds. After an append at the end, a cached X'X is updated from the new rows. The background check of chunk files is at most three minutes behind. A start reads only the first 64 MiB, and everything after a second damage.
If both copies of a schema are lost, the site serves on but refuses a file without one.

**Masked products.** Masks are AES-256 in counter mode, keyed also by version, columns and range. Columns are scaled to a norm under 2^60. A build's steps are numbered from one million, and it keeps to a sixteenth of a busy node's threads. Keep-alives go every 2 s, and every 20 s on a link.
A cell has at least nnz(x) + nnz(z) - n terms. The secret count checks the dealer by Freivalds' test and by sacrificing 40 triples for each, and compares by GMW. It counts non-zero rows, levels of two-valued columns, rows outside the cohort, rows that lack one of at most 16 values and,
under approvals, rows with a value, in each stratum. The last timing, of older code, was 1.2 times the wire time. A private match's tag is 12 bytes.

**Joined sums.** [5800](5800-the-joined-sum.md), [6701](6701-validating-a-joined-score.md) and [7500](7500-J3-J6-a-graded-count-in-each-pass.md) describe the protocol. Each class of the label must share none or a threshold of rows with a linked column's values, and none or more than two people's with the non-zero rows of a column that is no flag.
`fitLogit` estimates its error by moving 1e-7 and descending again.

**Limits that no user can act on.** Read-ahead has 52 MiB, tickets 32 MiB, solvers 32 MiB, and the findings of policy checks 8 to 20 MiB. A compiled script counts 256 bytes a token. A partner holds 128 untaken calls from each site. A masked try without room is repeated within 4 s, up to 100,000 times.
A job pins every reachable dataset after five attempts that met unforeseen names. An unreadable request is tried 60 times. Jobs that start only to fail in an outage may bring the running counts to 500 and 2,000. A stalled link is dialled again after 8 s.
An analyst who waits a minute for request memory costs the largest holder its oldest request. A proof takes 64 aggregates of 4,096 cells, and the sites check 128 expressions in a round trip. A site that announces too large a catalog has its largest datasets withheld.
