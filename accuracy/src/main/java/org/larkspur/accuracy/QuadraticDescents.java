package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.larkspur.language.LoopOperation;

/**
 * Tells, from the values alone, which vectors of a run's loops descend a convex quadratic, as the iterate of conjugate gradient
 * does. Such a loop has one place to end, so it does not matter if rounding sends two runs there by different ways.
 *
 * <p>It looks for an iterate and a residual. In every turn their steps must be related by a symmetric definite matrix, the
 * iterate's step must end where the new residual is orthogonal to it, and in the end the residual must have vanished. Any
 * other vector that is so related to that residual has one place to end too. A curved loss fails this as soon as it is more than
 * rounding away from a quadratic ({@code journal/1610}).
 */
final class QuadraticDescents {
    /** The error that a cell may have, as a share of the largest that it has been. */
    private static final double ROUNDING = 0x1p-40;

    /** What is left of a residual that has vanished, or of its part along a step. */
    private static final double NEGLIGIBLE = 0x1p-20;

    /** Along a direction that is so much flatter than the steepest, the residual does not hold a vector in place. */
    private static final double FLAT = 0x1p-30;

    /** An operation that is in no loop takes no room for its cells. */
    private static final int TURNS_UNWATCHED = 2;

    private static final int MOST_OPERATIONS = 1 << 12;
    private static final int MOST_WATCHED = 32;
    private static final int MOST_CELLS = 1 << 11;

    private final Map<LoopOperation, Sequence> sequences = new HashMap<>();
    private final List<Sequence> watched = new ArrayList<>();

    /** Notes an operation's next value, which must not change afterwards. */
    void note(LoopOperation operation, double[] value) {
        if (value.length > MOST_CELLS || (sequences.size() == MOST_OPERATIONS && !sequences.containsKey(operation))) {
            return;
        }
        Sequence sequence = sequences.computeIfAbsent(operation, _ -> new Sequence());
        if (sequence.turns++ == TURNS_UNWATCHED) {
            watch(sequence, value);
        } else if (!sequence.relations.isEmpty()) {
            sequence.moveTo(value);
            for (Relation relation : List.copyOf(sequence.relations)) {
                Sequence other = relation.otherThan(sequence);
                if (other.turns == sequence.turns ? !relation.holdsInThisTurn() : other.turns != sequence.turns - 1) {
                    sequence.relations.remove(relation);
                    other.relations.remove(relation);
                }
            }
        }
    }

    /** Whether the operation's value must end where it did, by whichever way it goes. */
    boolean hasOneEnd(LoopOperation operation) {
        Sequence sequence = sequences.get(operation);
        return sequence != null
                && (sequence.isVanishedResidual()
                        || sequence.relations.stream()
                                .filter(Relation::heldToTheEnd)
                                .map(relation -> relation.otherThan(sequence))
                                .anyMatch(other -> other.isVanishedResidual() && other.movedWherever(sequence)));
    }

    private void watch(Sequence sequence, double[] value) {
        watched.removeIf(Sequence::retireIfUnrelated);
        if (watched.size() < MOST_WATCHED) {
            sequence.startAt(value);
            for (Sequence other : watched) {
                if (other.turns == sequence.turns && other.value.length == value.length) {
                    Relation relation = new Relation(sequence, other);
                    sequence.relations.add(relation);
                    other.relations.add(relation);
                }
            }
            watched.add(sequence);
        }
    }

    private static double dot(double[] x, double[] y) {
        double sum = 0;
        for (int i = 0; i < x.length; i++) {
            sum += x[i] * y[i];
        }
        return sum;
    }

    /** The values that one operation gives, turn after turn. */
    private static final class Sequence {
        private static final double[] NONE = {};

        private final List<Relation> relations = new ArrayList<>();
        private long turns;
        private double[] value = NONE;
        private double[] step = NONE;
        private double[] stepBefore = NONE;
        private double[] largest = NONE;
        private double[] travelled = NONE;

        void startAt(double[] first) {
            value = first;
            step = new double[first.length];
            stepBefore = new double[first.length];
            largest = new double[first.length];
            travelled = new double[first.length];
            moveTo(first);
        }

        void moveTo(double[] next) {
            double[] spare = stepBefore;
            stepBefore = step;
            step = spare;
            for (int i = 0; i < next.length; i++) {
                step[i] = next[i] - value[i];
                largest[i] = Math.max(largest[i], Math.abs(next[i]));
                travelled[i] += Math.abs(step[i]);
            }
            value = next;
        }

        /** Gives up its cells if it has no relation, and can get none any more. */
        boolean retireIfUnrelated() {
            boolean unrelated = relations.isEmpty() && turns > TURNS_UNWATCHED + 1;
            if (unrelated) {
                startAt(NONE);
            }
            return unrelated;
        }

        /** How much its own rounding may add to a product of its value, or of one of its steps, with a vector. */
        double errorAgainst(double[] vector) {
            double sum = 0;
            for (int i = 0; i < vector.length; i++) {
                sum += largest[i] * Math.abs(vector[i]);
            }
            return ROUNDING * sum;
        }

        boolean isVanishedResidual() {
            return dot(value, value) < NEGLIGIBLE * NEGLIGIBLE * dot(largest, largest)
                    && relations.stream()
                            .anyMatch(relation -> relation.heldToTheEnd() && relation.residuals.contains(this));
        }

        boolean movedWherever(Sequence other) {
            return IntStream.range(0, travelled.length).allMatch(i -> travelled[i] > 0 || other.travelled[i] == 0);
        }
    }

    /** Two sequences, each of whose steps has so far been a symmetric definite matrix times the other's. */
    private static final class Relation {
        private final Sequence x;
        private final Sequence y;

        /** Those of the two that each step of the other has left orthogonal to it. */
        private final List<Sequence> residuals;

        private double sign;
        private double steepestAlongX;
        private double steepestAlongY;

        Relation(Sequence x, Sequence y) {
            this.x = x;
            this.y = y;
            this.residuals = new ArrayList<>(List.of(x, y));
        }

        Sequence otherThan(Sequence one) {
            return one == x ? y : x;
        }

        boolean heldToTheEnd() {
            return x.turns == y.turns && sign != 0;
        }

        /** Every test is false of NaN, and so of whatever has overflowed. */
        boolean holdsInThisTurn() {
            double curvature = dot(x.step, y.step);
            double error = x.errorAgainst(y.step) + y.errorAgainst(x.step);
            if (sign == 0 && NEGLIGIBLE * Math.abs(curvature) > error) {
                sign = Math.signum(curvature);
            }
            residuals.removeIf(residual -> !(Math.abs(dot(residual.value, otherThan(residual).step))
                    <= NEGLIGIBLE * Math.abs(curvature) + error));
            double asymmetry = Math.abs(dot(x.step, y.stepBefore) - dot(x.stepBefore, y.step));
            return sign != 0
                    && Double.isFinite(error)
                    && asymmetry <= error + x.errorAgainst(y.stepBefore) + y.errorAgainst(x.stepBefore)
                    && isDefinite(sign * curvature, error);
        }

        private boolean isDefinite(double curvature, double error) {
            double alongX = dot(x.step, x.step);
            double alongY = dot(y.step, y.step);
            if (curvature > error) {
                steepestAlongX = Math.max(steepestAlongX, (curvature - error) / alongX);
                steepestAlongY = Math.max(steepestAlongY, (curvature - error) / alongY);
            }
            return curvature + error >= FLAT * Math.max(steepestAlongX * alongX, steepestAlongY * alongY);
        }
    }
}
