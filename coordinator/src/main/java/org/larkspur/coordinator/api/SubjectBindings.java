package org.larkspur.coordinator.api;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.NotLeading;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which account at a provider each name belongs to. An address can pass to another person, and an account's subject cannot.
 * The ledger keeps the subject that first signs in under a name, and only the operator's settings can replace it.
 */
final class SubjectBindings {
    private static final Logger LOG = LoggerFactory.getLogger(SubjectBindings.class);

    private final Ledger ledger;
    private final Supplier<LeaderTerm> lead;
    private final TokenRegistry issued;

    SubjectBindings(Ledger ledger, Supplier<LeaderTerm> lead, TokenRegistry issued) {
        this.issued = issued;
        this.ledger = ledger;
        this.lead = lead;
    }

    /**
     * @throws Rejection if the name is another subject's, or an issued token's
     * @throws NotLeading if only the leader can tell
     */
    void require(OpenIdProvider provider, String name, String subject) {
        if (!provider.subjects().getOrDefault(name, subject).equals(subject)) {
            throw taken(provider, name, subject);
        }
        if (!provider.subjects().containsKey(name) && !provider.isGiven(name) && issued.mayName(name)) {
            throw taken(provider, name, subject);
        }
        // A provider may give each client other subjects.
        String key = "subjects/%s %s %s".formatted(name, provider.issuer(), provider.clientId());
        byte[] wanted = subject.getBytes(StandardCharsets.UTF_8);
        if (Arrays.equals(boundUnder(key), wanted)) {
            return;
        }
        LeaderTerm term = lead.get();
        synchronized (this) {
            byte[] bound = boundUnder(key);
            if (bound == null && !provider.subjects().containsKey(name) && isHeldOtherwise(provider, name, wanted)) {
                throw taken(provider, name, subject);
            }
            if (bound == null || provider.subjects().containsKey(name)) {
                term.commit(new Command.Put(key, wanted), Map.of());
            } else if (!Arrays.equals(bound, wanted)) {
                throw taken(provider, name, subject);
            }
        }
    }

    /** By an account that signed in at another provider or through another client. */
    private boolean isHeldOtherwise(OpenIdProvider provider, String name, byte[] subject) {
        String anywhere = "subjects/" + name + " ";
        return !ledger.valuesWithPrefix(anywhere).isEmpty()
                && ledger.valuesWithPrefix(anywhere + provider.issuer() + " ").values().stream()
                        .noneMatch(bound -> Arrays.equals(bound, subject));
    }

    private byte[] boundUnder(String key) {
        return ledger.valuesWithPrefix(key).get(key);
    }

    private static Rejection taken(OpenIdProvider provider, String name, String subject) {
        LOG.warn("another account at {} has signed in as {}, and is refused", provider.issuer(), name);
        return Rejection.forbidden(
                "the name %s belongs to another account. If it and its jobs are yours, ask the operator to add \"%1$s\": \"%s\" to the \"subjects\" of %s"
                        .formatted(name, subject, provider.issuer()));
    }
}
