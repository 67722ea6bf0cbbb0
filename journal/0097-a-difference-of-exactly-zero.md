# A difference of exactly zero

Component: accuracy. Status: current.

**Problem.** `mean(v ^ 2) - mean(v) ^ 2` at an offset of 9e9 is 0 or a multiple of 16,384, where it should be 1. When the
script and its twins all got 0, it was returned (`0050`). And two sums that round to the same double got the same noise,
since noise is a hash of the value, so their difference was 0 in every twin. `CancellationTest` failed on both.

But `s - s`, `A - t(A)` and `sqrt(s - min(s))` are exactly zero in any engine, and must not be refused.

**Options.** Only the last was built.
- *Track where each value came from.* A cell's origin would have to follow it through every transpose, index and maximum.
- *Always add loud twins.* Their noise exceeds what the sampled twin allows, so a loop that scans would cost three times more.
- *Loud twins whenever a zero appears.* A converged Newton step has zeros in `beta - old`, and would pay for each.
- *Doubt every zero, and ask loud twins only if that matters.* **Chosen.**

**Design.** In a twin, a difference of values that are not whole is never zero. It is a third of their last place
(`ZeroDoubt`). If the result stands even so, nobody needs to know whether the zero was true, and nothing was spent.

If it does not stand, the script starts again. Its twins now leave zeros alone, and two more have noise 256 times as large,
which also differs from one aggregate to another. A value less itself is still zero there. Two computations that met by
chance no longer do. Their drift is divided by 256. `0050` rejected loud noise as the only check; as a further one it can
only refuse more.

**Noise no longer vanishes.** It was between -2 and 2 units in the last place, so it often rounded to nothing, and the
variance of a constant column was returned. It is now 1 to 2 units, and the two twins of a short plan go opposite ways.

**Measured.** 120 such variances are all refused, with two twins and with one. Eight true zeros are returned.

**Wrong guesses.**
- *That a doubted zero could be a whole last place.* The script's own difference was sometimes just that, and the twin agreed.
- *That more noise is never less.* A sum is disturbed in its table, and again when it is read. The two errors cancelled in
  both twins at once. The direction now ignores the value's last ten bits.

**Left.** A loop with no limit on its iterations, which waits for a change of exactly zero in a value from the sites, may never
end in a twin. It is then refused, and slowly: 18 s in the one case tried.
