# C34: The text `NAT` changed a saved model's scores

Component: library. Status: current.

**Found by** an independent model-run test of the upgrade from `5d4a73b1`.

**How it showed.** That release took `NAT` for a missing cell, at the sites and in the client, so a model's bin of gaps was that group. After the upgrade the saved model gave the group 0.112 for 0.606.

**Cause.** I9's fix took the mark off the list for text, and saved models were not migrated.

**Fix.** The migration notes the mark in each text column of a model of format 1, and Python and SQL read it there.

**Not covered.** A new fit on a version that the earlier release stored. The changelog has the owner's step, and now the analyst's.

**Test.** `test_nat_stays_a_gap_in_a_model_of_the_first_format`.
