package org.larkspur.protocol.identity;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import org.larkspur.protocol.disk.Durable;

/** Certificates and PKCS #8 keys as PEM files. */
final class Pem {
    private static final int LINE_LENGTH = 64;

    private Pem() {}

    static X509Certificate readCertificate(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not a PEM certificate", e);
        }
    }

    static X509CRL readRevoked(Path file, X509Certificate authority) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            X509CRL list = (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(in);
            list.verify(authority.getPublicKey());
            return list;
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not a revocation list of this authority", e);
        }
    }

    static PrivateKey readKey(Path file, X509Certificate certificate) throws IOException {
        try {
            String body = Files.readString(file).replaceAll("-----[A-Z ]+-----", "");
            return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(body)));
        } catch (GeneralSecurityException | IllegalArgumentException | CharacterCodingException e) {
            throw new IOException(file + " is not an unencrypted PKCS #8 key in PEM", e);
        }
    }

    static void write(Path file, X509Certificate certificate) throws IOException {
        try {
            write(file, "CERTIFICATE", certificate.getEncoded());
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot encode the certificate for " + file, e);
        }
    }

    /** The file is closed to other users before the key goes into it. */
    static void write(Path file, PrivateKey key) throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        write(file, "PRIVATE KEY", key.getEncoded());
    }

    /** Writes in place, so that the file keeps its owner and mode, and returns once it is on the disk. */
    static void write(Path file, String label, byte[] der) throws IOException {
        Durable.sync(Files.writeString(file, armour(label, der)));
        Durable.sync(file.toAbsolutePath().getParent());
    }

    static String armour(String label, byte[] der) {
        String body = Base64.getMimeEncoder(LINE_LENGTH, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }
}
