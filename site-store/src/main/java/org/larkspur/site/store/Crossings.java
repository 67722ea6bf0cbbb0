package org.larkspur.site.store;

import java.util.Arrays;

/** How one column's values have moved between two versions. A row crosses the edge e if just one of its two values is at most e. */
public final class Crossings {
    /** The edges from the first number up to, and without, the second. */
    public record Span(double from, double to) {
        static final Span NONE = new Span(0, 0);

        public boolean has(double edge) {
            return from <= edge && edge < to;
        }
    }

    private final double[] lows;
    private final double[] highs;
    private int moves;

    /** @param most further moves are not counted */
    Crossings(int most) {
        this.lows = new double[most];
        this.highs = new double[most];
    }

    void add(double old, double fresh) {
        if (moves < lows.length && Math.abs(old - fresh) > 0) {
            lows[moves] = Math.min(old, fresh);
            highs[moves++] = Math.max(old, fresh);
        }
    }

    /** The span with the most rows in which every edge has been crossed by so many. */
    Span crossedBy(int least) {
        Arrays.sort(lows, 0, moves);
        Arrays.sort(highs, 0, moves);
        Span best = Span.NONE;
        Span run = Span.NONE;
        for (int rank = 0, first = -1, most = 0; rank + least <= moves; rank++) {
            // Here at least rank + least moves have begun, and at most rank have ended.
            Span own = new Span(lows[rank + least - 1], highs[rank]);
            if (own.from < own.to) {
                first = first < 0 || own.from > run.to ? rank : first;
                run = new Span(first == rank ? own.from : run.from, own.to);
                best = rank - first >= most ? run : best;
                most = Math.max(most, rank - first);
            }
        }
        return best;
    }
}
