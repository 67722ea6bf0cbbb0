package org.larkspur.protocol.identity;

import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/** The common name and the organizational unit of a node's certificate. */
public record Identity(String name, Role role) {
    /** @throws IllegalArgumentException unless the subject has exactly one name and one known role */
    public static Identity of(X509Certificate certificate) {
        try {
            List<Rdn> subject =
                    new LdapName(certificate.getSubjectX500Principal().getName()).getRdns();
            return new Identity(
                    only(subject, "CN"), Role.valueOf(only(subject, "OU").toUpperCase(Locale.ROOT)));
        } catch (InvalidNameException e) {
            throw new IllegalArgumentException("the certificate's subject cannot be read", e);
        }
    }

    private static String only(List<Rdn> subject, String type) {
        List<Rdn> found = subject.stream()
                .filter(part -> part.getType().equalsIgnoreCase(type))
                .toList();
        if (found.size() != 1) {
            throw new IllegalArgumentException("a node's certificate has exactly one " + type);
        }
        return found.getFirst().getValue().toString();
    }
}
