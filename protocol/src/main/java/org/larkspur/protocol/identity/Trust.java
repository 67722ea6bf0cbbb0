package org.larkspur.protocol.identity;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;

/**
 * The certificates that a node or a client accepts: those that the authority has signed, and has not revoked.
 *
 * @param revoked serial numbers
 */
public record Trust(X509Certificate authority, Set<BigInteger> revoked) {
    /** Counts wherever it lies beside the authority's certificate. */
    public static final String REVOKED_FILE = "revoked.pem";

    public Trust {
        revoked = Set.copyOf(revoked);
    }

    /** @throws IOException also if there is a list that cannot be read, or that another authority has signed */
    public static Trust load(Path authorityFile) throws IOException {
        X509Certificate authority = Pem.readCertificate(authorityFile);
        Path list = authorityFile.resolveSibling(REVOKED_FILE);
        if (Files.notExists(list)) {
            return new Trust(authority, Set.of());
        }
        return new Trust(
                authority,
                Stream.ofNullable(Pem.readRevoked(list, authority).getRevokedCertificates())
                        .flatMap(Set::stream)
                        .map(X509CRLEntry::getSerialNumber)
                        .collect(Collectors.toSet()));
    }

    public boolean hasRevoked(X509Certificate certificate) {
        return revoked.contains(certificate.getSerialNumber());
    }

    public TrustManagerFactory managers() {
        try {
            PKIXBuilderParameters rules = new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), null);
            // The JDK's own check takes one list, and a node goes by all that it has seen.
            rules.setRevocationEnabled(false);
            rules.addCertPathChecker(new NotRevoked());
            TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
            managers.init(new CertPathTrustManagerParameters(rules));
            return managers;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK checks certificates by PKIX", e);
        }
    }

    private final class NotRevoked extends PKIXCertPathChecker {
        @Override
        public void init(boolean forward) {}

        @Override
        public boolean isForwardCheckingSupported() {
            return true;
        }

        @Override
        public Set<String> getSupportedExtensions() {
            return Set.of();
        }

        @Override
        public void check(Certificate shown, Collection<String> criticalExtensions) throws CertPathValidatorException {
            if (hasRevoked((X509Certificate) shown)) {
                throw new CertPathValidatorException(
                        "Certificate has been revoked", null, null, -1, CertPathValidatorException.BasicReason.REVOKED);
            }
        }
    }
}
