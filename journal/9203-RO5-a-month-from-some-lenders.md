# RO5: monitor described a month from only some lenders

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** One of two lenders' whole book waited. January had half its loans and an index of 0.001 for 0.19, with no reason.

**Cause.** Nothing told the client of a publication that waits.

**Fix.** [9200](9200-a-site-says-that-it-has-newer-rows.md). The month's figures are NaN, and `reason` names the lender. `where_able` leaves it out.

**Test.** `test_a_month_that_waits_with_a_lenders_whole_book_has_no_figure`, in `test_older_rows.py`.

**Cost.** See 9200. A new month that only waiting lenders have gets no line. All other lines are then NaN, and the call warns.
