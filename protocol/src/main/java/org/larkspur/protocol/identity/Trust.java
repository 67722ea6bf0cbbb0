package org.larkspur.protocol.identity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertStore;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;

/** The certificates that a node or a client accepts: those that the authority has signed, and has not revoked. */
public record Trust(X509Certificate authority, Optional<X509CRL> revoked) {
    /** Counts wherever it lies beside the authority's certificate. */
    public static final String REVOKED_FILE = "revoked.pem";

    /** @throws IOException also if there is a list that cannot be read, or that another authority has signed */
    public static Trust load(Path authorityFile) throws IOException {
        X509Certificate authority = Pem.readCertificate(authorityFile);
        Path list = authorityFile.resolveSibling(REVOKED_FILE);
        return new Trust(
                authority, Files.notExists(list) ? Optional.empty() : Optional.of(Pem.readRevoked(list, authority)));
    }

    public TrustManagerFactory managers() {
        try {
            PKIXBuilderParameters rules = new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), null);
            rules.setRevocationEnabled(revoked.isPresent());
            rules.addCertStore(CertStore.getInstance(
                    "Collection",
                    new CollectionCertStoreParameters(revoked.stream().toList())));
            TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
            managers.init(new CertPathTrustManagerParameters(rules));
            return managers;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK checks certificates by PKIX", e);
        }
    }
}
