# M4: at a site with approvals, the log said that masked releases were made under "any script"

Component: joins. Status: current.

**Found by** an independent model-run check of the promises.

**How it showed.** Six of the seven releases of a library fit with a partner's column were so marked, and the audit warned that they might hold rows.

**Cause.** `MaskedExchange.logged` wrote a constant, from a time when no policy with approvals allowed a masked product.

**Fix.** `Steps` hands it the lease's policy, as it does for any other answer. It costs nothing.

**Test.** `test_a_partners_column_joins_by_masked_exchange` in `test_procedures.py`.
