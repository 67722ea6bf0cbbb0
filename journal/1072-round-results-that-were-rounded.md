# Round results that had been rounded (R7)

Component: accuracy. Status: current.

**How it showed.** `sum(matrix(0.1, nrow(X), 1)) == 12` was returned as true for 120 rows, and is false in NumPy. `sin(0.5235987755982989) == 0.5` was returned too, though a library may give the neighbour.

**Cause.** A filled column is summed by one multiplication, which is the same in every engine, while other engines add. And any library result of few bits was taken for exact.

**Fix.** Such a sum, and the product of two filled columns, is disturbed and has the range of a long sum, unless its term has so few bits that every order adds it exactly.
A function's result is exact only if it is whole or its argument is zero.

**Test.** `SeeminglyExactTest`.

**Cost.** A script that tests such a value for equality is refused.

## What remains

Two spellings of one sum can become one recipe before any run sees them: `rowSums(X * t(w))` and `X %*% w`, or `sum(X)` and `sum(rowSums(X))`. They then tie exactly, as they do in exact arithmetic,
while NumPy rounds them apart. A script that tests them for equality gets that tie. Telling them apart needs the spelling in each recipe's lineage, which has not been tried.
`twoSpellingsOfOneSumNeedNotTie` is expected to fail.

[1282](1282-two-spellings-of-one-sum.md) has since fixed that test's script, and says what is left.
