# Mean keys beyond a double

Component: import. Status: current.

Bug P8.

**How it showed.** Two lenders with unbroken ranges of 19-digit keys got `KEY_MISMATCH` in a masked product.

**Cause.** Sites are put in order by a rounded mean key, which was a double. The two rounded to the same one, and the names then decided.

**Fix.** A site also stores and announces what the double cannot hold. The mean is rounded as coarsely as before.

**Test.** `TableTest.keysOfNineteenDigitsPutSitesInOrderOnBothSidesOfTheWire`.

**Cost.** Protocol: `Holding.mean_key_rest`. Format: eight more bytes in a table's footer, only if they are not zero, so older files read as they did. A table that an
earlier release imported lacks them: see [0941](0941-mean-keys-of-older-tables.md).
