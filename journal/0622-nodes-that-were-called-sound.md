# Nodes that served nothing, and were called sound (P2)

Component: operations. Status: current.

**How it showed.** `/health` said 200, and `doctor` exited 0, at a site that could not store its fence, that every coordinator turned away, or whose
certificate had expired. `doctor` also passed a coordinator whose certificate lacked the host that clients dial.

**Cause.** Health looked only at the boundary log. `doctor` took the end of its own TLS 1.3 handshake for admission, though the other end judges it later, and
it took any error from a coordinator's API for a node that was not running.

**Fix.** `SiteNode.fault` is the one state behind `/health`, the gauge `ready` and `doctor`: the log, the store, the fence, or 10 s without a
coordinator that takes the site's call. A fence that cannot be stored is logged once. `doctor` asks each coordinator whether it admits the
site, by a call that carries no message and leaves the running site's links alone. It compares a coordinator's certificate with its own `api`, and reports a failed handshake.
`--host` stays optional, since a coordinator's name may be its host.

**Tests.** `SiteFaultTest`, `KeyChecksTest.aHostThatTheCertificateLacksIsFound` and `verification/tests/core/test_membership.py`.

**Cost.** One more method on the sites' port. A site answers 503 while all the coordinators are down, so its `/health` must not be used to restart it.
