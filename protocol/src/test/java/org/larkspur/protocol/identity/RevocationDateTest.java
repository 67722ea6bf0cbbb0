package org.larkspur.protocol.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.cert.X509CRL;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationDateTest {
    @Test
    void aListHoldsAtAnyTimeAtWhichItsAuthorityDoes(@TempDir Path folder) throws Exception {
        Authority authority = Authority.create();
        authority.save(folder);
        Credentials site = authority.issueToSite("north");
        site.save(folder);
        Thread.sleep(1100); // Dates are in whole seconds.

        authority.revoke(folder.resolve(Credentials.CERTIFICATE_FILE), folder);

        Trust trust = Trust.load(folder.resolve(Credentials.AUTHORITY_FILE));
        X509CRL list = Pem.readRevoked(folder.resolve(Trust.REVOKED_FILE), trust.authority());
        assertThat(list.getThisUpdate()).isBeforeOrEqualTo(trust.authority().getNotBefore());
        assertThat(list.getRevokedCertificate(site.certificate()).getRevocationDate())
                .isBeforeOrEqualTo(trust.authority().getNotBefore());
    }
}
