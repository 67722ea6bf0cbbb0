package org.larkspur.site.moments;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.site.memory.Allowance;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.scan.Scan;

/**
 * Each attempt's {@link ComputedGram}s, until it ends. Every job of a burst computes columns of its own, and so does each of its
 * perturbed runs. In a shared cache their tables would push each other out between two iterations ({@code journal/1870}).
 */
final class ComputedGrams {
    /** More than a job has perturbed runs. A loop that changes its weights leaves old tables behind. */
    private static final int MOST_OF_AN_ATTEMPT = 48;

    /** Enough for 400 tables of 350 columns, whose cells are elsewhere. */
    private static final long MOST_BYTES = 32L << 20;

    private final Scan scan;
    private final Allowance heap = new Allowance(MOST_BYTES);
    private final Map<KeptValues, SequencedMap<Object, ComputedGram>> byAttempt = new ConcurrentHashMap<>();

    ComputedGrams(Scan scan) {
        this.scan = scan;
    }

    /** The attempt's table of that name, which may be new. Empty while there is no room for another. */
    Optional<ComputedGram> of(KeptValues attempt, Object name, int cols) {
        SequencedMap<Object, ComputedGram> grams = byAttempt.computeIfAbsent(attempt, _ -> new LinkedHashMap<>());
        Optional<ComputedGram> gram;
        boolean first;
        synchronized (grams) {
            first = grams.isEmpty();
            gram = Optional.ofNullable(grams.get(name))
                    .or(() -> attempt.closed() ? Optional.empty() : ComputedGram.ofColumns(cols, scan, heap));
            gram.ifPresent(found -> grams.putLast(name, found));
            if (grams.size() > MOST_OF_AN_ATTEMPT) {
                grams.pollFirstEntry().getValue().free();
            }
        }
        if (first) {
            attempt.whenClosed(
                    () -> Optional.ofNullable(byAttempt.remove(attempt)).ifPresent(ComputedGrams::free));
        }
        return gram;
    }

    private static void free(Map<Object, ComputedGram> grams) {
        synchronized (grams) {
            grams.values().forEach(ComputedGram::free);
        }
    }
}
