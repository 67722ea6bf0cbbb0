# C20: an edge whose logarithm is zero was left to rounding

**Found by** an independent model-run test of the client.

**How it showed.** A weighted scorecard on `log(1 + c)`, where `c` is often 0, was refused as `NUMERICALLY_UNSTABLE`.

**Cause.** `curved` moves the image of each edge by a share of itself, so an image of 0 stayed on its rows.

**Fix.** A logarithm's image also moves by 1e-12.

**Cost.** Such a bin ends at 1e-12, and the library's version changes.

**Test.** None yet. The case that showed it now completes on a cluster.
