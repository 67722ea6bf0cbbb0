# C11: `means(by=)` merged levels that every site would release

Component: library. Status: current.

**Found by:** an independent model-run test of the Python client and the library.

**How it showed.** Where only the self-employed lacked incomes, the table by job had one row. A grade without defaults was merged with the next.

**Cause.** `means` used the merger for weights of evidence, which needs rows of both classes in a bin.

**Fix.** Each of that merger's bins is divided again, and there a class may be empty. A level with only gaps has NaN.
The first version merged once, with empty classes allowed. Its edges need not then hold those of `woe`, and the two tables could differ by a few events.

The mean of a column named `count`, `lower` or `upper` also overwrote the table's own column. It is now `mean of count`.

**Cost.** Further probes for each bin that was merged.

**Tests.** `test_a_mean_needs_no_gap_and_no_event_in_a_bin` and `test_the_mean_of_a_column_named_count_leaves_the_bins_sizes`.
