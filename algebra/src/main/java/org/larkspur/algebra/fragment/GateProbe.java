package org.larkspur.algebra.fragment;

import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowOp;

/**
 * The question that a script's {@code probe} asks: would the gates count these rows? A centralized run has no gates, so
 * there is nothing for the answer to agree with, and the accuracy check takes it as given. It still checks each count that
 * the script then takes. To a gate a probe is a maximum like any other.
 */
public final class GateProbe {
    private static final double MARK = 0x1.5p-300;

    /** Where a site that approves its scripts wants enough of the rows, or none. */
    public enum Reach {
        /** In each part by which it would judge their count. */
        COHORT,
        /** Only among all its rows. */
        SITE
    }

    private GateProbe() {}

    /** A probe is the maximum of a condition joined by {@code &} to this number, which counts as true. */
    public static double mark(Reach reach) {
        return switch (reach) {
            case COHORT -> MARK;
            case SITE -> 3 * MARK;
        };
    }

    public static boolean is(Fragment fragment) {
        return reachOf(fragment).isPresent();
    }

    /** Whether the answer is the sites' decision, as a probe's is and a list of groups. */
    public static boolean asksForADecision(Fragment fragment) {
        return fragment instanceof Fragment.Groups || is(fragment);
    }

    /** Empty if the fragment is no probe. */
    public static Optional<Reach> reachOf(Fragment fragment) {
        if (fragment instanceof Fragment.Extremes probe
                && probe.input().op() instanceof RowOp.Binary(BinaryOp function)
                && function == BinaryOp.AND
                && probe.input().input(1).op() instanceof RowOp.Constant(Matrix given)
                && given.cols() == 1) {
            return Stream.of(Reach.values())
                    .filter(reach -> mark(reach) == given.get(0, 0))
                    .findAny();
        }
        return Optional.empty();
    }
}
