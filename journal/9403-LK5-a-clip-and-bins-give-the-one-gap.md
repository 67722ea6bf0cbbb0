# LK5: Means by bins, less a clipped fit, gave the only borrower with a gap

Component: disclosure. Status: current.

**Found by:** an independent model-run test of what an ordinary analyst can read.

**How it showed.** A count had one gap, one value in each bin but the lowest, and a fill below its highest value. `winsorize` clipped the lowest bin away. The fit and `means` by the count then differed by the gap alone.

**Cause.** A table puts a few gaps in the top bin, and a fit gives them the fill. The two can be subtracted wherever a feature is constant within each bin and tells the fill from the top.
[7400](7400-one-fill-and-nested-levels.md) had a remedy for two such features. The site joined the top two bins only if *every* bin held one value, and only the script barred clips.

**Fix.** Every feature is made of pieces between clips. So each piece that reaches above the fill must hold a bin of several values, and `FewGaps` sees to that at the site.

- The last piece ends in the top bin. If that is mostly one value, and not the fill, it joins its neighbour, and the edge between them is no clip.
- Any other piece ends at a clip. Above the fill, a clip is refused if the bin below it is mostly one value.

The script's own bar, which saw only the lenders' common bins, is gone. It now asks the sites for each candidate clip.

**Why the gaps do not share their fill's bin.** That would end both checks. But where two lenders with a few gaps have different fills, every bin between the fills becomes one, in all tables and quantiles, even those that no fit is ever subtracted from.
The bounds of quantiles and the comparison of two columns' bins also take the gaps to be on top. And the upgrade would move the gaps from one bin to another, so a table from before it and one from after would give them. It was reasoned about, and not built.

**Cost.** A column with a few gaps and a heap at its top loses its highest edge. Its clips and knots cost one more round trip.

**Tests.** `LibraryBinsTest`: `aFitDiffersFromTheSumsByBinInMoreThanTheGaps` with a tail, and `norAClipThatIsConstantInEachBinAboveTheFill`. The case `clip_and_bins_give_the_one_gap` passes.
