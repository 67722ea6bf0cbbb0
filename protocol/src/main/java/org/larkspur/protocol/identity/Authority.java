package org.larkspur.protocol.identity;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.larkspur.protocol.disk.Durable;

/** The consortium's certificate authority. A running node needs only its {@link Credentials}, never this. */
public final class Authority {
    /** A partner takes other sites' calls. That makes no site a coordinator, since every caller checks the role. */
    private static final KeyPurposeId[] BOTH_ENDS = {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};

    public static final String KEY_FILE = "ca-key.pem";

    private static final X500Name NAME = new X500Name("CN=Larkspur consortium");
    private static final Duration CLOCK_SKEW = Duration.ofHours(1);
    private static final Duration VALIDITY = Duration.ofDays(825);
    /** A renewed certificate is of no use once the authority's has run out. */
    private static final Duration OWN_VALIDITY = Duration.ofDays(3653);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final X509Certificate certificate;
    private final PrivateKey key;

    private Authority(X509Certificate certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    public static Authority create() {
        try {
            KeyPair keys = newKeys();
            X509v3CertificateBuilder draft = draft(NAME, keys.getPublic(), keys.getPublic(), OWN_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            return new Authority(sign(draft, keys.getPrivate()), keys.getPrivate());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot create a certificate authority", e);
        }
    }

    public static Authority load(Path folder) throws IOException {
        X509Certificate certificate = Pem.readCertificate(folder.resolve(Credentials.AUTHORITY_FILE));
        return new Authority(certificate, Pem.readKey(folder.resolve(KEY_FILE), certificate));
    }

    public void save(Path folder) throws IOException {
        Durable.createFolder(folder);
        Pem.write(folder.resolve(Credentials.AUTHORITY_FILE), certificate);
        Pem.write(folder.resolve(KEY_FILE), key);
    }

    public Credentials issueToSite(String name) {
        return issue(new Identity(name, Role.SITE), List.of());
    }

    /** @param hosts the DNS names and IP addresses, besides its own name, at which clients reach the coordinator */
    public Credentials issueToCoordinator(String name, List<String> hosts) {
        return issue(new Identity(name, Role.COORDINATOR), hosts);
    }

    /**
     * Certifies a key that its owner keeps, and writes the certificate and the authority's own into the folder. Only
     * the key is taken from the request: who the node is, and where, is for the authority to say.
     *
     * @param own this authority's folder
     */
    public void enrol(SigningRequest request, Identity node, List<String> hosts, Path own, Path folder)
            throws IOException {
        if (!request.name().equals(node.name())) {
            throw new IOException("the request is from " + request.name() + ", not from " + node.name());
        }
        // Analysts' clients check only the host, so such a site could pose as the coordinator there and collect their
        // tokens.
        if (node.role() == Role.SITE && !hosts.isEmpty()) {
            throw new IOException("a site's certificate names no host; --host is for coordinators");
        }
        IssuedCertificates issued = new IssuedCertificates(own);
        Trust trust = Trust.load(own.resolve(Credentials.AUTHORITY_FILE));
        if (issued.withKey(request.key()).stream().anyMatch(trust::hasRevoked)) {
            throw new IOException(
                    "the key in that request has been revoked. Delete the node's key.pem, and make a new request");
        }
        X509Certificate signed = certify(node, hosts, request.key());
        issued.add(signed);
        Durable.createFolder(folder);
        Pem.write(folder.resolve(Credentials.CERTIFICATE_FILE), signed);
        Pem.write(folder.resolve(Credentials.AUTHORITY_FILE), certificate);
    }

    /** Adds a certificate, and all others for its key, to the revocation list in this authority's folder, and returns whose it is. */
    public Identity revoke(Path certificateFile, Path folder) throws IOException {
        X509Certificate revoked = Pem.readCertificate(certificateFile);
        Set<BigInteger> serials = new TreeSet<>(
                Trust.load(folder.resolve(Credentials.AUTHORITY_FILE)).revoked());
        if (revoked.equals(certificate)) {
            throw new IOException(certificateFile + " is the authority's own certificate, and not a node's");
        }
        try {
            revoked.verify(certificate.getPublicKey());
            // Not this machine's time: a node turns everybody away under a list that lies in its future.
            Date since = certificate.getNotBefore();
            // The authority is kept offline, and a list that ran out would stop every node.
            X509v2CRLBuilder list =
                    new JcaX509v2CRLBuilder(certificate, since).setNextUpdate(certificate.getNotAfter());
            IssuedCertificates issued = new IssuedCertificates(folder);
            issued.add(revoked);
            issued.withKey(revoked.getPublicKey()).forEach(each -> serials.add(each.getSerialNumber()));
            serials.forEach(serial -> list.addCRLEntry(serial, since, CRLReason.unspecified));
            byte[] signed = list.build(signer(key)).getEncoded();
            Durable.write(
                    folder.resolve(Trust.REVOKED_FILE),
                    Pem.armour("X509 CRL", signed).getBytes(StandardCharsets.US_ASCII));
            return Identity.of(revoked);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException(certificateFile + " is not a certificate of this authority", e);
        }
    }

    private Credentials issue(Identity node, List<String> hosts) {
        KeyPair keys = newKeys();
        return new Credentials(
                new Trust(certificate, Set.of()), certify(node, hosts, keys.getPublic()), keys.getPrivate());
    }

    private X509Certificate certify(Identity node, List<String> hosts, PublicKey nodeKey) {
        X500Name subject = new X500NameBuilder()
                .addRDN(BCStyle.OU, node.role().unit())
                .addRDN(BCStyle.CN, node.name())
                .build();
        GeneralName[] names = Stream.concat(Stream.of(node.name()), hosts.stream())
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        try {
            X509v3CertificateBuilder draft = draft(subject, nodeKey, certificate.getPublicKey(), VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(BOTH_ENDS))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            return sign(draft, key);
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue a certificate to " + node.name(), e);
        }
    }

    static KeyPair newKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has the curve P-256", e);
        }
    }

    private static X509v3CertificateBuilder draft(
            X500Name subject, PublicKey subjectKey, PublicKey issuerKey, Duration validity)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        NAME,
                        new BigInteger(127, RANDOM).add(BigInteger.ONE),
                        Date.from(now.minus(CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        subjectKey)
                .addExtension(Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(subjectKey))
                .addExtension(
                        Extension.authorityKeyIdentifier, false, identifiers.createAuthorityKeyIdentifier(issuerKey));
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter().getCertificate(draft.build(signer(key)));
    }

    private static ContentSigner signer(PrivateKey key) throws OperatorCreationException {
        return new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    }
}
