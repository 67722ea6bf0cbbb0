# RO6: monitor passed an old default rate for current

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** A month had a default rate of 1.5% for 2.1%, and an empty `reason`.

**Cause.** `_note_older` compared dates, and a site's first version often has none.

**Fix.** [9200](9200-a-site-says-that-it-has-newer-rows.md), which deletes `_note_older`. Each figure is judged by the job that gave it.

The search for the last month had a like fault, which [8900](8900-a-check-of-segments-and-bands.md) suspected: it took no rows on an old version for no rows. A version serves every cut beyond its own rows, so a cut now counts as beyond only if the versions of the very last cut answer it.
A period before that with no served rows gets a line of NaN, unless `where` excludes it.

**Test.** `test_a_period_has_the_newest_rows_figures_or_none`, in `test_dated_segments.py`. That file, `test_rolling_segments.py` and `test_rolling_review.py` asserted the old figures, and now assert the newest or NaN.

**Cost.** See 9200.
