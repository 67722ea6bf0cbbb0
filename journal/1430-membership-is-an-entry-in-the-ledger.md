# N2: membership is an entry in the ledger

Component: ledger. Status: current.

**How it showed.** While one coordinator was down, a site was removed everywhere, and then listed again at the other two. Another setting was edited in the third's file.
When that one came to lead, a job counted 300 of 600 rows.

**Cause.** [1335](1335-a-site-that-had-joined-dropped-out-under-another-leader.md) ordered the changes of three files by their dates, and
[1356](1356-four-leads-in-the-newest-fixes.md) took a removal's date from the file's last edit. Any edit made an old removal the newest change. That was the third fault of one idea:
a leader decided alone, from its own file, that a site's rows were not needed.

**Options.** None was timed, since none is on a job's path.

| Rule for a removal | Why not |
|---|---|
| A command, or a setting `removed_sites` | The only rule that no old file can meet, even on a lone coordinator. But the documented edit would then leave jobs waiting for ever |
| All three files lack the name | No site can be removed while a coordinator is down for good, and the set of coordinators cannot be changed |
| A majority of the files lack it | A site that one leader has just admitted is dropped by the two that do not list it yet |
| A majority had listed it, and now lack it | A site that only one ever listed can never leave |
| **No coordinator that answers lists it, and either all answer, or a majority that had listed it** | Chosen |

**Design.** A site's entry names the coordinators that have listed it since it last joined. An empty entry is its removal (`SiteMembership`). Twice a second the leader asks its peers what they
list *now*. Only who once listed a site is stored, and never who lacks it, so no opinion outlives its file. A new leader commits its own list before it serves, and asks no peer first, since a
silent one takes 5 s to fail. After a removal the leader ends its term and begins the next at once, so the hub's members still change only between terms.
The history in `mark_dir/sites.json`, the dates and the clocks are gone.

**Two holes in the first draft,** both found on paper.

- The names must be forgotten at a removal. Otherwise a site that is listed again at one coordinator is dropped at once by the two that had listed it before.
- A site that was listed and never connected must leave in the same way, or its entry would carry old names into a later membership.

**Older ledgers** need no migration. A site that has announced and has no entry is a member that nobody has listed, so it leaves as soon as all coordinators answer without it.
The removals that format 3 stored are ignored on purpose, since the faulty dates chose them. So jobs on a long-removed site's datasets wait until the last coordinator is upgraded.
[1433](1433-a-removal-made-before-the-upgrade.md) shortens that wait.

**What it cannot do.** A file that is put back is the same bytes as a file that is edited. Old files at every coordinator that runs, and so a lone coordinator's one file, remove a site.
Counting only edits that a running coordinator sees would break the removal at a stopped one, which works today.
An old file that still lists a removed site brings it back if that coordinator leads. Refusing that would run jobs without a site that the leader lists, which is the worse mistake.

**Tests.** Four in `MembershipTest`, and `verification/tests/core/test_membership.py` with one coordinator down.
`aSiteThatIsRemovedStaysSoWhoeverLeadsMeanwhile` is gone: it required that one leader's list could drop a site which the leader before it had used.

**Cost.** One new call between coordinators, and keys `federation/membership/`. A removal makes running jobs resume once.
