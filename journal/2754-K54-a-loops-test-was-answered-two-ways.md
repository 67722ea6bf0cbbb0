# K54: a run answered one test in two ways

Component: accuracy. Status: current.

**Found by** the work of [1851](1851-a-loops-result-is-as-wide-as-its-drift.md), as a refusal that came and went.

**How it showed.** After `while (rr > 1e-26)`, writing `rr <= 1e-26` was refused on 10 of 32 books.

**Cause.** The loop's end was a close call, so a further run was made to stop a turn sooner. That run then answered the second test by the true values, which no engine does.

**Fix.** In such a run, a test of the same two values that another test has just had is decided alike (`CentralRounding.overrules`). None of the 32 is refused.

**Cost.** None measured.

**Test.** `KeptIterateTest.aScriptMayRepeatTheTestThatEndedItsLoop`.

**The fuzzer's verdict** can still depend on the judge's processor. That is left on purpose: NumPy is a correct engine on each, and the one such difference [was a real bug](1473-seed-7277.md).
