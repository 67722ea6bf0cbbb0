# HA30: A repair spun a coordinator's core

Component: library. Status: current.

**Found by:** an independent model-run test of the [repairs](9410-repairs-for-thin-cells.md), before they were released.

**How it showed.** A default logit on 8,000 rows took over 40 s of the coordinator's CPU with no round trip. A column had thin gaps at two lenders whose certified fills differed.

**Cause.** The repair gave the gaps one lender's fill, and gave up once `abs(fill - value) > 0` was false. A thread dump showed a perturbed run. There the two equal fills presumably differed, so the loop went on with answers that it already had.

**Fix.** No loop of the repair now ends by a comparison of rounded numbers. Only a mean is replaced, which a whole number in the encoding marks, and a moved edge is told by a flag. The same fit now takes 11 s in all, and leaves the column out.

**Cost.** A column whose default fill is its median, because its mean is withheld, is left out and not refilled.

**Test.** `test_repairs.py`: `test_nor_where_each_lender_needs_its_own`.
