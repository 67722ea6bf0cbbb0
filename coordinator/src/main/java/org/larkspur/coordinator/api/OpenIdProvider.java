package org.larkspur.coordinator.api;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * An OpenID Connect provider whose ID tokens the coordinators accept.
 *
 * @param clientId under which Larkspur is registered there
 * @param nameClaim the claim that holds the analyst's name, such as {@code email}
 * @param analysts the names for which it may vouch. One that begins with {@code *} stands for all that end alike
 * @param namesAreVerified the operator's word that users cannot choose their addresses, for a provider whose tokens do not say
 * @param subjects by name, the account that it belongs to, in place of the one that first signed in under it
 */
public record OpenIdProvider(
        URI issuer,
        String clientId,
        String nameClaim,
        List<String> analysts,
        boolean namesAreVerified,
        Map<String, String> subjects) {
    private static final Set<String> THIS_MACHINE = Set.of("localhost", "127.0.0.1", "[::1]");

    public OpenIdProvider {
        String host = issuer.getHost();
        if (host == null || !("https".equals(issuer.getScheme()) || THIS_MACHINE.contains(host))) {
            throw new IllegalArgumentException("the issuer " + issuer + " must be an https:// address");
        }
        if (clientId.isBlank() || nameClaim.isBlank()) {
            throw new IllegalArgumentException("the issuer " + issuer + " needs a client_id and a name_claim");
        }
        analysts = List.copyOf(analysts);
        subjects = Map.copyOf(subjects);
    }

    boolean mayVouchFor(String name) {
        return analysts.stream().anyMatch(listed -> matches(listed, name));
    }

    /** Whether the operator has given it this very name, or the whole domain of this address. */
    boolean isGiven(String name) {
        return analysts.stream()
                .anyMatch(listed -> listed.equals(name) || (listed.contains("@") && matches(listed, name)));
    }

    private static boolean matches(String listed, String name) {
        String pattern = withDomainInLowerCase(listed);
        String address = withDomainInLowerCase(name);
        return listed.startsWith("*")
                ? name.endsWith(listed.substring(1)) || address.endsWith(pattern.substring(1))
                : address.equals(pattern);
    }

    private static String withDomainInLowerCase(String name) {
        int at = name.lastIndexOf('@');
        return at < 0 ? name : name.substring(0, at) + name.substring(at).toLowerCase(Locale.ROOT);
    }
}
