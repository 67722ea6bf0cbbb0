# A checksum for the fingerprints of a retired table

Component: store. Status: current.

**Problem.** [1423](1423-what-a-publication-believes.md) checks fingerprints against their table, which a retired version no longer has. One flipped bit in a key let a version through that differed from it in one row.
A lost file stopped the dataset's publications, with no way on.

| Option | Against |
|---|---|
| A second copy, to mend from | 16 bytes a row for each of twelve versions, and it still needs a checksum to say which is sound |
| A checksum in the history | A migration |
| Warn, and skip that comparison | A disk fault would weaken a privacy rule, and nobody reads the warning |
| **A checksum in a file beside them, and refuse until the owner decides** | A publication can wait for an operator |

The checksum is written as the table is replaced, just after the fingerprints were compared with it. The refusal gives two ways on: a backup, or an empty file that waives this one comparison.
Fingerprints that have no checksum get one when they are first compared, so damage from before then goes unseen.

**Test.** `DamagedArchiveTest.norDoThoseOfAVersionThatIsNoLongerServed`.
