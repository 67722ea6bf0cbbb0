# I10: a month in UTF-8 was read as Windows-1252

Component: import. Status: current.

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** `Köln` became `(other)` in an append.

**Cause.** The setting carried over, and nearly any bytes are text in a one-byte encoding.

**Fix.** Under an encoding that is not Unicode, a file that is valid UTF-8 and not all ASCII is refused, with the setting named.

**Test.** `SettingsTest.utf8IsNotReadInAnotherEncoding`.

**Cost.** One more reading, up to the first byte that is not UTF-8. A file that is not all UTF-8 is then read line by line.

**Files that mix both** were still read by the setting. Under a one-byte encoding, a line is now refused if it is valid UTF-8 for a letter that the encoding has (`SettingsTest.aFileHasOneEncoding`).
Validity alone would refuse `CAFÉ’S`, two of whose bytes in Windows-1252 are a phonetic letter in UTF-8. Two encodings within one line are not seen.
