# I12: R's row names shifted every column

Component: import. Status: current.

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** `amount` held the row numbers, when the last column was empty.

**Cause.** The extra cell was taken for a trailing separator. The two forms cannot always be told apart.

**Fix.** If the first cells could be row names, the import stops, and the new setting `row_names` decides. They could if they all differ, and leave a possible key. Asking also for whole numbers or quotes missed names like `1.1`, which R gives to repeated rows (`rowNamesMayHaveAnyForm`).

**Test.** `EachRowOnceTest.rowNamesAreNotTakenForTheFirstColumn`.

**Cost.** A keyless file with an identifier first, and a separator after each row but not after the header, needs the setting.

**Tried, or turned down.** Looking only for 1, 2, 3, … would miss a frame that was filtered or sorted.
