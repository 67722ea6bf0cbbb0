# E6: a product with a kept X'X hid its cancellation

Component: accuracy. Status: current.

**Found by** an independent model-run test of loops under the default plan.

**How it showed.** On columns that each lender had standardized, the sum of the scores came back 5e-7 off under an estimate of 4e-14. The two other plans refused it.

**Cause.** A pass tells the size of the terms that cancelled in a cell. `KeptProduct` told nothing, so a perturbed run moved the cell by a last place of its own tiny value.

**Fix.** It tells by the rule of a pass (`ReleaseGate.sizeToTell`). The size is the larger of two: what the product adds up from the table, which covers a pivot that is added back, and what the table's cells are likely to have added up. The second is made of the columns' norms, each first rounded to a power of two as `MomentSizes` does. So a caller who varies the factor learns no more of a column's squares than a table tells.

**Considered, and not built.** A pass whenever a cell has cancelled. With centred columns one cell cancels in every iteration, and the kept table would never be used.

**Cost.** A square root for each cell. An output that is only such a cell is now refused under this plan too.

**Test.** `CancelledCellsTest`, with stored and with computed columns.
