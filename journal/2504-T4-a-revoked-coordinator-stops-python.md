# T4: One revoked or expired coordinator stopped every Python client

**Found by:** an independent model-run test that revoked a coordinator's certificate.

**How it showed.** With the first of three coordinators revoked, every call raised `Unavailable`, although the other two served.

**Cause.** The client took the first certificate that it did not trust for a wrong `ca.pem`.

**Fix.** It passes that coordinator over, and raises at once only if it trusts none. It never sends its token to one that it does not trust.

**Cost.** With a wrong `ca.pem` while one coordinator is down, the error comes only after `patience`.

**Test.** `test_a_coordinator_whose_certificate_is_revoked_is_passed_over`.
