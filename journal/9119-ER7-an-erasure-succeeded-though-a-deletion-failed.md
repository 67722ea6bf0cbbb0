# ER7: `--erase` succeeded though a deletion failed

Component: store. Status: current.

**Found by** an independent model-run review. It was found by reading: a failed deletion was only logged.

**Cause.** Erasures used the same tidying as any publication.

**Fix.** The erasure is recorded first, so no job reads the rows. Then the same deletion runs, and its failure fails the command. The site keeps trying.

**Test.** `ErasureTest.theCommandFailsIfADeletionFailsAndTheSiteKeepsTrying`.

**Cost.** Nothing.
