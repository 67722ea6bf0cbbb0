# T4: One revoked or expired coordinator stopped every Python client

Component: operations. Status: current.

**Found by:** an independent model-run test that revoked a coordinator's certificate.

**How it showed.** With the first of three coordinators revoked, every call raised `Unavailable`, although the other two served.

**Cause.** The client took the first certificate that it did not trust for a wrong `ca.pem`.

**Fix.** It passes that coordinator over, and raises at once only if it trusts none. It never sends its token to one that it does not trust.

**The command** had the same line, which a test showed to be dead: the certificate's error lies one cause deeper than it looked. So it passed such a coordinator over by luck, and a wrong `--ca` took all its patience.
It now does as Python does. It also took a 503 from the OpenID provider for the end of the sign-in, and left its running job. That is now tried again like any outage.

**Cost.** With a wrong `ca.pem` while one coordinator is down, the error comes only after `patience`.

**Test.** `test_a_coordinator_whose_certificate_is_revoked_is_passed_over`, and the last two of `ApiClientTest`.
