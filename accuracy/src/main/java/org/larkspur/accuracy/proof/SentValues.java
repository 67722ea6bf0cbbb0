package org.larkspur.accuracy.proof;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.ranges.RangedMatrix;

/**
 * The radii of the central values in one run's recipes. Recipes go by their values' bits, and may cut cells from a row of them, so a
 * cell gets the widest radius of any with the same bits.
 */
final class SentValues {
    /** The constants that rewrites and identities go by. */
    private static final Set<Double> TAKEN_FOR_EXACT = Set.of(0.0, 1.0, 2.0);

    private static final int MOST_CELLS = 1 << 16;
    private static final String LOOKALIKE = "a rounded value in its rows has the bits of another";

    private final Map<Double, Double> radii = new HashMap<>();
    private final Set<Double> relied = new HashSet<>();
    private final Set<Lineage> ofLoop = new HashSet<>();

    void add(RangedMatrix value, boolean restsOnLoop) {
        if (restsOnLoop) {
            ofLoop.add(value.value().lineage());
        }
        if (value.isExact() || (restsOnLoop && value.rows() > 1)) {
            return;
        }
        double[] cells = value.value().values();
        Unproved.unless(
                !Arrays.stream(cells).allMatch(cell -> cell == cells[0] && TAKEN_FOR_EXACT.contains(Math.abs(cell))),
                LOOKALIKE);
        for (int at = 0; at < cells.length; at++) {
            double cell = cells[at] + 0.0;
            double radius = restsOnLoop
                    ? Double.POSITIVE_INFINITY
                    : value.full().get(at).radiusAbout(cell);
            if (!(radius <= radii.getOrDefault(cell, 0.0))) {
                Unproved.unless(!relied.contains(cell), LOOKALIKE);
                radii.put(cell, Double.isNaN(radius) ? Double.POSITIVE_INFINITY : radius);
            }
        }
        Unproved.unless(radii.size() <= MOST_CELLS, "its rows rest on too many rounded values");
    }

    /** The run is unproved if a wider one turns up later. */
    double radiusOf(double cell) {
        relied.add(cell + 0.0);
        return radiusSoFar(cell);
    }

    /** For a value that is asked about each time that it is used. */
    double radiusSoFar(double cell) {
        return radii.getOrDefault(cell + 0.0, 0.0);
    }

    boolean restsOnLoop(Fragment aggregate) {
        return RowExpr.inputsFirst(aggregate.roots()).stream()
                .flatMap(node -> CanonicalText.broadcastOf(node.op()).stream())
                .anyMatch(this::restsOnLoop);
    }

    boolean restsOnLoop(Matrix sent) {
        return ofLoop.contains(sent.lineage())
                || Arrays.stream(sent.values()).anyMatch(cell -> Double.isInfinite(radiusSoFar(cell)));
    }
}
