# A bad page under a product with a kept table

Component: scan. Status: current.

Follows [1150](1150-a-page-that-the-disk-cannot-read.md).

**How it showed.** By reading. A job that was the first to meet an unreadable page, and met it in a product with a kept table, failed as `INTERNAL`.

**Cause.** The gate's sample rows are read in place. The JVM reports such a page as an `InternalError`, which became a refusal, and nothing marked the table.

**Fix.** The site then makes the pass that it makes whenever the table cannot answer. A pass checks what it reads, so it marks the table, and the job waits for the rebuild.

**Test.** `MomentSharingTest.aProductWhoseSampleCannotBeReadIsAnsweredInAPass`. Its table throws the error itself, since the JVM does not promise when it delivers a real one.

**Cost.** None.
