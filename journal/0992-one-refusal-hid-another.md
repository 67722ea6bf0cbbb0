# One site's refusal hid another's failed check of ranges (R7)

Component: accuracy. Status: current.

**How it showed.** By reading. An aggregate's refusal was that of the first site that refused it.

**Cause.** A check that a site does not admit, or finds too large, is passed over. So a later site's `ROUNDING_DECIDES` was lost, and the job went by its perturbed runs.

**Fix.** That refusal comes before any other (`Partials`).

**Test.** `PartialsTest`.

**Cost.** None.
