# LO1: a confirmed publication was not durable on the state disk

Component: store. Status: current.

**Found by** an independent model-run test, which took back the renames whose folder a traced site had not synced. With the mark disk lost too, the site lacked its last publication.

**Cause.** A table's file was synced and renamed, and its folder was not, on the belief that the mark disk could always rebuild it.

**Fix.** `Durable.move`, as for every other file of the store. It costs one more sync for each segment.

**Test.** `VersionRuleTest.aPublicationSyncsTheFolderOfItsTables`.
