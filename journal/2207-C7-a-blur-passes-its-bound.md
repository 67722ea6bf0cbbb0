# C7: A validation's blur passed its stated bound

Component: library. Status: current.

**Found by:** an independent model-run test of the Python client and the library.

**How it showed.** Ten of 200 bands were off by more than the 11 rows that the manual allows.

**Cause.** Each class got noise of up to 10 rows at each edge. A band's count has two classes and two edges, so up to 40.

**Fix.** At each edge the rows and the events get independent noise of up to 5, so a band's count, its events, and each figure of the ROC table are off by at most 10. Under weights the bound is 11 times a class's mean weight.
A band's non-events are not shown, and as the difference of two figures may be off by twice that.

**Cost.** The events' noise at an edge has a deviation of 2.1, where it had 3. That tells no more to an analyst who knows the scores: she could work out the old noise in the rows, which was the sum of both classes', and that left 2.1 too.
The noise is now triangular, so its extreme values come up about once in fifty, and not almost never.

**Test.** `test_no_band_is_blurred_by_more_than_eleven_rows`, with and without weights.
