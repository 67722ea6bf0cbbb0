# C24: `psi` stated a shift that was not there

Component: library. Status: current.

**Found by** a model's trial of the other users of the code behind [C22](2812-C22-a-quantile-without-one-lender.md), on two real sites that admit only the library.

**How it showed.** Two cohorts of one book were refused with "the index is 0.89 or more", where it is 0.004. A column that one lender lacks in all but ten rows gave "1.6 or more" for two like cohorts.
No index that was returned was wrong, since each lender's own pieces decide only whether to refuse.

**Causes.** The first is C22's. One lender's fee was 0 in all but ten rows of one cohort, so it counted no part of that bin there, and its rows were left out of that cohort alone.
In the second, the client took a piece of missing cells for numbers between -1e15 and 1e15, which is what a bin's unused bounds say.

**Fix.** `piecesOf` itself adds the rows that no piece has, so no caller can forget them. A piece that is no interval has no bulk.

**Tests.** `test_a_lender_that_counts_nothing_in_one_cohort_makes_no_shift` and `test_nor_do_gaps_that_are_counted_apart_in_only_one_cohort`, in `test_guards_refuse.py`. Both cases were seen before the fix.

**Cost.** The library's version changes.

**Tried, and right:** the other count by lender, `rowsInParts`, for a level, a flag and gaps that fill all but ten of a lender's rows, and the quantiles of such columns.

**Seen, and left.** If a lender has ten rows just above 0 and all others at 0, the search for edges ends at 0, although higher ones would pass. The column then has one bin, and NaN for its quantiles.
A stored near copy is refused as an "expression" that picks out a few rows.
