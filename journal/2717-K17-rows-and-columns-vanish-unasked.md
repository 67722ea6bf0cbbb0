# K17: a publication dropped rows and columns without its owner's word

Component: store. Status: current.

**Found by** a model-run review of the limitations that [1422](1422-rows-that-a-publication-drops.md) admitted.

**How it showed.** An export that was cut short by 9% was served. So was a keyless month in place of another as long, and a file that had lost a column or its values. The summary did not say how many rows were read or changed.

**Cause.** The threshold of a tenth was a guess at what owners mean. Without keys only the counts were compared.

**Fix.** Any dropped row, any column that is gone, and a column that loses its values need `--allow-dropped-rows`. `RowCounts` compares rows in the columns that both versions have: by key, or else as multisets of hashes, in buckets on disk.
Each dataset's line gives the rows read, dropped, added and changed.

**Test.** `DroppedRowsTest`.

**Cost.** An erasure needs the flag. So does a correction to a keyless dataset, since a changed row cannot be told there from a dropped one and a new one. A lender whose repaid loans leave each month will always pass it,
and then has only the summary to show a larger loss. A change of columns reads both tables once more.

**Turned down.** The counters that rule 7 uses for keyless rows need no disk, but new rows cancel dropped ones in them: among 100,000 new rows, a lone dropped one is missed one time in ten.
