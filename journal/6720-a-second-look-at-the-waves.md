# A second look at the waves

Component: joins. Status: record.

[6701](6701-validating-a-joined-score.md) and 6702 were read by someone who had not written them, and five books were tried on a lender, a partner and a dealer in one process. It took ten minutes, and is no audit.

## Found, and open: J6

The waves are 16 or 32 exact Fourier coefficients of a class's scores. Those determine any 8 or 16 heaps, with their places and their counts. The gate asks only that the lender's part is not nearly constant in the class, and a flag meets that.

| The partner's column among 1,118 defaults | Refused | Prony's method on the 16 harmonics, knowing nothing of the book |
|---|---|---|
| 0.25 in all but one row | no | counts of 823, 294 and **1**. That row's score is -0.08275, which gives its cell, 1.2345 |
| 0.25 or 0.5 in all but one row | no | four heaps, and the same row to five digits |
| 0 in all but one row | the pass ended as `PEER_LOST` at both sites. Why was not examined | |
| The first two, with 60 odd rows | no, rightly | |

The lender's part was one flag. It is the kind of K33: a value, but not whose it is. Under the library the analyst gets only blurred figures, so it is the coordinator that learns it. Whether a fit of the library's reaches such a score was not tried,
but a model of a few flags and one heaped amount is an ordinary one.

**A mending that was not built.** The lender could require more different values of its own part in each class than the waves can resolve, each apart from the next by more than the cover's noise. `Variety` counts rows off the commonest value, and tells
values apart by their last bit, so it serves for neither. That would refuse the validation of models whose lender's columns are a few flags, unless the partner could vouch in its place, and the partner does not know the classes.

## Read, and not run

- The mask of the label opens only one bit's sum, and the shares of rows outside the cohort are taken off by the lender alone. We saw no fault in either.
- `BulkOverlap` takes the two largest terms and the leading ones at full height, and the other shared rows at their least, which is the cautious side. Its secret count was not tried.
- The last digits of the shares were not attacked.
