# Counting changed rows, and speaking of keys

Component: disclosure. Status: current.

**Problem.** Rule 7 of `0004`: a version differs from the one before in no rows or at least 50. Otherwise the
same sum, taken before and after, gives those rows away.

**Decision.** Each import writes a key and a 64-bit hash for each row, off the state disk. Two such lists are
merged to count the rows changed, added and removed, for each dataset on its own. Comparing the tables
themselves was the first plan. It fails when the disk is lost and the source file edited, since the old table is
then gone. With the lists that case is refused too.

**Not for each column.** A version that changes 1,000 incomes and one label gives that label away, and passes.
A rule for each column would stop it. But it would also refuse an honest month in which a small lender saw 12
new defaults, and the owner could then publish nothing. The rule as written counts rows, so rows are counted.

**What else passes.** Only the version just before is compared, so A, then B, then A with one row changed is
accepted. A dataset published under a new name is compared with nothing. So is, in effect, one whose columns
were added to or reordered, since all its rows differ. The rule guards an owner against the common slip, a
correction to a few borrowers. It does not guard against the owner.

`0060` later closed the first of these, and rounded the mean key.

**Keys.** A site announces the mean of a dataset's keys, summed exactly, and the sum modulo 2^128 of each key's
AES encryption under a secret that the sites share. Sums add across lenders, so the coordinator can compare them
with a partner's, and cannot test a guess. Both are aggregates: a dataset below the threshold announces neither,
only its row count. The mean is exact, so two versions whose keys differ by one, and which differ in 49 other
rows, give that key away to the coordinator. And it is a double: keys beyond 2^53 in ranges narrower than its
precision may put two lenders in the wrong order.

**Since.** A dataset below the threshold no longer announces even its row count (`0101`).
