# A site that is certified for a host

Component: operations. Status: current.

**How it showed.** By reading. `enrol sign site` took `--host`, and analysts' clients check a certificate's host and not its role. A site with such a certificate, and a place on
the path, could pose as a coordinator and collect tokens.

**Cause.** The option was described as being for coordinators, and nothing enforced that.

**Fix.** The authority refuses it for a site. A site's own name is still in its certificate, so it must not be the name of a coordinator's host.

**Test.** `EnrolmentTest.aSiteCannotBeCertifiedForAHostThatAnalystsDial`.

**Cost.** None. Certificates that were signed so before stay valid.
