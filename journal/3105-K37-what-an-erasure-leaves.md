# K37: a cancelled job ran on an old version, and an erasure leaves a key

Component: disclosure. Status: current.

**Found by** the model-run trials in [1836](1836-ways-to-lose-rows-among-segments.md) and [1841](1841-how-much-subtraction-gives.md).

**A cancelled job.** It had pinned a version, so after a publication its repeat completed on the old rows. An analyst could so keep many questions open at no cost.
`RepeatRoute` now refuses that once a site has published (`ApiTest.aCancelledJobIsRepeatedOnlyOnTheCurrentVersions`). A job that failed otherwise can still be repeated, as after an outage.

**The erased borrower's key.** We erased one row on a cluster, and searched every file of the site for its key, as text and in both byte orders.

| After the manual's | Files with the key |
|---|---|
| step 2 | the first export, and one file of fingerprints on each disk |
| step 3 | the first export, which step 4 deletes |

So the steps are complete, and step 3 is needed. It stays the owner's choice. Rule 7 needs the old keys and hashes to refuse a later version that is one row from an earlier one.
`--allow-dropped-rows` is also given for repaid loans, so forgetting at each such publication would switch that rule off for most books.
Taking only the one row out of the old files was not tried. The site is not told which dropped row is the erased one.
