package org.larkspur.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.BitSet;
import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.gate.Rules;
import org.larkspur.gate.SideEvidence;
import org.larkspur.site.memory.CohortName;

/** What earlier passes showed that saves later ones work. Nothing here grows with the rows, and all of it may be lost. */
final class ScanStatistics {
    private static final int MOST_BYTES_OF_SIDES = 16 << 20;
    private static final int MOST_WATCHED_WORDS = 1 << 20;
    private static final int ENTRY_WORDS = 64;

    private final SlowPaths slowPaths = new SlowPaths();
    private final Cache<Side, SideEvidence> sides = Caffeine.newBuilder()
            .maximumWeight(MOST_BYTES_OF_SIDES)
            .<Side, SideEvidence>weigher((_, evidence) -> (int) Math.min(Integer.MAX_VALUE, evidence.bytes()))
            .executor(Runnable::run)
            .build();
    private final Cache<RepeatedProduct, BitSet> watched = Caffeine.newBuilder()
            .maximumWeight(MOST_WATCHED_WORDS)
            .<RepeatedProduct, BitSet>weigher((_, cells) -> cells.size() / Long.SIZE + ENTRY_WORDS)
            .executor(Runnable::run)
            .build();

    /**
     * A dataset's columns, or a {@link PreparedTable}'s, on a cohort's rows.
     *
     * @param stored whether they were seen through a {@link PanelLayout}. A prepared copy of a dataset has the same lineage,
     *     but no pivots and no blanks.
     */
    record Side(CohortName cohort, Lineage columns, boolean stored, BitSet surveyed, Rules rules) {}

    /** The products of one shape that an attempt asks for, iteration after iteration. */
    record RepeatedProduct(AttemptId attempt, CohortName cohort, int wideCols, int narrowCols, boolean released) {}

    SlowPaths slowPaths() {
        return slowPaths;
    }

    Optional<SideEvidence> evidence(Side side) {
        return Optional.ofNullable(sides.getIfPresent(side));
    }

    /** The evidence must be of a whole pass, and must not change afterwards. */
    void remember(Side side, SideEvidence evidence) {
        sides.put(side, evidence);
    }

    /** The cells that were hard to certify last time. Counting them exactly from the start saves a second pass. */
    BitSet watched(RepeatedProduct product) {
        BitSet cells = watched.getIfPresent(product);
        return cells == null ? new BitSet(0) : cells;
    }

    void watch(RepeatedProduct product, BitSet cells) {
        if (cells.isEmpty()) {
            watched.invalidate(product);
        } else {
            watched.put(product, cells);
        }
    }
}
