# An older catalog crosses a link once

Component: jobs. Status: current.

**A sibling of H4.** A site with a catalog of 2.7 MB published while 200 jobs ran, and then the leader died. The site's link fell 256 MiB behind
and was closed, again and again. No job ended in 140 s, not even a new small one, and none of them read the large dataset.

**Cause.** A job that was resumed at an older version was sent that version's whole catalog, whatever it read. Neither the site nor the
coordinator charged for the copies, and all the jobs resume at once.

**Fix.** Both ends of a link remember the last eight catalogs that came with a pin (`OlderAnnouncements`), so each is sent and decoded once.

**Test.** `ResumptionTest`.

**Cost.** A change of protocol, within version 3: `Opened` may leave out a catalog that an earlier `Opened` held. If jobs resume at more than eight versions
of one site, some catalogs are still sent again.
