package org.larkspur.site.policy;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** Looks for rarities beside a job's first step, and remembers what it found. */
public final class RaritySearch {
    private static final Findings.Kind<Boolean> IS_FOUND = Findings.Kind.small("rarity");

    private final PolicyChecks checks;

    public RaritySearch(PolicyChecks checks) {
        this.checks = checks;
    }

    /** The snapshot must stay pinned until this completes. */
    public CompletableFuture<Optional<Refusal>> objectionTo(List<Rarity> rarities, Snapshot snapshot) {
        if (rarities.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return checks.run(
                workspace -> rarities.stream()
                        .filter(rarity -> snapshot.withEachLender().stream()
                                .map(rows -> rows.tables().get(rarity.dataset()))
                                .anyMatch(table -> table != null && isFound(rarity, table, workspace)))
                        .map(Rarity::refusal)
                        .findFirst(),
                Optional.of(Refusal.TOO_LARGE));
    }

    private boolean isFound(Rarity rarity, Table table, Workspace workspace) {
        Lineage name = Lineage.of("rarity").add(rarity.toString()).build();
        return checks.findingsOn(table, workspace).read(IS_FOUND.about(name, 0), () -> switch (rarity) {
            case RareValue value -> value.isFoundIn(table, workspace);
            case RarePair pair -> pair.isFoundIn(table, workspace);
        });
    }
}
