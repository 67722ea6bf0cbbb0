# Drawn histories of two lenders and a partner

Component: testing. Status: current.

**The problem.** The bugs of erasures and versions each needed three or four ordinary steps in one order, and no test drew such orders.

**The test.** `DrawnConsortium` has the real stores of two lenders and a partner, at a threshold of 3. A seed draws 14 steps: months, going back, erasures of a loan, a card or a person, new scores, withdrawals, restarts, old mark disks, and whether the sites get to link.
An oracle keeps every export. After each step it checks the answers and their dates, that none is withdrawn, the disks for traces, the served totals for a leak, the report, a twin without faults, and the repeats.

A site's tests cannot see the coordinator, so `RowBasisTest` draws the jobs that pin and finish between erasures, on the simulated network. No history draws a change of policy or an old state disk: `ErasureTest` has the disk.

**With one fix taken out.** The first six ran on the test's first form.

| Taken out | First seed that fails |
|---|---|
| The count in the name | 0 |
| The erasure's scope | 2 |
| Deleting derived files | 0 |
| The partner's comparison of counts | 0 |
| A range for each version in service | 1 |
| Keeping whole lists for repeats | 0 |
| The record of what answers beside a table | None of 24. With a step that takes back a wrong export, 0 |

The coordinator's check was not taken out.

**What it found.** About 140 histories ran in all, and not the 10,000 that were planned: one takes several seconds, and the machine was shared.

- After an erasure, a partner's old mark disk kept the erased fingerprints. It lacked a remembered table's list, and all fingerprints stay while one is lost. The lists are now mended from the other disk first. Seed 3 showed it.
- In four of 48 histories two served ranges differed by one or two people. They pass since a closed table comes back closed, and since ranges are compared only back to the last erasure, which leaves [LK30](9136-LK30-going-back-beyond-an-erasure.md) open. They were not told apart.
- One failure was the oracle's. It took an export from before an erasure for going back, which the site cannot know.

**What it missed.** Its first form compared no two ranges, so it passed with LK17 and LK18, which an independent model-run test found.
