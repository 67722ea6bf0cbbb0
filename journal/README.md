# The journal

Each entry is one decision: the problem, what was tried, the numbers, and what went wrong. An entry tells how things stood then, and
[`docs/`](../docs) how they stand now. [The index](INDEX.md) lists every entry by component.

## Start here

These twenty decisions explain the system as it is.

| Entry | Decision |
|---|---|
| [0001](0001-main-job-and-target.md) | The goal is the p99 wait of 200 scripts at once, against NumPy on the pooled data. [6000](6000-a-harder-yardstick.md) has today's yardstick, on a loan tape. |
| [0010](0010-a-machine-that-can-wait.md) | A script runs on a machine that can wait, so that aggregates share round trips and nothing of row length is computed at the centre. |
| [0220](0220-the-plan-is-a-graph.md) | The planner rehearses the script, and builds one graph that costing, `explain`, approvals and execution all walk. |
| [0002](0002-share-the-scan.md) | All the jobs at a site share each pass over its rows. |
| [6101](6101-the-prepared-column-in-the-scan.md) | A job's cleaned column is a shared curve, with the job's own clamp, fill, shift and scale. |
| [6201](6201-one-table-for-each-curve-and-cohort.md) | Jobs share one table of cross products for each curve and cohort, and correct it for their own caps. |
| [0003](0003-what-1e-9-takes.md) | Careful sums do not give nine digits, so each script is run again under other roundings, and refused if it moves. |
| [6301](6301-perturb-the-table-and-not-the-cells.md) | Those runs perturb the sums that came back, where they can, so that they cost the sites nothing. |
| [1631](1631-read-the-rule-from-the-errors.md) | A descent runs ahead of the sites only where a bound proves its result. Every other loop is stepped: [0551](0551-every-loop-is-stepped.md) says why. |
| [0004](0004-what-50-rows-means.md) | "At least 50 rows" becomes seven rules, which each site applies for itself, and which cannot stop differencing. |
| [1565](1565-a-site-judges-arguments-not-rehearsals.md) | A safe site admits a fixed library of scripts, and judges only their arguments. |
| [6400](6400-certified-groups.md) | A site certifies each column's bins, and every table is a union of them. |
| [6600](6600-attacking-declared-outcomes.md) | An owner may declare an outcome, whose few events may then be counted in a large group. |
| [7000](7000-rolling-books.md) | Any publication is stored, and serves once enough rows have changed to hide each one. |
| [0030](0030-the-boundary-log.md) | Nothing leaves a site until its line is in the log, on two disks. |
| [5100](5100-L16-I4-the-owner-states-the-rows.md) | The owner states what only the owner knows, such as the number of rows. The import guesses nothing. |
| [5700](5700-a-partner-stores-a-range-for-each-lender.md) | A partner stores its rows in each lender's order, after a private match of borrowers. |
| [5800](5800-the-joined-sum.md) | A logit on two sites' columns is summed under masks from a dealer that holds no data. |
| [0230](0230-a-job-outlives-its-leader.md) | A job outlives its leader, because its replies are stored in the replicated ledger. |
| [7601](7601-an-outage-costs-its-own-length.md) | A job can wait for a site, or be resumed, at the cost of the outage alone. |

## Reading and adding entries

Under its title each entry has a line such as `Component: scan. Status: current.` After adding one, run `bin/journal-index`.

| Status | |
|---|---|
| `current` | no later entry is known to replace it, though its details may have moved on |
| `superseded by`, `superseded in part by` | it is kept for its measurements and its mistakes |
| `record` | a measurement or a review of its day |

The numbers have gaps. A title may begin with a bug's id, such as K19.
Entries before 0185 use older names, such as *twin* for a perturbed run and *lap* for a pass: [0185](0185-names-in-the-fields-terms.md) and [0300](0300-what-could-be-deleted.md) translate them. A commit that an
entry names is on `main`, so `git show` finds [a design that lost](0177-designs-that-lost.md).
