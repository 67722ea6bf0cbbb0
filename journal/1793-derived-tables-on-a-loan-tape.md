# Derived tables on a loan tape

Component: scan. Status: superseded in part by [6101](6101-the-prepared-column-in-the-scan.md).

**Problem.** On the tape the gate withholds cells of X'X, so CG makes a pass in every turn, on columns that each job fills and caps for itself. One lender of 48,000 rows spent 179 processor seconds
on scanning in the first minute of 20 jobs, and no CG had ended.

| Where | Seconds | Change |
|---|---|---|
| Exact sums of a few doubtful columns, which computed all 350 again | 49 | They compute only their own (`DerivedColumns`) |
| Scores that cancel, of which one computed its whole tile again | 13 | It computes its row |
| Tables computed twice for a tile, since those two had taken their panels | 13 | Neither takes a panel |
| The first computing of each table | 52 | A fill of gaps is one instruction, and each operator has its own loop |

The first two changes brought their rows to 13 s and 2 s, and the CGs made a fifth more turns in that minute. An operator on 346 cells takes about 50 ns, where sums and products took 50 to 95.

**Tried, and taken out.** `2e5c6c5a` answers a product of computed columns from the site's kept X'X, as is done for stored ones. The gate judges such a product on a sample of rows, and rare flags make that sample large.
Its rows are decoded one cell at a time, so the samples took 84 s of a run of 45 s, which is more for each product than the pass. That cost does not grow with the rows, so it should win at a lender of some millions.
It would also need the approvals to be drafted again.

**Open.** CG on the tape is still a cliff. A cure must keep the sample's decoded rows between turns, or do without a round trip for each turn.
