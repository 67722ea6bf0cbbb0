# T38: A flipped digit in the served ranges refused every masked product

Component: store. Status: current.

Found by an independent model-run check of the promises. One bit turned the end 400 into 401 in one copy. Every later product failed with `TOO_FEW_ROWS`, and nothing named the file.

**Cause.** The files had no checksum, so after [G23](3406-G23-a-damaged-record-of-ranges-was-not-named.md) a false end counted against the true one beside it.

**Fix.** A file's name holds its SHA-256. A damaged file is copied from the one of the same name on the other disk, which cannot be an older record. If there is none, nothing is served, and the log names both paths. Each write replaces all earlier files for those keys, so those of 0.2.0 get a checksum at the first product.

**Tests.** `ServedRangesTest.aFlippedDigitIsPutRightFromTheOtherDisk`, and `filesWithoutAChecksumStillBindAndAreReplaced`. The test that one damaged copy admits nothing now damages both, and then removes one.

**Cost.** The names are longer. A flip in a file of 0.2.0, before that first product, still refuses as it did.
