# T34: A revocation during a publication kept the site down

Component: operations. Status: current.

**Found by:** an independent model-run attempt to break the fixes of revocation.

**How it showed.** Another node's certificate was revoked while a site imported a new dataset. The site was down for 32 s in place of 0.5, and `publish` blamed the coordinators, whose leader was sound.

**Cause.** A revocation restarts the site within its process. That closed the links and then waited for the publication, which waited 30 s for a leader's word over those links.

**Fix.** Closing the links ends that wait, and the message names the restart. The publication still fails, and nothing is published.
Keeping the links open until it ended was rejected: an import can take hours, and a revoked node would be served meanwhile.

**Test.** `LedgerConfirmationsTest`. **Cost.** None.
