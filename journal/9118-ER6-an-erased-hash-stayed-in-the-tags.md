# ER6: an erased person's hash stayed in the tags

Component: joins. Status: current.

**Found by** an independent model-run test. After `--erase`, `latest.tags` had the unkeyed hash until the next private match, which might never come.

**Cause.** Each kind of derived file had its own cleaner, or none.

**Fix.** All lie in `DerivedFiles`, in a folder for each count of erasures, and the others are deleted. The tags of the people who remain are copied over first, so the next match makes none again.

**Test.** `LinkTest.aLendersErasureTakesThePersonOutOfItsTagsAndKeepsTheOthers` and `aPartnersErasureReachesItsTagsAndARangeThatWaitsForAMatch`.

**Cost.** One sort of the borrowers for each file of tags. An erasure at a partner also drops the lists that other lenders had half sent.
