# RO7: cutoffs dated a segment later than its rows

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** A joined model's line rested on 3,000 loans, and its date stood for 9,000.

**Cause.** `as_of_each` came from a count of the segment, and not from the job that gave the line.

**Fix.** It comes from that job. Jobs that only tell a call what to ask, such as the search for the last month, go through `Snapshot.aside` and date nothing.

**Test.** `test_cutoffs_date_each_segment`, in `test_dated_segments.py`, has no join. The rule of [9201](9201-RO2-compare-on-two-versions.md) keeps a segment's count and its figures to one version.

**Cost.** None.
