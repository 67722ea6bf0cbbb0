package org.larkspur.accuracy;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Rounding;
import org.larkspur.planner.physical.CallSite;

/**
 * Finds the cells of aggregates that are nothing but rounding, such as the variance of a constant column. A script that
 * divides by one gets the same result in every perturbed run, though another engine may find the cell to be zero. So one
 * more run is given zeros there. A loop's residual is meant to sink, and its many cells are never all zero at once. So after
 * a call site's first aggregates, only those count whose cells are all the same rounding.
 */
final class NoisyAggregates {
    private static final long MOST_CELLS = 1 << 20;

    /** A call site's first aggregates of up to this size are noted, however much room earlier ones have taken. */
    private static final int CELLS_ALWAYS_NOTED = 4096;

    /** A cell is noise if a perturbed run moves it by this share. */
    private static final double MOVED = 1.0 / 16;

    private static final int FIRST_TURNS = 2;

    private static final int MOST_TURNS = 32;

    private record Origin(CallSite site, long code) {}

    /** Runs are compared by this and not by order, since two aggregates may be one and the same in only some of them. */
    private record Turn(Origin origin, long turns) {}

    private final Map<Origin, Set<Lineage>> recipes = new HashMap<>();
    private final Map<Turn, Matrix> noted = new HashMap<>();
    private final Map<Turn, BitSet> zeros = new HashMap<>();

    /** A recipe that has been given zeros gets them whenever it is asked for again. */
    private final Map<Lineage, BitSet> zeroed = new HashMap<>();

    private long cells;

    /** Notes the run's next aggregate, and returns what the run is to take for it. */
    Matrix next(Rounding.Asking place, Fragment aggregate, Matrix value) {
        Origin origin = new Origin(CallSite.of(place.line(), aggregate), place.code());
        Turn turn = new Turn(origin, place.turns());
        Lineage recipe = aggregate.lineage();
        Set<Lineage> earlier = recipes.computeIfAbsent(origin, _ -> new HashSet<>());
        boolean isEarly = earlier.size() < FIRST_TURNS;
        boolean counts =
                earlier.size() < MOST_TURNS && earlier.add(recipe) && (isEarly || isOneRounding(value.values()));
        boolean hasRoom = cells < MOST_CELLS || (isEarly && value.values().length <= CELLS_ALWAYS_NOTED);
        if (counts && hasRoom && noted.putIfAbsent(turn, value) == null) {
            cells += value.values().length;
        }
        BitSet noise = zeroed.computeIfAbsent(recipe, _ -> zeros.get(turn));
        if (noise == null) {
            return value;
        }
        double[] kept = value.values().clone();
        noise.stream().forEach(cell -> kept[cell] = 0);
        return new Matrix(value.rows(), value.cols(), kept);
    }

    /** For a run that is yet to start, with zeros where this run's cells differ from the others' by much. */
    NoisyAggregates zeroedWhereMovedBy(List<NoisyAggregates> perturbed) {
        NoisyAggregates next = new NoisyAggregates();
        perturbed.forEach(run -> run.noted.forEach((turn, theirs) -> {
            double[] own = noted.getOrDefault(turn, theirs).values();
            for (int i = 0; i < own.length; i++) {
                // A table has zeros as a rule, such as the variance of a flag within its own cohort.
                if ((own[i] != 0 || own.length == 1)
                        && Math.abs(theirs.values()[i] - own[i]) > MOVED * Math.abs(own[i])) {
                    next.zeros.computeIfAbsent(turn, _ -> new BitSet()).set(i);
                }
            }
        }));
        return next;
    }

    private static boolean isOneRounding(double[] values) {
        for (double cell : values) {
            if (Math.abs(cell) != Math.abs(values[0])) {
                return false;
            }
        }
        return values.length > 1;
    }

    boolean hasZerosOf(NoisyAggregates other) {
        return zeros.equals(other.zeros);
    }

    boolean hasZeros() {
        return !zeros.isEmpty();
    }
}
