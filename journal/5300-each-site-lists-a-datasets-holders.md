# Each site lists a dataset's holders

Component: ledger. Status: current.

**Problem (G4).** All coordinators' disks are put back while a lender is down. The ledger does not know that this lender has joined a dataset since, and a job completes without its rows.
[3603](3603-G4-why-no-small-rule-closes-it.md) showed that no rule at the coordinator tells this from a reboot. It also listed the only kind of fix, witnesses of a first publication, and rejected it because it seemed to need every site, or most.
That was the wrong guess. It needs only the dataset's other holders: every job on the dataset must hear them anyway, so a start waits for nobody.

**Design.**

- The leader tells each site who holds or proposes its datasets (`DatasetHolders`), in a beat or with a job, until a heartbeat says that the site has that on disk (`HolderLists`).
- A first publication is confirmed only once every holder has stored a list with the newcomer. Otherwise it fails after 30 s, names the holder, and publishes nothing.
- A site opens a job on all holders by naming those that it leaves out. The job waits for each to speak to this leader, or fails by name.
- A name leaves a list only if the leader has that site's own word in this term, or a removal. So an old ledger can add names, and strike none that it has forgotten.
- A dataset with no other holder has no witness. It is not begun while a site is unheard since the coordinators' start, whether by a publication or by a new site's first export.

| Option | Why not |
|---|---|
| Lists in the policy | Each new lender would take an edit at every holder |
| Let the publication through, and count it later | `publish` would exit 0 for rows that a job may then leave out. That is [G12](2012-G12-old-settings-or-an-unconfirmed-dataset-leave-out-a-lender.md) again. So the proposal stays, and only its condition grew |
| No list: confirm once each holder has synced the ledger's progress beyond the proposal | It closes G4 with less code, since the holder then refuses the whole ledger. But a restore with old settings gives up that check, and would still leave out a lender that joined after the backup. The list catches that, and the manual's warning about it is gone |
| Numbered entries with tombstones | The numbers go back with the ledger, and a removal after a restore would not outrank the site's entry |
| Wait for each holder's acknowledgement before a job opens | One more round trip after each change of leader. The list goes with the request instead |

**`request_id`.** A site now syncs the ledger's progress before its reply to a job's first request leaves. The write starts when the request arrives, and runs beside the boundary log's own sync. One sync covers all that came during the last.
A site that is still unheard is told no progress, so a job could have opened there with no witness. It now waits until the ledger has compared that site, which takes one commit.

| One site in the same process, loopback, a busy machine; rounds 3 to 5 of 5, alternating | No sync | A sync for each job |
|---|---|---|
| Median time to open a job, of 300 in turn | 2.15, 1.92, 2.03 ms | 2.68, 2.19, 2.55 ms |
| 200 opened at once | 145, 60, 72 ms | 84, 101, 117 ms |
| Syncs for those 200 | 0 | 2, 32, 28 |

That is about 0.5 ms a job, beside a round trip of 80 ms. The first two rounds, before the JIT had settled, were faster with the sync than without.

**Backups** exit 6 until every site has been heard. Three coordinators say so in their answer. A lone one has no port, and holds a file lock (`SitesHeardLock`). A marker file would come back with old disks,
and the receipt lies in a temporary folder that the backup's process may not share. The price is that a stopped lone coordinator needs `--as-it-is`.

**Cost.** A lender cannot first publish a dataset while another holder is down, when jobs on it fail anyway. A site that cannot write its `mark_dir` opens no job.

**What stays.** If the only running holder loses its `mark_dir` while the ledger is put back, no disk that is up remembers the absent lender. A job that reads no dataset has no witness, and can run twice.

**Tests.** `MembershipTest`, which has both runs of 3603, `LedgerWitnessTest` and `OldLedgerTest`. The marked test published while the other holder was down, which a running site now refuses. It is replaced by that refusal and the two runs.
