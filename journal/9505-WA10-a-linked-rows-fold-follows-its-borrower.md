# WA10: loans changed folds when others left

Component: joins. Status: current.

**Found by** an independent model-run test. A model that was fitted without a fold could later be validated on rows that it was fitted on.

**Cause.** For a borrower whom the partner lacks, a range hashed the row's position. A second linked dataset, which does know that person, borrowed those hashes.

**Fix.** A fold is always drawn from the borrower. In a private match the partner gets no stranger's name, so the lender now sends a pseudonym in its place: the borrower's hash, enciphered under a key that the lender keeps for that partner.

| For a stranger in a private match | Lasts when others leave | One person, one fold | The partner also learns |
|---|---|---|---|
| The position, as before | no | no | nothing |
| A pseudonym of the loan's key | yes | no | next to nothing |
| **A pseudonym of the person** | yes | at each lender | which unknown rows are one person's |

The last was chosen, since it alone keeps both promises: no stranger's hash reaches the partner, and a person's rows share a fold. `docs/linking.md` says what it tells.

**What remains.** In a private match, a stranger to the partner's first linked dataset has a fold at each lender, and changes it on becoming known. Nothing could tie those rows together without naming the person.
Rows that the partner lacks change their fold once, when their range is next linked. Until then a stored range keeps its positions.
So a range that is made again is not the table that a partner of the earlier format remembers, and going back to an export from before the upgrade is refused (ST20). An independent model-run test found that.

**Test.** `LinkTest.aPersonKeepsOneFoldWhenOtherLoansLeaveEvenIfThePartnerLacksThatPerson`, in both modes.
