package org.larkspur.site.policy;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.Lineage;

/** The certified groups as one check sees them. It notes those that are still to be certified, and the check is then run again. */
final class Certificates {
    private final Certifier certifier;
    private final Map<Lineage, CompletableFuture<CertifiedGroups>> surveyed;
    private final Map<Lineage, GroupedVariable> missing = new LinkedHashMap<>();

    /** @param surveyed for this step. All are complete */
    Certificates(Certifier certifier, Map<Lineage, CompletableFuture<CertifiedGroups>> surveyed) {
        this.certifier = certifier;
        this.surveyed = surveyed;
    }

    /** @throws Denial if its survey has failed */
    Optional<CertifiedGroups> of(GroupedVariable subject) {
        Lineage name = subject.lineage();
        if (surveyed.containsKey(name)) {
            return Optional.of(Denial.unlessDone(surveyed.get(name)));
        }
        Optional<CertifiedGroups> known = missing.containsKey(name) ? Optional.empty() : certifier.known(subject);
        if (known.isEmpty()) {
            missing.put(name, subject);
        }
        return known;
    }

    Collection<GroupedVariable> missing() {
        return missing.values();
    }
}
