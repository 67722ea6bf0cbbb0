# Ranges under approvals that changed during a scan

Component: disclosure. Status: current.

Follows [1155](1155-leads-on-the-site-and-its-operation.md).

**How it showed.** A step began under the policy `"*"`, with a range around a threshold. During its scan the owner admitted only a script that fixes that threshold.
The site still answered `ROUNDING_DECIDES`, and so told that a row lies in the range.

**Cause.** The screening before the reply was a second copy of the one before the scan, and had not been taught about ranges.

**Fix.** Both are now `ScreenedWork`. `Approvals` can no longer be asked about a fragment without its ranges.

**Test.** `ApprovalTest.approvalsThatBeginDuringAScanScreenItsRanges`.

**Cost.** None.
