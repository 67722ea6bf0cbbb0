# Cells that cancel within a site, in any table

Component: accuracy. Status: current.

**Problem.** `0099` left this from reading. Each lender stores residuals `U` of its own weighted fit, so `t(X * w) %*% U` is all
rounding. Asked for by itself, it was refused. Cut out of `t(V * w) %*% V` with `V = cbind(X, U)`, it came from a table, and was
returned 73% off. So it was with weights of both signs (56%), and with two different sides (89%).

**Options.** Only the last was built.
- *Read the size off the table.* A table of two sides has no diagonal, and a residual's whole column cancels, margin and all.
- *Withhold such cells, so that the rows are scanned.* One cell in 80,000 cancels that far by chance, and so would nearly every wide table.
- *A size for each cell,* as other answers have. That would double a wide table's bytes.
- *A size for each column that has such a cell.* **Chosen.**

**Design.** The pass already sums each column's weighted squares. Where a released cell is under 2^-16 of the size that they make
likely, the table carries a power of two for each of its two columns (`MomentSizes`). The twins' noise in that cell is in
proportion to the product. An unweighted X'X carries nothing, since its diagonal tells.

**What leaves.** The exponent of a column's spread, which is not among the cells of a table of two sides (`0134` finds it judged all the same). A pivot depends on
the same spread, and more finely. The numbers are counted in the table's line of the boundary log.

**Measured.** The three scripts are refused under three plans.

**Left.** From reading: under weights of both signs a column's squares can themselves cancel, and the size is then too small. A
masked product across sites tells no sizes.

**Since.** `0151` has scripts for both, and the repair.
