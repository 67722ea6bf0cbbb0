package org.larkspur.accuracy.proof;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.language.RangeObserver;
import org.larkspur.planner.loops.Part;
import org.larkspur.planner.loops.Score;
import org.larkspur.planner.loops.ScoreFold;

/**
 * The central values that rest on a loop's replies, each with a ball that holds its exact value. Sums and multiples of gradients also
 * have a {@link LinearError}. All other operators get their ranges by cells, which are wider by the root of the number of cells.
 */
final class LoopValues implements ScoreFold.Vectors<LoopValues.Vector> {
    private static final RangedMatrix MINUS_ONE = RangedMatrix.exact(Matrix.scalar(-1));

    /** An operation's own rounding, and that of a factor which every engine computes alike. */
    private static final double OF_AN_OPERATION = 2 * Norms.PLACE;

    private final LoopErrors turns;
    private final ErrorSources sources;
    private final SentValues sent;
    private final ScoreFold<Vector> scores = new ScoreFold<>(this);

    /** By the very arrays, which a vector shares with its transpose. */
    private final Map<double[], Ball> balls = new WeakHashMap<>();

    private final Map<double[], Double> radiiOfConstants = new WeakHashMap<>();

    /** @param error empty unless the value is linear in the gradients */
    private record Ball(double radius, Optional<LinearError> error) {}

    record Vector(Matrix value, LinearError error, double radius) {}

    LoopValues(LoopErrors turns, SentValues sent) {
        this.turns = turns;
        this.sources = turns.sources;
        this.sent = sent;
    }

    boolean restsOnLoop(RangedMatrix value) {
        return balls.containsKey(value.value().values());
    }

    double radiusOf(RangedMatrix value) {
        Ball ball = balls.get(value.value().values());
        return ball == null ? Norms.ofRanges(value) : ball.radius;
    }

    Vector at(Score score) {
        return scores.of(score);
    }

    void broadcasts(RangedMatrix value) {
        radiiOfConstants.merge(value.value().values(), radiusOf(value), Math::max);
    }

    RangedMatrix computes(RangeObserver.Operation step, Supplier<RangedMatrix> byCells) {
        if (step.inputs().stream().noneMatch(this::restsOnLoop)) {
            return byCells.get();
        }
        if (step.inputs().stream().anyMatch(input -> restsOnLoop(input) && !Double.isFinite(radiusOf(input)))) {
            return unbounded(step.result());
        }
        boolean shared = step.inputs().stream()
                .anyMatch(input -> input.value().values() == step.result().values());
        if (shared) {
            RangedMatrix ranges = byCells.get();
            Unproved.unless(
                    step.inputs().stream()
                            .anyMatch(input -> input.value().values()
                                            == step.result().values()
                                    && Arrays.equals(
                                            input.full().low(), ranges.full().low())
                                    && Arrays.equals(
                                            input.full().high(), ranges.full().high())),
                    "rounding decides which of two values it takes");
            return ranges;
        }
        return linear(step).map(this::note).orElseGet(() -> {
            RangedMatrix ranges = byCells.get();
            return note(ranges, Math.min(Norms.ofRanges(ranges), byBalls(step, ranges)));
        });
    }

    RangedMatrix note(Vector vector) {
        balls.put(vector.value.values(), new Ball(vector.radius, Optional.of(vector.error)));
        return around(vector.value, vector.radius);
    }

    RangedMatrix note(RangedMatrix ranges, double radius) {
        if (!ranges.isExact()) {
            balls.put(ranges.value().values(), new Ball(radius, Optional.empty()));
        }
        return ranges;
    }

    /** Nothing is known of the value, nor of any that is computed from it. */
    RangedMatrix unbounded(Matrix value) {
        return note(RangedMatrix.anything(value), Double.POSITIVE_INFINITY);
    }

    /** Rounded outwards, so that no radius vanishes beside its cell. */
    static RangedMatrix around(Matrix value, double radius) {
        double[] cells = value.values();
        double[] low = new double[cells.length];
        double[] high = new double[cells.length];
        for (int cell = 0; cell < cells.length; cell++) {
            double reach = radius + Norms.PLACE * (Math.abs(cells[cell]) + radius) + Double.MIN_NORMAL;
            low[cell] = cells[cell] - reach;
            high[cell] = cells[cell] + reach;
        }
        return new RangedMatrix(value, new RangedMatrix.Ends(low, high), RangedMatrix.Ends.at(value));
    }

    private Optional<Vector> linear(RangeObserver.Operation step) {
        Object operator = step.operator().orElse(null);
        Matrix result = step.result();
        RangedMatrix first = step.inputs().getFirst();
        RangedMatrix last = step.inputs().getLast();
        if (operator == UnaryOp.NEGATE) {
            return multiple(BinaryOp.MULTIPLY, first, MINUS_ONE, result);
        } else if (operator instanceof BinaryOp function && function.adds()) {
            return vectorOf(first, result)
                    .flatMap(left -> vectorOf(last, result).map(right -> added(function, left, right, result)));
        } else if (operator == BinaryOp.MULTIPLY && !restsOnLoop(first)) {
            return multiple(BinaryOp.MULTIPLY, last, first, result);
        }
        return (operator == BinaryOp.MULTIPLY || operator == BinaryOp.DIVIDE) && !restsOnLoop(last)
                ? multiple((BinaryOp) operator, first, last, result)
                : Optional.empty();
    }

    /** Empty if the operand is not linear, or rests on the loop and is repeated to fill the result. */
    private Optional<Vector> vectorOf(RangedMatrix operand, Matrix result) {
        Ball ball = balls.get(operand.value().values());
        if (ball == null) {
            return Optional.of(constant(operand.value(), repeatedRadius(operand, result)));
        }
        return ball.error
                .filter(_ -> operand.size() == result.values().length)
                .map(error -> new Vector(operand.value(), error, ball.radius));
    }

    private double repeatedRadius(RangedMatrix operand, Matrix result) {
        return radiusOf(operand) * Math.sqrt((double) result.values().length / operand.size());
    }

    private Vector constant(Matrix value, double radius) {
        return new Vector(value, radius == 0 ? LinearError.NONE : LinearError.of(sources.add(radius)), radius);
    }

    private Vector added(BinaryOp function, Vector left, Vector right, Matrix result) {
        double own = rounding(result, left.error.length(sources) + right.error.length(sources));
        double[] sign = {function == BinaryOp.ADD ? 1 : -1};
        return bounded(result, left.error.plus(sign, right.error, sources.add(own)), left.radius + right.radius + own);
    }

    private Optional<Vector> multiple(BinaryOp function, RangedMatrix operand, RangedMatrix by, Matrix result) {
        Factor factor = Factor.of(function, by);
        return vectorOf(operand, result)
                .flatMap(vector -> sources.byGroup(factor.cells)
                        .filter(byGroup -> byGroup.length == 1 || !vector.error.lacksAGroup())
                        .map(byGroup -> times(vector, factor, byGroup, result)));
    }

    private Vector times(Vector vector, Factor factor, double[] byGroup, Matrix result) {
        double own = rounding(result, factor.largest() * vector.error.length(sources))
                + factor.spread(vector.value, vector.radius);
        return bounded(result, vector.error.times(byGroup, sources.add(own)), factor.largest() * vector.radius + own);
    }

    /** @param errors of the operands. Their multiples are rounded too */
    private static double rounding(Matrix result, double errors) {
        return OF_AN_OPERATION * (Norms.of(result.values()) + errors) + Double.MIN_NORMAL;
    }

    private Vector bounded(Matrix result, LinearError error, double byOperands) {
        Unproved.unless(
                sources.added() <= LoopErrors.MOST_SOURCES_IN_A_TURN * (sources.turns() + 8),
                "it does too much with each gradient");
        double proven = sources.turns() == 0 ? byOperands : turns.radiusOf(error);
        return new Vector(result, error, proven < byOperands ? proven : byOperands);
    }

    /** A radius from those of the operands, for the operators that commonly follow a fit. For others it is infinite. */
    private double byBalls(RangeObserver.Operation step, RangedMatrix ranges) {
        Matrix result = step.result();
        if (step.operator().isEmpty()) {
            return Math.sqrt(mostCopies(ranges))
                    * Norms.of(
                            step.inputs().stream().mapToDouble(this::radiusOf).toArray());
        } else if (!(step.operator().get() instanceof BinaryOp function)) {
            return Double.POSITIVE_INFINITY;
        } else if (function.adds()) {
            return step.inputs().stream()
                            .mapToDouble(input -> repeatedRadius(input, result))
                            .sum()
                    + rounding(result, 0);
        } else {
            int at = function == BinaryOp.MULTIPLY && !restsOnLoop(step.inputs().getFirst()) ? 1 : 0;
            RangedMatrix operand = step.inputs().get(at);
            if ((function != BinaryOp.MULTIPLY && function != BinaryOp.DIVIDE) || operand.size() != ranges.size()) {
                return Double.POSITIVE_INFINITY;
            }
            Factor factor = Factor.of(function, step.inputs().get(1 - at));
            double radius = radiusOf(operand);
            return factor.largest() * radius + factor.spread(operand.value(), radius) + rounding(result, 0);
        }
    }

    /** Of any one rounded cell. Copies have one name. */
    private static int mostCopies(RangedMatrix moved) {
        double[] names = IntStream.range(0, moved.size())
                .filter(cell -> moved.full().get(cell).isOpen())
                .mapToDouble(moved::name)
                .sorted()
                .toArray();
        int most = 1;
        for (int first = 0, next = 1; next < names.length; next++) {
            first = Double.compare(names[next], names[first]) == 0 ? first : next;
            most = Math.max(most, next - first + 1);
        }
        return most;
    }

    /** What each cell is multiplied by, and the furthest that any of those may be from its exact value. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Factor(double[] cells, double radius) {
        static Factor of(BinaryOp function, RangedMatrix by) {
            double[] cells = by.value().values().clone();
            double widest = 0;
            for (int at = 0; at < cells.length; at++) {
                double size = Math.abs(cells[at]);
                double radius = by.isExact() ? 0 : by.full().get(at).radiusAbout(cells[at]);
                if (function == BinaryOp.DIVIDE) {
                    radius = radius < size ? radius / size / (size - radius) : Double.POSITIVE_INFINITY;
                    cells[at] = 1 / cells[at];
                }
                widest = Math.max(widest, radius);
            }
            return new Factor(cells, widest);
        }

        double largest() {
            return Norms.largest(cells);
        }

        /** What its own error adds to its product with a value. */
        double spread(Matrix operand, double radiusOfOperand) {
            return radius == 0 ? 0 : radius * (Norms.of(operand.values()) + radiusOfOperand);
        }
    }

    @Override
    public Vector of(Matrix coefficients) {
        Ball ball = balls.get(coefficients.values());
        if (ball == null) {
            return constant(
                    coefficients, radiiOfConstants.getOrDefault(coefficients.values(), Double.POSITIVE_INFINITY));
        }
        return ball.error
                .map(error -> new Vector(coefficients, error, ball.radius))
                .orElseGet(() -> constant(coefficients, ball.radius));
    }

    @Override
    public Vector padded(Vector part, Part where, int width) {
        return new Vector(where.padded(part.value, width), part.error.paddedFrom(groupOf(where)), part.radius);
    }

    static int groupOf(Part part) {
        return part == Part.INTERCEPT ? 1 : 0;
    }

    @Override
    public Vector sum(BinaryOp function, Vector left, Vector right) {
        return added(function, left, right, Cellwise.zip(function, left.value, right.value));
    }

    @Override
    public Vector scaled(BinaryOp function, Vector vector, Matrix number) {
        return scaled(
                function,
                vector,
                number,
                sent.radiusSoFar(number.get(0, 0)),
                Cellwise.zip(function, vector.value, number));
    }

    Vector scaled(BinaryOp function, Vector vector, Matrix number, double radius, Matrix result) {
        Factor factor = Factor.of(function, radius == 0 ? RangedMatrix.exact(number) : around(number, radius));
        return times(vector, factor, factor.cells, result);
    }
}
