# A column of another dataset must have the same keys

Component: library. Status: current.

Bug W3.

**Showed.** `describe("loans", ["bureau.score"])` gave a mean of 975 for 650 where the bureau also knew people without a loan.

**Cause.** The client divided one dataset's sum by the other's row count. The two never met in the script, so the engine had nothing to refuse.

**Fix.** Every name is resolved in one place, which now raises `KeyMismatch` unless the catalog says that the two datasets have the same keys.

**Test.** `test_a_dataset_with_other_keys_is_refused_by_every_tool`, in `test_rough_data.py`.

**Cost.** Nothing.
