# Certifying cells that no site holds

Component: joins. Status: current.

**Problem.** A cell of X'Z must rest on 50 rows, and its two largest terms must stay under 90% of its mass. The gate
judges a cell by its terms. Here nobody has them.

**Options.** Only the last was built.
- A secure comparison. It needs the mass |X|'|Z| under masks, which doubles the traffic, and then a second protocol.
- Exchange each column's peak and quantiles. A peak is one row's value, which rule 6 forbids.
- Bounds that hold in every order of the rows. **Chosen.** Sets of a and b rows share at least a + b - n. Summed over the
  magnitudes that each column reaches, that bounds the mass outside the two largest terms.

**A wrong guess.** By hand, the stand-in's rare categories seemed sure to fail against a heavy-tailed column: at worst they
meet its smallest values, and hold about 9 deviations of mass against two peaks of 12. But the rule asks only that the rest
be a ninth of the two peaks. That leaves a margin of about three, too little to round both sides to powers of two. So each
site keeps a fine histogram of its own columns, shows the other a coarse one, and a cell passes if either can vouch for it.
An indicator loses nothing by being coarse.

**Measured,** on 210,000 rows, where the smallest lender has 2,100, against a partner's 40 columns.

| The lenders' side | |
|---|---|
| 360 dense columns | certified |
| the last 46, with codes and the rare categories | certified |
| 15 one-hot columns under a weight | certified |
| a weight, or a cohort of half the rows, against the partner's 820 column products | certified |
| a cohort of a fifth of the rows against the same | refused at the smallest lender |

`StaircaseTest` draws 3,000 pairs of columns, and checks each that is certified in the worst orders.

**All or nothing.** A local table withholds single cells, since the job can then ask the sites in another way. A masked table
has no other way. So it is refused whole, before any row of that pair has moved, and not after two minutes of traffic.

**A miss.** A rare pair among the lenders' own columns leaves X'X with a hole, so a joined loop sends that one block to the
lenders in each iteration. The first version always asked for `t(X) %*% (X %*% F)`. For a centred covariance F is the
identity, the gate no longer saw plain columns, and a PCA ran that it refuses without partners. A test caught it. Plain
columns are now asked for as columns.

**Limits.** Two sparse columns on different sides are never certified. Rule 5 is checked for columns, not for their
product. An outline tells the peer the ratio of a column's peak to its bulk, within a factor of two. (Sparse columns and filters are since counted in secret: `0154`.)
