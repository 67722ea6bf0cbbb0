# WA15: a site with workers dropped the columns that have gaps

Component: workers. Status: current.

**Found by** an independent model-run test, with twin sites. A default logit on 20 columns gave 0 for a slope of -1.056 at the site with workers, with no warning.

**Cause.** A prepared table marks a gap with one particular NaN, which its recipe holds as a constant. `CurveSummary.Plan` sent that recipe to the workers. Kryo writes all NaNs alike, but it also copied the matrix's cached name.
So the worker compiled a formula that marked nothing, and kept it under the name of the right one. Every later pass of that shape, of any analyst, then left its gaps unfilled.

**Fix.** Three rules, of which the first alone ends this bug, and the others its kind.

1. The marked recipe never travels. The plan names the prepared columns and a run of their layout, and the worker makes the layout, as it already did for every other pass. The mark now lives only between two kernels of one process.
2. A matrix's name is not copied. A worker works out each name from the values that it has.
3. The codec writes a double's own bits, so that both ends still reach the same name for a script's own NaN, which `0 / 0` gives with the sign set.

**Not chosen.** An operator for the mark would have needed a case in every switch over operators, for a value that no script can ask for. A mask beside the panel would cost the hottest kernels a second load.

**Tests.** `SiteTotalTest.gapsOfManyFilledColumnsAreFilledAtTheWorkersToo` and `ObjectCodecTest`. On a cluster the slope is now -1.055576, as on the pooled rows.
