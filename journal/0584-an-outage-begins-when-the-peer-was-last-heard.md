# An outage begins when the peer was last heard

Component: joins. Status: current.

Bug H14.

**How it showed.** An outage of 16 s, 110 s into a masked build, failed its job with `SITE_UNREACHABLE`.

**Cause.** The two minutes were counted from the start of the build.

**Fix.** A site that loses its peer says whether it heard it in this try, and how long ago. The pair's clock ([0583](0583-one-outage-for-each-pair-of-sites.md)) starts there.
Since any contact now starts it again, `FutileTries` ends a build whose link never stays up.

**Tests.** `PeerOutageTest`, and the second of `joined/test_links.py`.

**Cost.** Protocol: the reply `PeerLost`.
