# LK30: going back beyond an erasure can give the erased row

Component: store. Status: current.

**Found by** the drawn histories, once they compared every two served ranges. After an erasure a lender publishes an export from before it again, less the erased row, or the partner has erased a person whom that export had.
If enough loans return with it, it is served, and differs from what was served then by that one row.

**Cause.** An erasure deletes the fingerprints of its dataset's earlier tables and ranges, so the site no longer knows that export.

**It stays open.** Filtering the fingerprints by key would not do: the export would then equal the filtered one, and pass as served before. The site must remember that the table had an erased row, and needs the erased keys for that, as K76 does.

**Test.** `LinkingTest.goingBackBeyondAnErasureDoesNotGiveTheErasedRow`, marked as expected to fail. The drawn histories compare ranges only back to the last erasure.
