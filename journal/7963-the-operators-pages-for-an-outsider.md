# The operators' pages and three references, for an outsider

Component: testing. Status: record.

| Page | Words before | After | Aim |
|---|---|---|---|
| operations | 4867 | 3008 | 2700 |
| access | 1053 | 736 | 650 |
| workers | 2034 | 952 | 900 |
| ledger | 1613 | 924 | 850 |
| settings | 1595 | 1454 | 1250 |
| metrics | 946 | 791 | 750 |
| api | 1589 | 1297 | 1150 |

The counts are those of `wc -w`, which counts a table's bars. Every page misses its aim, since what is left is mostly procedures and lists of keys.
The table of failures became five, by who failed. Most failures that need no action became two sentences. No procedure was run again for this rewrite.

One statement was wrong: `"*"` does not stand for all in every list of a policy. `outcomes` refuses it, and `fold_seeds` holds numbers.

## Facts that left the manual

They still hold. The workers' further figures are in [1900](1900-do-sixteen-workers-scale.md).

**Nodes**
- `token` follows links, and keeps the file's owner, group and mode. `doctor` fails for a node that has run before and does not answer, and for a line of `tokens_file` that is no token.
- A site is unhealthy if its log, store or fence has failed, its policy or an approval is unreadable, a disk is silent for 30 s, or no coordinator has taken its call for 10 s.
- Fewer scan threads work at once on very wide or very many datasets. A log's folder whose mode the site may not change is used as it is, and so is `source_dir`.
- An unreadable configuration changes no list of sites, and is logged. A coordinator turns away the certificate of a site that it does not list. `retention_days` is rounded up to a minute.
- A provider's keys are also forgotten in the restart that follows a revocation or an edit of `sites`. A token that denies that its address is verified is refused despite `names_are_verified`. Revoked certificates are noted in `mark_dir/revoked`, and the authority never signs such a key again.

**The boundary log**
- Each file is named after its first line, which holds the hash of the line before. After `record-loss`, line numbers go on from the next multiple of 10^12. Each new leader has every site check its anchor before any work.
- A running site restores replaced or deleted files from the other copy or its open files. It notices a missing old file within 10 s, and rereads one archived file every 10 s. The archive's marker has a copy in `mark_dir`.
- A descent of 300 iterations logs 330 kB, two lines for each aggregate and iteration. An archive takes a quarter of the size, and with one the log stays near 16 MiB. An audit reads 80,000 lines a second. Jobs' sizes were worked out from a line's.

**The ledger**
- `*/sm/ledger.db` has each job and its parts under 128 KiB, `files/` larger ones in pieces of 1.5 MiB named by SHA-256, `*/current/` Raft's log, `ledger.id` the id unless it is the first, and `spare/` a lone coordinator's second copy. `expired/` keeps files during a backup.
- The background check rests ten minutes between rounds. That a job does not exist must come from two indexes. Coordinators compare hashes at each election and once a minute. One keeps a log that contradicts the leader's until a site has told it of a later leader, unless an operator has gone on without it.
- Sites note the ledger's progress in `mark_dir/ledger-progress` every 2 s and before each job, so a forgotten `request_id` cannot run twice there. Holders are in `mark_dir/holders` and `state_dir/store/holders`. A name leaves only on that site's word, or by `remove-site`.
- A lone coordinator whose process alone has restarted waits for no site. One of three in that case, and any at its first start after an upgrade or a restore, waits for every site or for 6 s after its own start. Newer disks count a retired ledger as empty.

**Workers**
- A shard has from a quarter to seven quarters of an even share. A batch of aggregates of like cost is one Spark job, with a task for each shard. A job that keeps vectors stays with the bounds under which it wrote them.
- Workers report four times a second. One gets no task after 3 s of silence, and stops reporting after 60 s of a hung disk. After three failed batches the gateway scans for a minute, or until a worker is ready. Rebuilding a table while the master is down can delay jobs by a minute.
- All but 128 MiB of a gateway's extra memory is heap. Local workers listen from 127.0.1.1 on. `python3 -m verification.tests.workers.restarts` times their return after a gateway is killed.
- At 504 million rows each of the gateway's disks holds 1.6 TB of random numbers, or 0.2 TB of a tape. Each of 16 workers scans 101 GB, and filling them moves 4.4 TB.

**The API**
- A repeat also fails if a site has published since, and was restarted before it had room to note the first run. An unknown name in `sites` is a `SCRIPT_ERROR`.
- In `seconds`, `links` leaves out the time to carry large replies, and perturbed runs count under `scanning` and `computing`.
