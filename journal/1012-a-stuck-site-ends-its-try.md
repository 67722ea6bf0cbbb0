# A site that is stuck ends its own try

Component: joins. Status: current.

Bug H15, part of what [0585](0585-keep-alives-between-sites.md) left.

**How it showed.** A site whose gate never answered went on sending keep-alives, and held the build and its peer's memory until the job was cancelled.

**Cause.** Keep-alives come from a thread of their own. The peer cannot tell a stuck site from one at work, and a limit on a try's time fails slow sites too.

**Fix.** The site itself can tell. `StallDetector` ends a try after ten minutes in which the site has scanned no row, has sent and received nothing but keep-alives, and has not
been waiting for its peer. The coordinator tries again. If every try sticks, `FutileTries` fails the job, after about three and a half hours.

**Still open.** Rows that are scanned for any job count, because the try's own pass may be waiting its turn. So a site that is stuck in one product, and goes on working for others, is not noticed.

**Tests.** `SlowExchangeTest.aPeerThatSendsOnlyKeepAlivesIsGivenUp` and `aSiteThatScansMayBeBusyForTwelveMinutes`.

**Cost.** Nothing.
