# C2: The bins of a ratio counted other rows than they held

Component: library. Status: current.

**Found by:** an independent model-run test of the Python client and the library.

**How it showed.** At sites that admit only the library, 11 of 12 bins of `price / loan` were miscounted, one with 738 loans for 156. The slope on the column's own weights of evidence was -1.004.

**Cause.** A curve is counted in the bins of its column, and a ratio in those of its inverse, so that no two formulas part a single row. The edges are then mapped, and moved by 1e-10.
2.1 / 3 is one unit in the last place above 0.7, so it was counted above that edge and scored below it.

**Fix.** One probe asks of each bin whether any row that was counted in it lies outside its image. Such a bin joins the one before it. The result is still a union of the base's bins, so the guard holds.
If that would move over a tenth of the rows, the call fails, and advises the stored column or the inverse ratio, which tell as much. Dropping edges alone would give a heaped ratio an information value near 0, in silence.

| Considered, and not built | Why not |
|---|---|
| Keep the base in the model, and score by it | The table's edges would still be false. Rounding differs in `c / d` and `d / c`, so no edge of one parts the rows as the other does |
| Move the base's edge too | Its count beside a histogram's gives the few rows in between |

**Cost.** One more round trip for such a column, and a refusal of a ratio over 1 with heaps at round percentages of amounts that have decimals.

**Tests.** `test_a_row_within_rounding_of_an_edge_is_counted_in_the_bin_that_holds_it` and `test_a_ratio_that_would_lose_most_of_its_edges_is_refused`.
