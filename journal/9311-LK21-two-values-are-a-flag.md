# LK21: A number with two or three values made no classes

Component: disclosure. Status: current.

**Found by:** an independent model-run test of the rule of cells, before its release.

**How it showed.** A ridge of `income * term` on `people`, with terms of 36 or 60 and 1 or 2 people, gave the one joint long loan's income. Ridges of `fees` on `months` and its square gave the one fee of three terms' shortest.

**Cause.** The rule and the listing of products knew only flags of 0 and 1.

**Fix.** A product with a column of two common values [must be listed](9301-a-product-with-a-flag-must-be-listed.md). In a procedure, each common value of a number with at most four is a class, against amounts that select rows. It is not held against a label's counts or a dense amount, which would leave out many short counts.

**Test.** "a column of three values, and its square" and `income * people` in [`test_cells.py`](../verification/tests/privacy/test_cells.py). The first case passes.

**Cost.** The site reads such a column once for a version, on one thread. A number with five or more values is still open to a mix of its curves and bins (LK24), and has a marked test.
