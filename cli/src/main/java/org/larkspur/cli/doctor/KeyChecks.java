package org.larkspur.cli.doctor;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.larkspur.coordinator.api.IssuedTokens;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Identity;

/** Whether a node can prove that it is who its configuration says. */
record KeyChecks(Identity node, Path authority, Path certificate, Path key) {
    private static final Duration RENEW_WITHIN = Duration.ofDays(30);
    private static final int LEAST_SECRET_BYTES = 16;

    Credentials credentials() throws IOException {
        return Credentials.load(authority, certificate, key);
    }

    List<Finding> run(Instant now) {
        return List.of(
                Finding.of("certificate", () -> checkCertificate(credentials(), now)),
                Finding.of("private key", () -> checkKey(credentials())));
    }

    /** Clients accept a coordinator only if its certificate names the host that they dial. */
    Finding covers(String host) {
        return Finding.of("host name", () -> {
            Collection<List<?>> names =
                    Objects.requireNonNullElse(credentials().certificate().getSubjectAlternativeNames(), List.of());
            return names.stream().anyMatch(name -> name.get(1) instanceof String text && stands(text, host))
                    ? Finding.ok("host name", "the certificate is valid for " + host)
                    : Finding.failed(
                            "host name",
                            "the certificate is not valid for %s, so every client refuses it; sign it again with --host %s"
                                    .formatted(host, host));
        });
    }

    private static boolean stands(String name, String host) {
        try {
            return InetAddress.ofLiteral(name).equals(InetAddress.ofLiteral(host));
        } catch (IllegalArgumentException notBothAddresses) {
            return name.equalsIgnoreCase(host) || name.equalsIgnoreCase(host.replaceFirst("^[^.]+", "*"));
        }
    }

    private Finding checkCertificate(Credentials credentials, Instant now) {
        X509Certificate own = credentials.certificate();
        try {
            own.verify(credentials.authority().getPublicKey());
        } catch (GeneralSecurityException e) {
            return Finding.failed("certificate", "was not signed by the authority in " + authority);
        }
        if (credentials.trust().hasRevoked(own)) {
            return Finding.failed("certificate", "has been revoked; enrol the node again, with a new key");
        }
        if (!credentials.identity().equals(node)) {
            return Finding.failed(
                    "certificate", "is for " + describe(credentials.identity()) + ", not " + describe(node));
        }
        Instant start = own.getNotBefore().toInstant();
        Instant end = credentials.validUntil();
        if (now.isBefore(start) || now.isAfter(end)) {
            return Finding.failed(
                    "certificate", "is valid only from " + start + " to " + end + "; check this machine's clock");
        }
        return now.plus(RENEW_WITHIN).isAfter(end)
                ? Finding.warning("certificate", "must be renewed by " + end)
                : Finding.ok("certificate", "for " + describe(node) + ", valid until " + end);
    }

    private Finding checkKey(Credentials credentials) throws GeneralSecurityException, IOException {
        String algorithm = credentials.key().getAlgorithm();
        Signature signature = Signature.getInstance(
                switch (algorithm) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA" -> "SHA256withRSA";
                    default -> algorithm;
                });
        signature.initSign(credentials.key());
        byte[] signed = signature.sign();
        signature.initVerify(credentials.certificate().getPublicKey());
        return signature.verify(signed)
                ? checkPrivacy("private key", key)
                : Finding.failed("private key", key + " does not belong to " + certificate);
    }

    static Finding secret(String subject, Path file) {
        return Finding.of(
                subject,
                () -> Files.readAllBytes(file).length < LEAST_SECRET_BYTES
                        ? Finding.failed(subject, file + " must hold at least " + LEAST_SECRET_BYTES + " random bytes")
                        : checkPrivacy(subject, file));
    }

    static Finding tokens(Path file, Instant now) {
        return Finding.of("tokens", () -> {
            IssuedTokens issued = IssuedTokens.read(file);
            if (!issued.faultyLines().isEmpty()) {
                return Finding.failed("tokens", issued.faultsOf(file));
            }
            return issued.grants().values().stream().anyMatch(grant -> now.isBefore(grant.expiry()))
                    ? Finding.ok("tokens", file.toString())
                    : Finding.warning(
                            "tokens", issued.grants().isEmpty() ? "no analyst has one yet" : "all have expired");
        });
    }

    private static Finding checkPrivacy(String subject, Path file) throws IOException {
        return Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)
                ? Finding.warning(subject, "every user of this machine can read " + file)
                : Finding.ok(subject, file.toString());
    }

    private static String describe(Identity identity) {
        return identity.role().name().toLowerCase(Locale.ROOT) + " " + identity.name();
    }
}
