# A rebuild gives what was published, or stops (L7)

Component: store. Status: current.

**How it showed.** An owner wrote February's export over January's and published nothing. One bit then flipped in a table, and
jobs got February's loans beside January's labels. A version that had been withdrawn came back in the same way.

**Cause.** The first version was never copied. A rebuild served whatever the files gave. Publishing content that was still
served kept its old source, and deleted the new copy.

**Fix.**
- The first version is copied to `mark_dir` like any other. This reverses a choice in `0028`.
- A rebuilt table is installed only if its digest is the recorded one. Otherwise the dataset's file in `source_dir` is tried under
  the same test. Failing that the site stops, and names the version, the dataset and the remedy.
- A version that is published again takes the new sources.
- A site that has a history but no list of versions stops. It used to go back to `source_dir`, and delete every later copy.
- A table is emptied to make room only if it was read and failed its checks, and the archive has a copy of its source. A wrong
  `key_digest_secret`, or a file that could not be opened, used to be enough.

**Tests.** `RecoveryTest`, from `anExportThatNobodyPublishedIsNotServedAfterALostDisk` to
`aLostListOfVersionsIsNoReasonToGoBackToTheFirst`. Two of them start from a list as earlier releases wrote it.

**Cost.** `mark_dir` needs room for the first version's files, and the first start copies them. A site whose published files are
all gone stays down until its operator acts. No format changed. A first version that an earlier release imported stays uncopied
until it is published again, so overwriting it and then losing the state disk stops that site.
