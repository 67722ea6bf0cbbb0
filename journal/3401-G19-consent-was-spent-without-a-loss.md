# G19: after `accept-loss`, a job completed without a lender

Component: ledger. Status: current.

**Found by** an independent model-run test of the operator's tools. Three coordinators were put back and given `accept-loss` while no site ran. A job then counted 300 rows for 900, since the lender that had published since the snapshot was down.

**Cause.** `SiteWitnesses` looked at the consent only if it would otherwise have refused. One of three goes on after 6 s anyway, so the file was deleted, no loss was recorded, and the old announcements were believed.

**Fix.** Consent while any site is silent is a loss. **Cost:** a needless `accept-loss` then holds up jobs on all sites until each has connected.

An independent model-run test of this fix found that every start deleted the file, so a restart before a leader served brought the wrong answer back. It now stays until the ledger shows the loss.

**Tests.** `OldLedgerTest.consentOutlastsARestartAndOutranksTheLedgerThatWasGivenUp`, `OldLedgerTest.consentWhileASiteIsSilentCountsAsALossHoweverLongTheLedgerHasWaited`.
