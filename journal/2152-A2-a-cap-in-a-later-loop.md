# A2: a later loop capped a result that had few digits

**Found by** the work of [1851](1851-a-loops-result-is-as-wide-as-its-drift.md), which left a test that was expected to fail.

**How it showed.** After conjugate gradient on a singular system, `for (j in 40:41) B = min(1e20 * w[j, ], cap)` returned the cap.

**Cause.** A loop's result got its measured range only where its user was in no loop.

**Fix.** It also gets it in a later loop, unless that loop reads it from a variable to which it assigns (`LoopPositions`). That is a warm start, whose drift is measured when the later loop ends.

**Tried.** Without that exception `LuckyAgreementTest` failed: a chaotic value that a second loop contracts to one point was refused.

**What remains.** A cap inside an outer loop, and a residual that is scaled up and capped. An inner loop has a result in each outer turn, and `LoopResults` pairs results by their distance, which would pair the wrong turns as the outer loop converges. That was not built.

**Cost.** A test in each load of a variable.

**Test.** `KeptIterateTest.soIsSuchACapInALaterLoop`. `soIsSuchACapInAnOuterLoop` is expected to fail. Their cap came from one book and their rows from another, so the first passed by luck without the fix. Both now come from one book. Of 16 books, 13 returned the cap from a later loop before, and none does now. In an outer loop 13 still do.
