# C20: an edge whose logarithm is zero was left to rounding

Component: library. Status: current.

**Found by** an independent model-run test of the client.

**How it showed.** A weighted scorecard on `log(1 + c)`, where `c` is often 0, was refused as `NUMERICALLY_UNSTABLE`.

**Cause.** `curved` moves the image of each edge by a share of itself, so an image of 0 stayed on its rows.

**What failed.** Moving every logarithm's image by a further 1e-12 mended that case. But a fit on `log(rate)` in `test_guards_refuse.py` was then refused, with a drift of 4 in `model_pairs`, so the fix was taken out.
Why was not traced. The bug is open.

**Test.** `test_needless_refusals.py`, marked as expected to fail.
