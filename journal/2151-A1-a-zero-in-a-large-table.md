# A1: a zero in a table of over 4,096 cells was taken for exact

Component: accuracy. Status: current.

**Found by** the work of [1850](1850-a-zero-whose-terms-cancelled.md), which left a test that was expected to fail.

**How it showed.** The sign of a cell whose fractions cancel exactly at each site was answered.

**Cause.** Of a large table the sites confirm only that its columns have few bits. The zero of two amounts that share no row would fail that, and put all the table's counts in doubt. So the sizes of what had cancelled were dropped.

**Fix.** They are kept, now that [cells are confirmed apart](2150-A3-whole-cells-are-confirmed-together.md). If the table is refused, its zeros are parted from its other whole cells. A part that fits a block of 4,096 cells is checked as that block's product, cell by cell, which tells a true zero.

**Cost.** A test for equality of true zeros can be refused, if they belong to columns of fractions and are spread over more blocks than 16 rounds reach.

**Test.** `CancelledSumsTest.norIsAZeroOfFractionsInALargeTable`, and `columnsThatShareNoRowHaveAnExactZeroInALargeTable`. The sites of that test now tell the sizes in a product, as the gate does.
