# One site could keep the others from a partner

Component: joins. Status: current.

Found by [posing as a peer](1177-leads-across-sites.md).

**How it showed.** A lender opened 135 connections to the partner, and sent only keep-alives on them. Another lender's product, which takes a second, had not ended after 25 s, and could not until they were closed.

**Cause.** The partner had 128 places for calls that no try had taken yet, for all sites together. A call held its place until its first message had come.

**Fix.** Each site has places of its own. A call's first message may have 4 KiB instead of a megabyte, so they take less memory than before.

**Test.** `ExchangeTest.aSiteThatCallsAndSendsOnlyKeepAlivesKeepsNoOtherLenderOut`.

**Cost.** Nothing.
