# I41: Twins hid a cumulative export

Component: import. Status: superseded by [5101](5101-I40-I7-an-append-needs-a-stored-key.md).

**Found by** an independent model-run attempt to break the fix of I40.

**How it showed.** A book of 450,000 loans without keys was appended to itself, with 10,000 new ones, and 910,000 rows were served. At 300,000 loans it was refused.

**Cause.** An overlap had to be four times what chance explains. Once a fifth of the rows have a twin, that is more than all of them.

**Fix.** Among independent borrowers, a row has exactly one equal in another part with a chance of at most 1/e, whatever the values. So an overlap of 60% of the single rows, and at least 100, counts whatever the twins. Parts of a folder follow the same rule.

**Left.** In such a book an overlap between a quarter and 60% is still taken for chance, which the README lists under I40.

**Test.** `AppendTest.soIsOneOfABookInWhichManyRowsHaveATwin`, seen to fail first.
