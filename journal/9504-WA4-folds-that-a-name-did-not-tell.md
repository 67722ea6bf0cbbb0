# WA4: a kept product had other folds than its name said

Component: joins. Status: current.

**Found by** an independent model-run test. A ridge under a partner's folds was 1e-2 off, and stated 1e-12.

**Cause.** Folds are looked up by a table's keys. Two linked datasets have the same keys only while they follow the same lenders, and the second then took the first's hashes. So the folds of one lender's rows depended on which other lenders a job included.
A kept product is named by that lender's ranges alone, on purpose, so that another lender's month does not cost a new exchange.

**Fix.** The value was made to depend only on what its name has. Each range takes its hashes from the same lender's first range of the same loans, whoever else is in the job.
Adding the other lenders to the name would also have been right, and would have made each lender's publication cost every other's products.

**Test.** `LinkedFoldsTest`.
