# A publication passes over no data (L13)

Component: store. Status: current.

**How it showed.** A folder with `loans.CSV` and `labels.csv` was published with success. The old `loans` stayed, beside the new labels.

**Cause.** Files with other suffixes were passed over in silence, and datasets that a folder lacks carry over.

**Fix.** `StrayFiles` refuses a folder with a file that looks like data, a misnamed schema of one of its datasets, or anything that is
named after a dataset that would carry over. A publication lists what it added, replaced, found unchanged, carried over and did not
read. `cluster publish` used to hand the site a filtered copy of the folder, which it never deleted. It now hands over the folder itself.

**Tests.** `SourceFilesTest.aFileThatLooksLikeDataOrItsSchemaIsNotPassedOver`, and in `PublishingTest`
`aFileWithTheNameOfADatasetThatWouldStayAsItIsIsRefused` and `aPublicationSaysWhatBecameOfEachDataset`.

**Cost.** A folder with an archive or a spreadsheet in it must be tidied first. The site's reply to its operator's command has more
lines, so `publish` must be no older than the site. It still reads an older site's reply.
