# HA21: a joined job failed on a lost version, where others start again

Component: joins. Status: current.

**Found by** an independent model-run test, 58 times in three records with erasures. A new job failed with `VERSION_UNAVAILABLE`, which is meant for repeats.

**Cause.** A plain step turns a site's `VERSION_GONE` into a new attempt. A masked product or a joined sum handed it on as an ordinary refusal.

**Fix.** `JoinedSites` does the same for every answer that it takes from them.

**Test.** `MaskedTriesTest.aProductThatMeetsALostVersionLetsItsJobStartAgain`.
