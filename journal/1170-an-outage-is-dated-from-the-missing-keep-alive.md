# An outage is dated from the missing keep-alive

Component: joins. Status: current.

Bug H14.

**How it showed.** Masked jobs failed with `SITE_UNREACHABLE` though the link between their two sites had been down for only 115 to 120 seconds.

**Cause.** The outage was dated from the last thing heard. A site at work spoke only every 5 s, so the link may have worked for that much longer.

**Fix.** The first 3 s of a silence do not count (`KeepAlives`), at the coordinator and in the count that sites keep for the next leader. Jobs must still end within 130 s,
so keep-alives now go every 2 s, and the deciding try waits 4 s for a connection instead of 5.

**Tests.** `PeerOutageTest.aLinkThatHealsAfter118SecondsIsNotGivenUp`, and the one after it, which holds both limits for every length of silence.

**Cost.** A build writes two and a half times as many keep-alives to the boundary log. If the link stays down, jobs fail about 2 s later. A keep-alive
that its site's log holds up for over a second still dates an outage early, by the excess.
