# A mean that is taken twice

Component: accuracy. Status: current.

**Problem.** One of 2,500 random loops was off by 0.44, and its script was an ordinary one. It filled a column's gaps with the mean, standardized it, and tested
`X[, 1] > 0`. The filled cells equal the new mean but for rounding, so rounding decides a fifth of the rows. A test on 20 tables showed that this was no rare draw:
in a job with one perturbed run, 12 of them were returned.

`RowProbe` is there to find such rows. It moves each constant by 256 times what the perturbed run moved it. But it finds the perturbed run's constant by its value,
so the two means got the same match, moved together and stayed tied.

**Options.** Walking the two runs' recipes side by side would match each constant with its own. It was not built: the two deviations are a few last places each, and so
would still be equal now and then. Instead each step of a recipe has a factor of its own. The price is that a script which uses the very same mean twice now takes the thorough check, which returns it.

**The same class, by hand.** 33 scripts whose rows tie with a value that is computed in two ways were run on 20 books, each alone and after a long loop. Of 1,320 runs 14 were
still wrong:

| Cause | Wrong | Now |
|---|---|---|
| Factors drawn from a hash came out within 0.1% of each other | 1 | they are multiples of the golden ratio |
| The perturbed run was a round behind, so the probe moved no constant at all | 2 | it then moves all that are not whole. The thorough check would have doubled the round trips of a Huber fit |
| `abs(d) > 0` is a test for zero, which noise cannot cross | 6 | `NearTies` closes the gap beneath `abs` |
| A smooth but steep function of the gap, such as `d / (abs(d) + 1e-12)`, after a long loop | 5 | **not mended** |

Nine of the scripts then ran on 60 books after the loop, and none of the 540 was wrong. Seven were returned, though a tie decides them, so luck is rarer and not gone.

The last row needs the probe for cancellation to move constants too. That gives the first step of every job on standardized columns two more variants to compute, and was not tried.

**A wrong guess.** We took the remaining misses for a deviation that was zero by chance, and made the probe prefer one that is not. That can happen, but it mended none of these.
