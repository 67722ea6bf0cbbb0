# Jobs that came after a link had healed

Component: joins. Status: current.

Found by [the second check](1000-a-second-check.md), in the fix to H13.

**How it showed.** The link between two sites was down for 140 s. Four masked jobs that were submitted up to 4 s after it had healed failed with `SITE_UNREACHABLE`.

**Cause.** The deciding try had dialled just before the link healed, and its other site waited 5 s. Its verdict was dated at its end, and so also struck builds that had begun
meanwhile, and jobs that had joined the same build.

**Fix.** The verdict is dated at the try's beginning. A build or a job that came later gets a try of its own.

**Test.** `MaskedTriesTest.aTryThatBeganBeforeTheLinkHealedFailsNoJobThatCameAfter`.

**Cost.** If the link is still down, such a job fails about 6 s later than it did.
