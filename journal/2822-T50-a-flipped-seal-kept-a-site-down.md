# T50: A flipped bit in one seal kept a site down

**Found by** an independent model-run check of clients' records under damaged files.

**How it showed.** One digit changed in one copy's `head.seal`. Both logs were whole. Every start failed with "both copies lack line 15", and advised `record-loss`, after which every audit fails.

**Cause.** Any seal that the log did not hold was taken for proof of a loss.

**Fix.** A seal is set aside if the other seal fits the log and names the same line: their hashes agree in over three digits of four, where those of two lines agree in one of sixteen.

**Set aside.** A checksum would change a format that auditors read, and would not cover the seals that exist.

**Not covered.** A damaged seal whose twin is missing or older still stops the start.

**Test.** `BoundaryLogTest.aSealWithAChangedDigitIsSetAsideIfTheOtherFitsTheLog`.
