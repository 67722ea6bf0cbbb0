# M10: `cluster up` on a cluster that still ran the earlier release left it admitting nothing

Component: operations. Status: current.

Found by an independent model-run test of upgrades.

**How it showed.** The new command said that the sites now admitted only the library. After `cluster down` and `cluster up` they denied the library's jobs too.

**Cause.** The folder's migration wrote a bare `"library"` under the running sites. They took it for their own version, and noted that as the one that the owner had agreed to.

**Fix.** The migration writes `library@VERSION`, and says so if nodes are still running. Refusing to migrate under running nodes was rejected: it would leave them admitting any script.

**Cost.** Sites of the earlier release refuse the library's jobs until they are restarted.

**Tests.** `OldDefaultPolicyTest`, and `core/test_default_policy.py` for the notice.
