# Two sites that were busy by turns

Component: joins. Status: current.

Found in a review of the fix for H15 ([0585](0585-keep-alives-between-sites.md)).

**How it showed.** Two lenders and a partner each had room for one masked product, which read 5,100 columns on either side. The partner turned the second
lender away once, and that product was then tried again and again at idle sites. Only the limit of 100,000 tries, after more than four days, would have ended it.

**Cause.** When one site answered `busy`, the other kept its try, and the try's memory, until the next try came. It answered that one `busy` for want of the same memory,
while the first site now took it. So they went on by turns.

**Fix.** The coordinator calls such a try off at both sites before it waits. The attempt stays open, so the gate's verdict and a place in a site's queue are kept.
A full site is still asked again, every 4 s at the longest. It has no queue for this memory, so a wide product can be overtaken by narrower ones for as long as they keep coming, until [1010](1010-later-builds-give-way.md).

**Test.** `MaskedTriesTest.twoSitesWithRoomForOneProductAreNotBusyByTurns`.

**Cost.** Protocol: `ToSite.call_off`, one small message to each site for a try that is turned away.
