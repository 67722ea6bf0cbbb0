# Ready with an expired certificate

Component: operations. Status: current.

Bug P2, from [1155](1155-leads-on-the-site-and-its-operation.md).

**How it showed.** A leader's certificate expired while it ran. No analyst could connect anew, but `/health` said ready to a probe that checks no certificates or keeps its connection.

**Cause.** Readiness rested on the lead and on the sites' links, which outlast the certificate.

**Fix.** Once its certificate or the authority's has expired, a coordinator answers 503, with `certificate_expired`. One of three [also gives up the lead](1355-an-expired-leader-kept-the-lead.md).

**Test.** `ApiTest.aLeaderWhoseCertificateHasExpiredIsNotReady`.

**Cost.** Format: one more field in `/health`.
