# Approving scripts on text and dates

Component: disclosure. Status: current.

Bug S4.

**How it showed.** `larkspur approve` gave `SCRIPT_ERROR` for `X[, "home"] == "rent"` and for comparisons with dates, which run under `"*"`.

**Cause.** It built its catalog from the columns' names alone, so every column was a number.

**Fix.** It takes each column's kind and levels from the schema in the same reply.

**Test.** `ApproveCommandTest`.

**Cost.** Nothing.
