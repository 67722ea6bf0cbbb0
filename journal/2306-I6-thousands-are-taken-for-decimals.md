# I6: `12.500` was read as 12.5

Component: import. Status: current.

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** A mean of 47.22 for 47,220, in Parquet text, and among semicolons beside grades such as `2.1`. Dates took their order from other columns in the same way.

**Cause.** Any column proved the mark for all, and a file without any separator counted as one with commas.

**Fix.** `FormatSurvey` gives each column only what its own cells prove, and a draft writes no setting while a column is in doubt. `1.234` needs no proof only where commas really separate cells.
If such a file shows a decimal comma, the site keeps it, since a later month of whole amounts would otherwise be misread. Any other later doubt is refused, so nothing else needs keeping.

**Test.** `SettingsTest.aColumnInDoubtNeedsASetting`, `TableImporterTest.aDecimalCommaAmongCommasHoldsForAVersionWithoutDecimals`, and `RoundTripTest` ([2350](2350-round-trips-of-drawn-tables.md)). None of its tables has a neighbouring column with decimals, so it does not show the cost below.

**Cost.** A column of whole amounts such as `12,500`, or of firsts of the month, needs a setting even if its neighbour shows the convention. A file that is not plain CSV is read once more to its end, if some column shows nothing.
