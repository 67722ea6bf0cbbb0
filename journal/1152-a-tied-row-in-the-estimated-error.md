# A tied row in the estimated error

Component: disclosure. Status: current.

Bug S5, found by attacking a site that admits only approved scripts.

**How it showed.** `sum(income * (points %*% weights > 0.6))` was approved with no open value, and one borrower scored exactly 0.6. An analyst ran it with a `tolerance` of 1.
The `estimated_error`, over 30 and times the result, was that borrower's income to the cent. At the default tolerance the refusal quoted it to two digits, and a search over the tolerance gives the rest.

**Cause.** A perturbed run moves the tied row across the threshold. Both sums are lawful, and the drift is their difference. An approval does not bind the tolerance.

**Fix.** A drift whose estimate is over 1e-9 is rounded up to a power of four, in the output's units, before it is compared or reported. That is what
[a check of ranges](0770-a-check-of-ranges-tells-one-bit.md) tells already. No job with a tolerance of 1e-9 or less has another outcome.

**That was not enough.** A member that published huge values made the row so small a share that the drift was stated in full. [The site now looks for the tied rows itself](2460-S5-a-site-counts-its-tied-rows.md).

**Test.** `DriftTest`.

**Cost.** Above 1e-9 an estimate may be up to four times as large as before, so a job with a looser tolerance may be refused where it passed narrowly.
