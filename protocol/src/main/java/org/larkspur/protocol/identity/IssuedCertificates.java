package org.larkspur.protocol.identity;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.larkspur.protocol.disk.Durable;

/** The authority's copies of the certificates that it has signed. A renewal keeps the key, so one key may have several. */
final class IssuedCertificates {
    private final Path folder;

    IssuedCertificates(Path authorityFolder) throws IOException {
        this.folder = Durable.createFolder(authorityFolder.resolve("issued"));
    }

    void add(X509Certificate certificate) throws IOException {
        String serial = certificate.getSerialNumber().toString(16);
        Path draft = folder.resolve(serial + ".draft");
        Pem.write(draft, certificate);
        Durable.move(draft, folder.resolve(serial + ".pem"));
    }

    List<X509Certificate> withKey(PublicKey key) throws IOException {
        List<X509Certificate> found = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*.pem")) {
            for (Path file : files) {
                X509Certificate certificate = Pem.readCertificate(file);
                if (Arrays.equals(certificate.getPublicKey().getEncoded(), key.getEncoded())) {
                    found.add(certificate);
                }
            }
        }
        return found;
    }
}
