# P5: an unlisted limit of 32 datasets gave INTERNAL

Component: jobs. Status: current.

**How it showed.** An aggregate of 36 datasets was refused by the site as malformed.

**Cause.** Only the site's decoder knew its limits on datasets, parts, columns and filters.

**Fix.** The encoder checks the same limits, and gives `LIMIT_EXCEEDED` with the one that was passed. All are in `docs/limits.md`, with a new one on a round trip's operations,
which bounds what a site decodes before it can charge for it.

**Test.** `WorkLimitsTest`.

**Cost.** Nothing, but for the new limit of 262,144 operations.
