package org.larkspur.protocol.identity;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.pkcs.PKCS10CertificationRequest;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequest;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequestBuilder;
import org.bouncycastle.util.encoders.DecoderException;
import org.larkspur.algebra.Sha256;
import org.larkspur.protocol.disk.Durable;

/** A PKCS #10 request, by which a node is enrolled without its private key ever leaving it. */
public record SigningRequest(String name, PublicKey key) {
    public static final String FILE = "request.csr";

    /** Makes a key, and writes it and a request for its certificate into the folder. */
    public static SigningRequest create(String name, Path folder) throws IOException {
        KeyPair keys = Authority.newKeys();
        try {
            PKCS10CertificationRequest request = new JcaPKCS10CertificationRequestBuilder(
                            new X500NameBuilder().addRDN(BCStyle.CN, name).build(), keys.getPublic())
                    .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
            Durable.createFolder(folder);
            Pem.write(folder.resolve(Credentials.KEY_FILE), keys.getPrivate());
            Pem.write(folder.resolve(FILE), "CERTIFICATE REQUEST", request.getEncoded());
            return new SigningRequest(name, keys.getPublic());
        } catch (OperatorCreationException e) {
            throw new IllegalStateException("cannot sign a request", e);
        }
    }

    /** Fails unless whoever made the request held the key in it. */
    public static SigningRequest read(Path file) throws IOException {
        try (PEMParser pem = new PEMParser(new StringReader(Files.readString(file, StandardCharsets.ISO_8859_1)))) {
            if (!(pem.readObject() instanceof PKCS10CertificationRequest request)) {
                throw new IOException(file + " is not a PEM signing request");
            }
            PublicKey key = new JcaPKCS10CertificationRequest(request).getPublicKey();
            if (!request.isSignatureValid(new JcaContentVerifierProviderBuilder().build(key))) {
                throw new IOException(file + " was not signed with the key in it");
            }
            RDN[] names = request.getSubject().getRDNs(BCStyle.CN);
            if (names.length != 1) {
                throw new IOException(file + " must have exactly one common name");
            }
            return new SigningRequest(names[0].getFirst().getValue().toString(), key);
        } catch (GeneralSecurityException | OperatorCreationException | PKCSException | DecoderException e) {
            throw new IOException(file + " cannot be verified", e);
        }
    }

    /** For the two parties to compare by another channel than the one that carried the request. */
    public String fingerprint() {
        return Sha256.hex(key.getEncoded());
    }
}
