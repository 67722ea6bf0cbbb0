# A flipped bit in a site's list of versions

Component: store. Status: current.

Found by a tester of the operator's tools, and by another who checked the promises.

**How it showed.** One bit turned `loans` into `loanr` in `publications.json`. After a restart the site served, and said nothing. Jobs on `loans` completed without its rows.

**Cause.** A start named the current version anew from the list, since a new `site_secret` gives other names. It never compared that name with the recorded one.

**Fix.** The recorded name is a keyed checksum of the datasets and their tables, and `history.json` has a second copy of those. `VersionArchive.verified` takes the copy that
gives the recorded name. If neither does but they agree, only the secret or the name has changed. Otherwise the site stops. A damaged name of a source's copy
is mended in the same way; it used to get the real copy deleted as an orphan.

**Tests.** `RecoveryTest.aFlippedBitInTheListOfVersionsIsMendedFromTheHistory` and the next. That class imitated an earlier release by editing the list alone, which now counts as
damage. It edits the history too, as that release wrote it.

**Cost.** None, and no format changed.
