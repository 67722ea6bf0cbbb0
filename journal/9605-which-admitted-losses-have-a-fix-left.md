# Which admitted losses and wrong answers have a fix left

Component: testing. Status: current.

**Problem.** The manual admits ten ways to lose data or to answer wrongly, mostly "by design". That is a reason to stop only where no fix is possible.
Each earlier entry was read again, to see whether it shows that, or only weighs a cost. Nothing was built, but for WA19. A row with an id is now a known issue.

| | What can happen | What the earlier entry shows | Verdict |
|---|---|---|---|
| 1 | A leader that is restored with its memory answers wrongly until a site connects | [2004](2004-G4-a-restored-machine-outvotes-results.md): it cannot be told from a pause | No fix, unless each answer waits for a site, and so none is given while all are down |
| | It is never noticed, if it has made up the lost writes by then | [8502](8502-a-snapshot-with-memory.md) only states it | **AD1.** Progress is a count. With a hash of the writes, the leader could look the site's up in its own history |
| 2 | Coordinators whose disks were all put back accept jobs while the witnesses are down, and a job without a dataset can run twice | [3603](3603-G4-why-no-small-rule-closes-it.md) has two runs with the same bytes, of which one must go on. [5300](5300-each-site-lists-a-datasets-holders.md) built the one kind of fix that it left | No fix, while jobs must run during another site's outage |
| | One of the two ledgers' jobs must then be given up | None shows that. [1111](1111-ledgers-that-differ-share-their-results.md) once carried ended jobs from one ledger to another | **AD2.** Import the other ledger's ended jobs. It has no test, since there is no command to call |
| 3 | A site serves a publication that no coordinator has recorded | [2002](2002-G2-an-old-mark-disk-drops-publications.md): it is lost only if all the site's disks go back, and then no witness is left | No fix once it is served. Refusing to serve it was rejected, so that an owner can correct data during an outage. The command says that it is unrecorded |
| | A publication is set aside, or dropped for a newer disk | `MissedPublicationTest.noListIsLostWhenANewerDiskComesBack` brings the one that was set aside back. Those that are dropped had exited with status 1 | Nothing confirmed is lost. Two lists of versions have no order, so the owner must choose |
| 4 | A lone coordinator loses its results with one disk | [2705](2705-K5-a-lone-coordinator-has-one-disk.md) shows that nothing helps afterwards. It rejected a second disk only for its size | **AD4.** Keep the spare and the log's tail on the disk of `mark_dir` too |
| | `go-on-without-NAME` loses jobs if a running coordinator came from a snapshot | [1861](1861-what-cannot-be-told-apart.md) and 2004: to those that are up, it is a power cut after which one stayed down | No fix, since the only copy is on the machine that is given up |
| 5 | An archive's oldest files are lost with no alarm | [2725](2725-K25-an-archive-loses-a-segment-unnoticed.md) says that they look like files that were deleted on purpose. That holds only because a deletion is not recorded | **AD5.** Delete old years by a command or a stated retention, and report any other |
| | Lines of the last seconds have no anchor | 2725: the message that carries an anchor has a line of its own | No fix for the last line. A window remains unless each reply waits for the ledger |
| | A dealer whose log was rolled back goes on | [7501](7501-weights-and-a-hessian-by-one-multiplication.md) keeps the anchor, so every audit fails | The lines are gone either way, and their loss shows. It could stop as a site does, which would save none |
| 6 | After a restore with old settings, a job leaves out a lender whom no running node remembers | 3603, and [6800](6800-a-forgotten-holder-outlasts-its-last-witness.md): neither the ledger nor the job's sites have a record of it | No fix. To wait for a site that the analyst has left out would fail every job that works around an outage |
| 9 | A trial without a number of rows takes headings and subtotals for loans | [5100](5100-L16-I4-the-owner-states-the-rows.md) shows no such thing: the searches that it deleted caught 69 of 200 headings | **AD9.** Ask a trial for the number too, or refuse a line that has nothing but a name |
| 10 | A number of rows from `wc -l`, or an extra line beside a lost one, lets a subtotal in | [3101](3101-I4-I7-K2-K16-what-no-file-shows.md): the same bytes are another owner's right file. With the same number, all that the site is given is the same | No fix. A total of the amounts would catch lines that cancel, but could be taken from the file too |
| 11 | Serial dates with one placeholder are numbers | 5201 only states it | Fixed as [WA19](9603-WA19-serial-dates-with-a-placeholder.md) |
| | So they are in a trial, with two placeholders, or where the column was served before | 3101: 45322 is also an income, so only the owner can say | **AD11.** Ask in a trial too, and wherever most cells read as dates |
| 12 | A stored `$` stays USD at a Canadian site | [5220](5220-a-second-look-at-totals-and-currencies.md) only states it. The store cannot tell `$` from `USD`, but need not guess | **AD12.** Where the site's own sign is `$`, pool no such column until it is published again |
| | A site that loses both disks and its logs, and changes currency, relabels its amounts | [6100](6100-stored-amounts-keep-their-first-currency.md): it is then a new site with an export | No fix at the site. The ledger may still know its last version, which was not tried here |

The marked tests are in `JobTableTest` (AD1), `LoneCoordinatorTest` (AD4), `LogArchiverTest` (AD5), `ControlTotalTest` (AD9), `PossibleDatesTest` (AD11) and `UnitsRuleTest` (AD12).
