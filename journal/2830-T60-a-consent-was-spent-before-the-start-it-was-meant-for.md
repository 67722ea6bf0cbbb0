# T60: A consent was spent before the start that it was meant for

Component: ledger. Status: current.

**Found by** CI, where `LoneCoordinatorTest.aRowThatIsDamagedInBothDatabases…` failed. It then failed in 1 of 40 runs on overloaded cores.

**How it showed.** A lone coordinator serves although a row is damaged in both databases. The operator creates `accept-loss` and restarts it, as the manual says. The job still answered 503.

**Cause.** The fix of [G30](2826-G30-a-late-consent-stayed-on-the-leader.md) has a serving leader delete the file every 50 ms. The test stopped the coordinator within those 50 ms nearly always, so it looked unsteady. An operator would never have been that quick: the test was right, and the product wrong.

**Fix.** A lone coordinator keeps the file while it knows its database to be damaged. It knows from the first 503, or from its own check of all rows. The manual says to stop it first, which also covers the time before either.

**Cost.** A consent that is created during such damage, and then forgotten, counts for whatever the next start finds.

**Test.** The same one now holds the file for a second, and failed without the fix. It also asserts that the file is spent once the damage is gone.
