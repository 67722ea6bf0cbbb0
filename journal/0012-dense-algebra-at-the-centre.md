# Dense algebra at the centre

Component: language. Status: current.

**Problem.** The burst has 40 eigendecompositions of up to 400 by 400, and tens of thousands of products of such a matrix with
a vector. The twins repeat them, on cores that the sites need.

**Measured.** A symmetric 400 by 400 eigendecomposition on one thread, seven runs in each of three JVMs.

| | First run | Later runs |
|---|---|---|
| EJML 0.46.1 | 160-185 ms | 94-107 ms |
| ojAlgo 55.0.1 | 198-214 ms | 37-107 ms, mostly near 60 |

EJML's option to find the vectors together with the values gave 108-113 ms.

**Decision.** ojAlgo for the decompositions. It has to be told not to print a greeting or start threads. Products
are one small Vector API kernel, since the twins also need each cell's root sum of squared terms, which no library gives.

Best times at 400 by 400, with a load average of 70 on 32 cores: times a vector 0.018 ms, its magnitudes 0.021 ms,
times a matrix 5.9 ms, `solve` 13 ms, `inv` 73 ms, `eigen` 77 ms, `svd` 146 ms.

**Singular, or only badly scaled?** The pivots of X'X say little when one column is in millions and another in
millionths. So rows and columns are first balanced by powers of two, which is exact. A pivot under n times the
machine's precision then means singular. Columns spread over 18 orders of magnitude solve to 1e-12.

**Signs.** Making the largest component positive is not stable: rounding picks between the two of (1, -1). We take
the first component that is at least 0.873 of the largest.
