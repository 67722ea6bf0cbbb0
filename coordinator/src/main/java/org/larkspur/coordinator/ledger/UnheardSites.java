package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.LedgerProgress;

/**
 * A value in the ledger that lists the sites which were down when it went on from disks that may have been put back. Any of them may have
 * seen a later ledger. Such a site is told nothing of this ledger's progress, so it still remembers the other's when it is asked.
 */
record UnheardSites(Map<String, Question> questions) {
    static final UnheardSites NONE = new UnheardSites(Map.of());
    private static final String KEY = "ledger/unheard-sites";

    /**
     * Whether a site has seen more than the ledger held when it went on.
     *
     * @param sawMore the site has said so
     */
    record Question(LedgerProgress held, LastBeginning last, boolean sawMore) {}

    UnheardSites {
        questions = Collections.unmodifiableMap(new TreeMap<>(questions));
    }

    static UnheardSites in(JobTable table) throws IOException {
        byte[] stored = table.valuesWithPrefix(KEY).get(KEY);
        return stored == null ? NONE : LedgerEntry.JSON.readValue(stored, UnheardSites.class);
    }

    Command.Put put() throws IOException {
        return new Command.Put(KEY, LedgerEntry.JSON.writeValueAsBytes(this));
    }

    /** With the sites that are silent now. An earlier question stands, unless the operator has restored the ledger since. */
    UnheardSites and(Map<SiteId, Optional<SiteReport>> reports, LedgerProgress held, LastBeginning last) {
        Map<String, Question> next = new TreeMap<>(questions);
        next.values()
                .removeIf(earlier -> last.lossMillis() > 0 && !earlier.last().equals(last));
        reports.forEach((site, report) -> {
            if (report.isEmpty()) {
                next.putIfAbsent(site.name(), new Question(held, last, false));
            }
        });
        return new UnheardSites(next);
    }

    /** Without the sites that have seen nothing later. */
    UnheardSites after(Map<SiteId, Optional<SiteReport>> reports) {
        Map<String, Question> next = new TreeMap<>(questions);
        reports.forEach((site, report) -> report.ifPresent(said -> next.computeIfPresent(
                site.name(),
                (_, asked) -> asked.sawMore() || said.isAheadOf(asked.held(), asked.last())
                        ? new Question(asked.held(), asked.last(), true)
                        : null)));
        return new UnheardSites(next);
    }

    /** With a site that has told of a later ledger unasked. */
    UnheardSites withAhead(SiteId site, LedgerProgress held, LastBeginning last) {
        Map<String, Question> next = new TreeMap<>(questions);
        next.put(site.name(), new Question(held, last, true));
        return new UnheardSites(next);
    }

    boolean includes(SiteId site) {
        return questions.containsKey(site.name());
    }

    boolean includesAnyOf(Collection<SiteId> sites) {
        return sites.stream().anyMatch(this::includes);
    }

    /** Those that have turned out to know of a later ledger. */
    List<String> ahead() {
        return questions.keySet().stream()
                .filter(site -> questions.get(site).sawMore())
                .toList();
    }
}
