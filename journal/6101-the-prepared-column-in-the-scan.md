# The prepared column in the scan

Component: scan. Status: current.

**The problem.** A site shared work only between equal whole formulas. On the tape every job has its own columns, caps and fills, so each computed all its cells in every pass, one operator at a time.
In a profile of 70 descents, their arithmetic was 16% of the lender's time, and making their rows about half.

**Method.** One lender of 100,800 rows, seed 61017, an open site, each job with its own caps. Ten descents warm the JVM, and the other 70 are timed together. Four cores of a busy machine, one run each, so a figure
is good to about a tenth. Seven answers were checked against NumPy in each run; the worst was off by 2.8e-11, as before. A *µs* is the lender's CPU time for each of its rows, for all 70 jobs.

## What each change gains

| After | µs | By itself |
|---|---|---|
| Nothing | 1,632 | |
| Shared curves, and a kernel that takes two rows at a time | 2,254 | **a loss:** see below |
| The same, with a vector's numbers in registers for 48 rows | 1,318 | 310 |
| Sums and ranges taken without storing a cell | | about 150, from the profile |
| Premises on filled columns proved from the ranges | 1,061 | about 110, likewise |

Of the 1,061, X'X and its audits are 300, which are not this entry's. The paths' arithmetic is 270, copying their rows 95, the means and deviations 170, the curves 55 and decoding 90.
Skipping the clamps that no column has gains 13% of the sums' kernel in a benchmark, and nothing that shows here (1,049).
Twelve stepped iterations of 26 descents went from 1,538 to 1,182.

The same 70 descents on dense data took 536 before and 483 after, and on the `cleaned` mix, whose jobs all share one formula, 720 and 740. Neither differs by more than the runs do.

A sum's search for unequal terms took each thread's first 1,600 rows through a panel. It now ends after 6,400 rows in all. That was found by reading, and changes nothing on four threads.

## The form

It departs from [5004](5004-the-prepared-column.md) in three ways.

**A curve has gaps of its own naming.** 5004 filled wherever the curve is NaN, and so read `log(1 + replace(X, NaN, 0))` as `log(1 + X)` filled with 0. That is a wrong answer where X is under -1: the script has NaN there.
We first guarded the move with each column's least value. But the statistics count infinities with the gaps, so they cannot rule out -Inf, and a design would have differed from site to site. Now a fill goes where the *stored* cell is missing.
A panel of curves holds a NaN with a payload of its own there, which costs the kernel nothing: it compares bits in place of testing for NaN. For the same reason a lower limit stays inside a logarithm, and only the cap moves out.

**Every column is exact.** Where a second shift would round otherwise than the script, the earlier steps become part of the curve. So no user needs a second path for inexact columns, and `x / 1000`, standardized, is shared.

**A gap indicator is a clamp to 0 with a fill of 1,** so `X + gaps * means` needs no pattern of its own. It is any column plus one that is zero outside the same gaps.

`DesignTest` compares 40,000 random recipes with their designs, on zeros, infinities and gaps.

## Sharing

| Option | Against |
|---|---|
| One panel of all the distinct curves in a pass | Its layout changes whenever a job joins, and each job's columns are scattered in it |
| **One panel for each shape, such as `log(1 + x)`, of the whole dataset** | It computes columns that nobody wants. So a design that uses under a quarter of them has its own |

`ColumnPacker` leaves each column in its lane. The tape's jobs drop a fifth of the columns here and there, so their rows would have kept all 400 places, and the products a quarter more work. `ColumnPreparer` closes the holes with one permutation a vector.

**What failed.** The first kernel had its cell's formula in a method of its own. It took 175 ns a row in a benchmark, and about four times that at a site, whose smaller budget for inlining boxed every vector. The formula is now written out in each of three loops.
Loads that start at a run's first column save a tenth of the vectors, and were slower than aligned ones. Taking 8 to 256 rows at a time made no difference.

**What it costs.** Stepped loops of jobs that clean a dataset in the very same way were stacked on one panel. Each now prepares its own rows, for about 0.2 µs a row and iteration.

## Premises

A masked job asks three times whether its cells are finite, each time through the row program. `BoundProof` could not say so, since a column's statistics do not tell a gap from an infinity.

| Option | Against |
|---|---|
| Count infinities when a table is written | It changes the tables' names, and stored tables lack the count |
| Check each tile's ranges, for each job | About 45 µs for the burst, and the passes stay |
| **Search the dataset once for each version** | The first such premise waits for one pass. A dataset with one infinity anywhere gains nothing |

## Where the rest goes

A descent still joins 13 to 19 passes, against the design's five. Two to three are its means and deviations, two to four the same for its perturbed runs, one or two its table, and five to seven its guesses and its path.
Means and deviations cost 2 µs a job, so about 400 for the burst, and two thirds of them are the perturbed runs'. The kernel is bound by its two dozen instructions for each vector, and not by memory.
The next large step is therefore to give those runs their sums at the centre, as they get their table. The guess from a sample was not built.

| Tried, on 53 descents and PCAs with shared tables | µs | |
|---|---|---|
| As it is | 812 | Making the curves is 17% of that, and decoding 10% |
| Perturbed curves last on each tile, and one instruction fewer for the gaps | 795 | We had guessed that they pushed the plain curves out of the four panels. The curves' share did not move, so it was dropped |
| Tiles of 128 rows, so that the cells and one panel fit the second cache together | 813 | The copies are a third quicker, and decoding is slower |

## Too few panels

In the whole burst, perturbed logarithms were 13% of the largest lender's time. We suspected boxed vectors under AVX2, but a site with `-XX:UseAVX=2` allocated none. A count showed the cause to be the four panels of curves.
Of 52 passes by 17 jobs on logarithms, nine wanted five panels and three wanted eight to eleven. A step asks for them in turn, so each job pushed out what the next one needed.

A thread may now hold twelve. They lost the megabyte of room that only products need, so twelve take 10 MB at 400 columns, where four took 7.6, and only a pass that uses them is charged.
With eight, no pass of eight or fewer computed a curve twice. **The gain was not timed,** since the machine was far too busy.

## What was deleted, and what was not

`DerivedColumns`, the scan's use of `ComputedView`, `Operand.Derived` and the check of each derived tile's range are gone. `DerivedTable` and `DerivedPanel` stay, and now hold curves.
`ComputedView` stays for the tables of moments, which find a kept product's table by it.
`Splitter` stays too. It decides which columns are a dataset's own, whose shifts the gate looks through, and to take that from the design would change what is refused.
