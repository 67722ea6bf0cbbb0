# M13: An upgrade step left a revoked key in

Component: operations. Status: current.

Found by an independent model-run test of upgrades. A site's renewed certificate was revoked under 0.2.0. After the changelog's steps, its first certificate, for the same key, was still admitted.

**Cause.** A key's other certificates join the list only when `authority revoke` names that key. The step said only to copy them to `issued`.

**Fix.** The step now says to revoke again. No code changed, so there is no new test. The same check's control ran that step, and the site was turned away.
