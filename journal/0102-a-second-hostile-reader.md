# Closing what the readers left open

Component: disclosure. Status: current.

**Problem.** `0079` and `0080` ended with open findings. Then 67 more hostile scripts were written, this time by someone who
had read the gate, and run on a cluster.

## The new scripts

| At first | |
|---|---|
| refused with a privacy code | 56 |
| refused as bad or unsupported DML, and dropped | 3 |
| completed, and lawful: five wide groups of six | 1 |
| completed, and revealed a few rows | 7 |

Four of the seven had a filter in disguise: a weight of 2 in one row and 3 in the rest, a stored mask doubled by a matrix
product, or a mask inside `rowProds`. **A weight of any two values is now a filter,** and so is a part of a row's product.

That also refused `spike-among-decoys` as it stood. With dust in its weights it works again, so both are kept.

Refusing every weight that is constant on all but a few rows would have caught two more. It was dropped unbuilt: Huber's
weights are 1 in all but a few rows of a small lender, and the rules allow them. The last, `min(x, 1e9 * (id - 1))`, has no
filter at all. It is kept in `beyond/`.

## The open findings

| Finding | Now |
|---|---|
| A clamp under a mask passed, and under `removeEmpty` did not | the planner moves the mask into the cohort. A clamp with a third constant still passes |
| A version added or dropped a column, and changed one row | the common columns are compared, against versions whose cells are still held |
| A version had new keys, and changed one row | rows are compared by their cells alone |
| A masked product certified a forged `x + 1` as dense | the raw survey takes shifts off, as the gate does. Without that, the test's product of three shared rows was built |
| A build failed everyone when its first analyst was shut out | those who wait begin it again in their own names |
| 128 silent callers closed a partner's port | the address with the most unfinished handshakes loses its oldest. Without that, the test's lender was turned away |
| One site's filter leaves out a few of the other's cohort | **open**, and kept as an attack that works. (Since closed: `0154`.) |

**Rows without their keys.** `0060` dropped this, since among labels 100 defaults and 90 cures look like ten changes. It is
now used only if most keyed rows differ, and most rows can be told apart by their cells. The rows' hashes are counted into
2^20 buckets, so it takes 4 MB at any size. Labels with new keys are still not looked through.

**Why the last stays open.** Each site's own counts bound the rows that both filters take. They cannot bound away from zero
the rows that only one takes, unless the two counts are far apart. Refusing all the rest would refuse most pairs of
filters. A secure comparison would settle it, and would also admit two sparse columns (`0065`). It was not built. (It is now: `0154`.)

## Weighted builds

`0064` measured 115 s against 25 s of wire time, on eight crowded cores. Measured again with 120,000 rows at three lenders,
40 partner's columns under a weight, and a machine at a load of about 90:

| Build | Seconds | Over the 13.2 s of wire time | The partner's CPU seconds |
|---|---|---|---|
| first, cold | 18.5 | 1.40 | 16.9 |
| second and third | 14.9, 15.0 | 1.13 | 12.6, 12.1 |

So one core keeps up with the link, and nothing was changed. The price is the 861 columns. Fewer would take a product of
three shared factors, which does not fit the ring's 128 bits. Fourteen lenders at once were not timed again.
