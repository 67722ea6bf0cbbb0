package org.larkspur.site.moments;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.larkspur.gate.Pivots;
import org.larkspur.kernels.gram.GramSum;
import org.larkspur.site.scan.WideRows;

/** Finds, for an X'X whose pass begins, others under way with which it can share its rows' products. */
final class TableOverlaps {
    private record UnderWay(WideRows columns, OverlappingTables tables) {}

    private final List<UnderWay> underWay = new ArrayList<>();

    /**
     * Joins the first whose pivots suit the cohort, or else starts with pivots of its own.
     *
     * @param sample a few of the cohort's rows
     * @param pivots if there are any, it takes no others
     * @param rows how many the site has
     */
    synchronized OverlappingTables.Member join(
            WideRows columns, List<double[]> sample, Optional<double[]> pivots, long rows, GramSum sum) {
        for (UnderWay other : underWay) {
            if (other.columns.equals(columns)
                    && pivots.map(own -> Arrays.equals(own, other.tables.pivots()))
                            .orElseGet(() -> Pivots.suit(other.tables.pivots(), sample, columns.cols()))) {
                var member = other.tables.join(sum);
                if (member.isPresent()) {
                    return member.get();
                }
            }
        }
        var tables = new OverlappingTables(
                columns.cols() + 1, pivots.orElseGet(() -> Pivots.guess(sample, columns.cols())), rows);
        // The cohort has yet to be judged. If it has only a row or two, its pivots are those rows, and no others may
        // use them.
        if (pivots.isPresent() || sample.size() == TableConsumer.SAMPLE_ROWS) {
            underWay.add(new UnderWay(columns, tables));
        }
        return tables.join(sum).orElseThrow();
    }

    /** See {@link OverlappingTables.Member#leave}. */
    void leave(OverlappingTables.Member member) {
        try {
            member.leave();
        } finally {
            synchronized (this) {
                underWay.removeIf(other -> other.tables.isEmpty());
            }
        }
    }
}
