package org.larkspur.algebra.catalog;

import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * What a site announces about linking.
 *
 * @param sharesWith the partners to which it gives its borrowers, or {@code "*"} for all
 * @param follows for each of its own datasets that is to be linked, the lenders' dataset whose rows it follows
 * @param failures the links that it has given up, until one of the two sites publishes again or changes its policy
 */
public record LinkTerms(Set<String> sharesWith, Map<DatasetName, DatasetName> follows, Set<Failure> failures) {
    public static final LinkTerms NONE = new LinkTerms(Set.of(), Map.of(), Set.of());

    /** @param version the lender's */
    public record Failure(SiteId peer, DatasetName dataset, DataVersion version) {}

    public LinkTerms {
        sharesWith = Set.copyOf(sharesWith);
        follows = Map.copyOf(follows);
        failures = Set.copyOf(failures);
    }

    public boolean sharesWith(SiteId partner) {
        return sharesWith.contains("*") || sharesWith.contains(partner.name());
    }
}
