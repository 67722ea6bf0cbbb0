# G40: Two restores gave one attempt number after the clock had wrapped

Component: ledger. Status: current.

**Found by:** an independent model-run reading of [G17's fix](2017-G17-a-restored-job-reuses-its-stamps.md). It was shown on the arithmetic alone, and not on a cluster.

**The suspicion** was that a restore after the wrap gets lower numbers than an earlier restore did. It does, and that is harmless: only the ledger orders attempts, and its own always rise.

**What was wrong.** A job stays unfinished through one restore, and is in the next backup with a high series. After the wrap the clock's series is below that, so the job took the next series up, whatever the time.
Two restores of that backup then used the same stamps.

**Fix.** In that case the second chooses among the lower half of the series that an int has left, at first over 700,000. That cannot overflow until one job has been through twenty such restores.

**Test.** `AttemptSeriesTest.twoRestoresAfterTheClockHasWrappedBeginDifferentSeries`.
