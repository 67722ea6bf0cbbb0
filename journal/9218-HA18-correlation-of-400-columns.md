# HA18: correlation of 400 columns was refused

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** `LimitExceeded`, "holds more than 256 MiB at the coordinator", for an answer of 1.3 MB.

**Cause.** `correlation.dml` completed each row in a call of its own, and gave every call two whole tables.

**Fix.** A call gets only its row, and none is made if no pair is open.

**Test.** `test_all_columns_are_correlated`, in `test_wide_books.py`.

**Cost.** None.
