# A policy binds work that is under way

Component: disclosure. Status: current.

Bug S6.

**How it showed.** An owner withdrew a dataset, or raised the threshold, and the site went on to send 16 MB of masked rows and its share. An ordinary step
that was scanning answered too. And a product that was built while the threshold was 50 was later served under 500.

**Cause.** The policy was read as a step began, and during a build only for the peer and the analyst. A product was filed under the thresholds that its job
had been told, but certified under those of the moment.

**Fix.** A step's `Permit` is checked again before its reply or share is logged. If the threshold has risen, an ordinary step is answered `busy` and judged again,
and the attempt's kept values are dropped. New approvals screen its fragments again. A build checks the policy before it logs and before it sends each message, and
four times a second. Each deal carries the site's threshold as the job was told it: the site certifies under that, or refuses if its own is higher by now. A product's
name has both sites' thresholds. A reply can wait for minutes behind a slow disk or link, so it is checked once more when it has been logged, and four times a second while the link
holds it. If it may no longer leave, the site ends the session, which drops it; its line stays in the log. What the link has begun to write cannot be called back.

**Tests.** `SlowExchangeTest`; in `GatewayTest` and `ApprovalTest`, those whose names speak of a scan, a waiting table or a lower threshold.

**Cost.** A few more looks at the policy file's stamp for each reply. Dropping a reply costs the site's other steps and builds a new try. Protocol: `Deal.threshold`. Products that an earlier release stored are built once more, since
their thresholds cannot be trusted. A change of the lower of two thresholds now builds a product again.
