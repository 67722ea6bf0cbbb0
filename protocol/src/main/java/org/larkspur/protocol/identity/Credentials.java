package org.larkspur.protocol.identity;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.larkspur.protocol.disk.Durable;

/** What a node needs to prove who it is, and to check who others are. On disk it is a folder of three PEM files. */
public record Credentials(Trust trust, X509Certificate certificate, PrivateKey key) {
    public static final String AUTHORITY_FILE = "ca.pem";
    public static final String CERTIFICATE_FILE = "cert.pem";
    public static final String KEY_FILE = "key.pem";

    /** The key stores below never leave memory. */
    private static final char[] NO_PASSWORD = {};

    public static Credentials load(Path folder) throws IOException {
        return load(folder.resolve(AUTHORITY_FILE), folder.resolve(CERTIFICATE_FILE), folder.resolve(KEY_FILE));
    }

    public static Credentials load(Path authorityFile, Path certificateFile, Path keyFile) throws IOException {
        return load(Trust.load(authorityFile), certificateFile, keyFile);
    }

    public static Credentials load(Trust trust, Path certificateFile, Path keyFile) throws IOException {
        X509Certificate certificate = Pem.readCertificate(certificateFile);
        return new Credentials(trust, certificate, Pem.readKey(keyFile, certificate));
    }

    public void save(Path folder) throws IOException {
        Durable.createFolder(folder);
        Pem.write(folder.resolve(AUTHORITY_FILE), authority());
        Pem.write(folder.resolve(CERTIFICATE_FILE), certificate);
        Pem.write(folder.resolve(KEY_FILE), key);
    }

    public X509Certificate authority() {
        return trust.authority();
    }

    public Identity identity() {
        return Identity.of(certificate);
    }

    /** When this node's certificate expires, or the authority's if that is sooner. */
    public Instant validUntil() {
        return Collections.min(List.of(
                certificate.getNotAfter().toInstant(), authority().getNotAfter().toInstant()));
    }

    /** Presents this node's certificate, and trusts the consortium's authority alone. */
    public SSLContext sslContext() {
        try {
            KeyStore own = KeyStore.getInstance("JKS");
            own.load(null, null);
            own.setKeyEntry("node", key, NO_PASSWORD, new X509Certificate[] {certificate});
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(own, NO_PASSWORD);

            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), trust.managers().getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("the credentials of " + this + " do not make a TLS context", e);
        }
    }

    /** For an analyst, who checks the coordinators' certificates and has none to show. */
    public static SSLContext trusting(Path authorityFile) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, Trust.load(authorityFile).managers().getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(authorityFile + " does not make a TLS context", e);
        }
    }

    /** Never the key. */
    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
