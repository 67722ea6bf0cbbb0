# ST16: check passed a fit that was denied

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** "No site objects", for two sparse amounts that share one row, and for a join to which no site had opted in.

**Cause.** `check` asked about each column alone.

**Fix.** If all parts pass, it begins a default fit, of one step. A denial is then an obstacle. Copying the sites' rules for pairs and joins into the client would have made a second set to keep in step.
A fit now leaves out one of two such amounts, so the check rightly passes those.
A check without a label still asks only about the parts.

**Test.** `test_check.py`.

**Cost.** Two more jobs for a check that passes.
