# The gate proves most cells without looking at their terms

Component: disclosure. Status: current.

**Problem.** Rules 3 to 5 ask of every cell how many terms are not zero, how large the two largest are, and whether
nearly all are equal. A gradient has 400 cells and two flops a term. The gate may cost a tenth.

**Options.**
- Exact evidence for every cell: by a count of vector instructions, at least one and a half times the job itself.
- Exact evidence until a cell is settled against a bound. With 3% defaults and heavy tails that takes thousands of
  rows, on every thread, in every iteration: about 13% on paper. Neither was built.
- **Bounds from what is computed anyway.** Chosen.

| The rule needs | The certificate uses |
|---|---|
| the sum of the terms' magnitudes, from below | the magnitudes of about 128 partial sums, which careful summation makes anyway |
| the two largest terms, from above | the column's range on the cohort, found once, times the two largest weights, which are counted exactly |
| 50 terms that are not zero | the counts of zeros on both sides; or 50 partial sums that are not zero |
| 50 terms that differ from the commonest | 50 disjoint pairs of unequal terms, usually in the first tile; or 50 zeros and 50 others |

A certificate never refuses. A cell that it cannot prove is counted exactly in another lap. A cell that is close is
watched, which means counted exactly during the attempt's next first lap, so a job seldom pays a second lap twice.

**Measured**, as shares of a site's profile.

| | Partial sums | Pairs | Exact counts |
|---|---|---|---|
| A real burst, the largest lender of 420,000 rows, before `d846d2e` | 3.8% | 2.5% | 1.5% |
| `ScanBenchmark`, 150,000 rows, after it | 2.5% | 0.5% | 1.0% |
| `ScanBenchmark`, 21,000 rows, at first | 4.9% | 1.4% | about 25% |

The last row was the surprise. On a few thousand rows the bound is too loose for log-normal columns, and every cell
within a factor of two of doubt was watched. The margin is now 1.25, and watched cells are gathered a column at a time.
A lender of that size still runs at 12 to 20 GFLOP a processor second, against 22 for a large one. It holds 1% of the
rows, so a tighter bound (exact magnitudes on the rows with the largest weights) was left unbuilt.

**How it is checked.** `GateAgreementTest` puts 1,000 questions about borderline columns to the gate and to a
brute-force gate. Seven clauses of the certificate were broken in turn. The test caught five, and
`HostileFragmentsTest` gained a case aimed at each of the other two.
