# E15: The residuals of a regression across a partner can be refused

**Found by** an independent model-run test of answers.

**How it showed.** `lm` with `icpt=1` on a lender's credit score and a partner's debt completes. The sum of its squared residuals was refused on 16 of 16 books, even with a tolerance of 0.01. With `icpt=2`, or with the column of ones written out, it completes.

**Cause, by reading.** Whole sums of the score reach the coefficients as a kink. The partner must then confirm that its part moves by under 2^-36 of itself, whatever the tolerance, and cannot.

**Not mended.** No fix was tried. That bound guards against wrong answers, and there was no time for the fuzzer to judge a looser one.
