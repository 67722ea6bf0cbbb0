# Leads on the site, its security and its operation

Component: operations. Status: record.

The reviewers left some suspicions untried, and some faults unreached. Here is what came of each. "Tried" means on real processes, once, with two sites and one coordinator.

| Lead | Verdict |
|---|---|
| Read errors under the mapping | Tried. A bug, mended in [1150](1150-a-page-that-the-disk-cannot-read.md) |
| A site's certificate can name a coordinator's host | A bug, mended in [1154](1154-a-site-certified-for-a-host.md) |
| Strangers use up the API's, the sites' and the operator's ports | Mended in [0607](0607-strangers-at-a-port.md). Not tried again |
| Token changes without a lock | Mended in [0610](0610-token-changes-are-kept.md). Not tried again |
| Scan threads' buffers outside any account | Mended in [0586](0586-read-buffers.md). Not tried again |
| Full disks | Tried. With `state_dir` full nothing leaves and `/health` says why; with `mark_dir` full jobs complete. The site recovers by itself. A start or a rebuild without room exits with a plain error |
| A read-only disk | Tried. At a start the site exits and names a file. With the log's writes failing as `EROFS`, or its syncs as `EIO`, jobs wait and then complete, and the audit is clean |
| A table that is cut short under a running site | Tried. It is rebuilt, and the job is right |
| Kills while archiving | Tried five times, in a draft and just after its renaming. Both copies audit clean, with all 200 jobs |
| New columns, or new levels, under running jobs | Tried, with a restart between the two sites' publications. Running jobs are right for their versions, and jobs that come between the two are refused by name |
| A thread's death | Tried, by throwing into a scan thread from a debugger. The site exits with 70, and the job is right after a restart |
| A port that stays taken | Tried. The site gives up after two minutes, by name |
| A certificate that expires on a running coordinator | Tried. Open links stay, but nobody can connect anew. Its own `/health` said ready, until [1222](1222-ready-with-an-expired-certificate.md). The command and `doctor` name the cause, and a renewal cures it |
| Forged fragments on real sockets | Tried, by changing random bytes of 196 messages inside TLS. The sites refused many as `MALFORMED`, stayed up, audited clean and answered rightly afterwards |
| The Python client's quoting of column names | Read. A script names columns by position, so there is nothing to quote |
| `SampleAudit` and `KeptProduct` | Only `KeptProduct` was read. It reads sample rows without a checksum, which can mislead its audit but not change a value |
| A rebuild waits for a dead Spark master | It stands, by reading, and is now in `docs/workers.md`. The wait is within the 120 s. Interrupting it would leave a half-built context that may still register |
| H6, a stalled disk | Tried on the policy file, a table and the log. Each time the job failed as `SITE_UNREACHABLE` after 123 to 126 s, and the site came back. For the policy file `/health` blames the link |
| H9 and H10 | Tried together: six kills of sites, then two pauses of 90 s with the coordinator killed in each, under a loop that carries a vector. It completed, and was right |
| Not tried | Upgrades, adding a worker, forged certificates, the console in a browser, rule 7, a budget of 16 GiB, and masked exchange |

## An approved-only site

The attacks that worked are in [1151](1151-what-a-member-can-separate.md) and [1152](1152-a-tied-row-in-the-estimated-error.md). By reading, each part of a divided step is screened like a whole one, and
a check of ranges is dropped with a fragment that is not admitted. A coordinator can rescale the range of any open value, and so find a width to any precision: that is within what it can already do, and `docs/security.md` now says so.
If approvals changed during a scan, its fragments were screened again but their ranges were not, until [1221](1221-ranges-under-new-approvals.md).

## The rule on negligible rows

It still refuses [some honest sums](0981-what-the-rule-on-negligible-rows-refuses.md) at small sites. Their terms are those of the attack, so no rule on terms can part them. Only the recipe could, by exempting products of stored columns.
But such a cell would then leave as the sum over 49 rows to three digits, which is what the third promise forbids. `HostileFragmentsTest.theSquaresOfAHundredHeavyTailedBalancesAreSummed` is expected to fail.
