package org.larkspur.site.policy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** Looks for rarities beside a job's first step, and remembers what it found for as long as the table is held. */
public final class RaritySearch {
    private static final int MOST_FINDINGS_OF_A_TABLE = 512;

    private final Map<Table, Map<Rarity, Boolean>> findings = Collections.synchronizedMap(new WeakHashMap<>());

    /** The snapshot must stay pinned until this completes. */
    public CompletableFuture<Optional<Refusal>> objectionTo(List<Rarity> rarities, Snapshot snapshot) {
        if (rarities.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return CompletableFuture.supplyAsync(
                () -> rarities.stream()
                        .filter(rarity -> snapshot.withEachLender().stream()
                                .map(rows -> rows.tables().get(rarity.dataset()))
                                .anyMatch(table -> table != null && isFound(rarity, table)))
                        .map(Rarity::refusal)
                        .findFirst(),
                Thread.ofPlatform().name("rarities").daemon()::start);
    }

    private boolean isFound(Rarity rarity, Table table) {
        Map<Rarity, Boolean> known = findings.computeIfAbsent(table, _ -> new ConcurrentHashMap<>());
        if (known.size() > MOST_FINDINGS_OF_A_TABLE) {
            known.clear();
        }
        return known.computeIfAbsent(rarity, _ -> rarity.isFoundIn(table));
    }
}
