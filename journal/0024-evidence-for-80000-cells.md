# Judging 80,000 cells for a fraction of summing them

Component: disclosure. Status: current.

**Problem.** Rules 3, 4 and 5 hold for each cell of a table of moments. Tallying every term of every cell (count, mass, two
largest, unequal pairs) takes 48 µs a row even in vectors, against 2 to 3.6 µs for the table itself (`GramBenchmark`).

**Options.**
- Tally everything: over ten times the table.
- Bounds alone, from each column's counts and maxima. They cannot show that a product is not constant on all but one row,
  and a cell that they leave in doubt still needs its terms. Considered, not built.
- Bounds first, then tally each cell only until no unseen row could make it fail. **Chosen.**

The first lap sums the table and notes each column's range, which bounds every term. The second lap tallies. A cell is
settled once it has 50 rows that differ from any constant, and a mass outside its two largest terms of over two ninths of
the bound. The first plan asked for 2.2 times the bound, and forgot that an unseen large term adds to the mass too. The
rider gets off when all cells are settled. Only a cell that fails, or nearly does, is followed to the last row.

**Measured.** One thread, 400 columns with five one-hot blocks, two of them with a category of 2.7%. "Heavy" makes a
quarter of the dense columns Student t with 3 degrees of freedom, and a quarter log-normal.

| Rows | Tails | Table | Audit | Rows audited | Columns withheld | Dense cells withheld |
|---|---|---|---|---|---|---|
| 2,000 | mild | 9 ms | 12 ms | all | 8 | 0 |
| 2,000 | heavy | 7 ms | 10 ms | all | 8 | 0 |
| 20,000 | mild | 76 ms | 20 ms | all | 4 | 0 |
| 20,000 | heavy | 61 ms | 33 ms | all | 4 | 0 |
| 200,000 | mild | 614 ms | 49 ms | 40% | 0 | 0 |
| 200,000 | heavy | 616 ms | 84 ms | 32% | 0 | 0 |

So the audit costs 8 to 14% of a large table, and more than a small one. Where a pair is truly rare it is a whole second pass.

**What is withheld.** A column that fails by itself, by its sum or by its square goes whole. A failed pair takes its
sparser column with it. A withheld column takes its block: the run of adjacent columns whose non-zero cells add up to one a
row. Otherwise the blank would be the margin less its neighbours. A failed pair of dense columns goes alone. For a shifted
view, whatever the table of the unshifted columns withholds is withheld too.

**A miss in the first version** (`5593991`). It judged only the raw terms. Two columns that are one in 98% of the rows get pivots of
one, so the cell that left counted the few rows in which both are zero. Cells with a pivot are now audited both ways. The
figures above were taken before that change, on data that has no pivots.

**Limits.**
- Rule 5 is counted by Boyer and Moore's pairing, which finds between half and all of the exceptions. A cell with 50 to 99
  of them may be withheld though lawful. The job then asks for it in a plain fragment, which counts exactly.
- A block whose columns are not adjacent is not recognised, nor is any other linear relation between columns. Such a cell
  can be had by subtracting lawful aggregates, as `0004` concedes.
