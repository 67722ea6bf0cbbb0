# Later builds give way to one that waits for memory

Component: joins. Status: current.

Found in a review ([0940](0940-two-sites-busy-by-turns.md)).

**How it showed.** A masked product that reads thousands of columns was turned away for as long as narrower ones kept taking the memory at one of its sites.

**Cause.** The coordinator counts a build's places by the columns of its result, and a site its memory by the columns that it reads. So more builds were let in than fitted,
and whichever asked next got what had been freed.

**Fix.** `BuildPrecedence`. Once a build has been turned away five times, no later build begins a try at the sites that did so, until it has ended or has not been turned away for 10 s.
Tries that are under way go on, and their memory is then left for it. A build gives way only to earlier ones, and holds no places meanwhile.

**Test.** `MaskedTriesTest.laterProductsDoNotTakeTheMemoryThatAWideOneWaitsFor`.

**Cost.** Narrow products that would have fitted wait behind a wide one, and for up to 10 s after it has been let in.

**Not the same.** A product beside busy loops is slow by design: `CpuThrottle` rests 15 times as long as it works. One that takes 37 s at idle sites may so take ten minutes.
