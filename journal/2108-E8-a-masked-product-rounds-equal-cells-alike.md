# E8: A masked product rounded equal cells alike

Component: joins. Status: current.

**Found by:** an independent model-run test of joins and the accuracy check.

**How it showed.** A partner's rate had three standard values, or the code 99, in 400,000 rows. Its variance in a lender's cohort was 2.9e-9 from exact, under an estimate of 3.5e-10. NumPy was within 7e-15 in 22 orders.

**Cause.** Each cell went into fixed point by `Math.rint`. The estimate takes those errors for independent, so that they grow with the root of the rows. Equal cells get equal errors, which grow with the rows.

**Fix.** A cell is rounded up as often as its fraction says, by a number that is drawn for its row from a fixed seed. The errors are then what the estimate assumes.
Whole cells stay exact, equal columns stay equal, and a repeat gives the same bits. Widening the estimate instead would have refused what can be answered.

**Cost.** One draw for each row, beside the cipher for each cell. Masked results differ from earlier releases' in their last bits.

**Test.** `MaskedOperandTest`.
