# T50: A flipped bit in one seal kept a site down

Component: store. Status: current.

**Found by** an independent model-run check of clients' records under damaged files.

**How it showed.** One digit changed in one copy's `head.seal`. Both logs were whole. Every start failed with "both copies lack line 15", and advised `record-loss`, after which every audit fails.

**Cause.** Any seal that the log did not hold was taken for proof of a loss.

**Fix.** A seal is set aside if the other seal fits the log and has the same number or the same hash. Both are written at every stop, so they cannot rightly differ in only one.

**What failed.** The first fix compared the hashes digit by digit. An independent model-run attempt dropped a digit, and the site stayed down.

**Set aside.** A checksum would change a format that auditors read, and would not cover the seals that exist.

**Not covered.** A damaged seal whose twin is missing or older still stops the start.

**Test.** `BoundaryLogTest.aSealWithAChangedDigitIsSetAsideIfTheOtherFitsTheLog`.
