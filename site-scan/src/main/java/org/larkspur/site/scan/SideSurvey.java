package org.larkspur.site.scan;

import java.util.Optional;
import org.larkspur.gate.Rules;
import org.larkspur.gate.SideEvidence;

/**
 * The {@link SideEvidence} of one panel on one cohort, for all the sums of a step that are taken on it. It is known from
 * an earlier pass, or else the first of those sums gathers it.
 */
final class SideSurvey {
    private final Rules rules;
    private final int cols;
    private final boolean wanted;
    private final transient ScanStatistics statistics;
    private final transient Optional<ScanStatistics.Side> name;
    private final transient Optional<SideEvidence> known;
    private boolean claimed;
    private SideEvidence gathered;

    /** @param name empty if another pass might find other values */
    SideSurvey(Rules rules, int cols, ScanStatistics statistics, Optional<ScanStatistics.Side> name) {
        this.rules = rules;
        this.cols = cols;
        this.statistics = statistics;
        this.name = name;
        this.known = name.flatMap(statistics::evidence);
        this.wanted = known.isEmpty();
    }

    /** Whether the caller is the one that has to gather it. */
    boolean claim() {
        boolean first = !claimed;
        claimed = true;
        return wanted && first;
    }

    Optional<Long> knownRows() {
        return known.map(SideEvidence::rows);
    }

    long mostBytes() {
        return SideEvidence.mostBytes(rules, cols);
    }

    /** Of the rows so far. Nothing is allocated until the consumer has been granted its memory. */
    synchronized SideEvidence gathered() {
        if (gathered == null) {
            gathered = new SideEvidence(rules, cols);
        }
        return gathered;
    }

    /** Once the pass is over. */
    SideEvidence conclude() {
        if (wanted) {
            name.ifPresent(side -> statistics.remember(side, gathered()));
        }
        return known.orElseGet(this::gathered);
    }
}
