package org.larkspur.prediction.model;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * The range of scores over which a link is smooth, and how steep it gets there.
 *
 * <p>The link is followed along a grid, step by step of its recipe. A stretch is smooth if no function's argument moves
 * far within it, and none comes near a pole or a kink. So a spike cannot hide between two points of the grid: some
 * argument would have to be steep to make it. Sites confirm that every row's score stays within the range.
 */
public final class LinkSurvey {
    /** How far an argument may move within a stretch: by this much, or by this share of its distance to a pole. */
    private static final double MOST_MOVEMENT = 0.14;

    private static final double WIDEST_STRETCH = 0x1p10;
    private static final double NARROWEST_STRETCH = 0x1p-30;
    private static final int STRETCHES_TO_EACH_SIDE = 1024;
    private static final int MOST_REFINEMENT = 64;

    /** Products alone can make a spike, if there are enough of them. */
    private static final int HIGHEST_DEGREE = 8;

    /** A secant of the grid is this much less steep, at most, than the tangents within it. */
    private static final double SLOPE_MARGIN = 1.01;

    private static final double NEGLIGIBLE_SLOPE = 1e-9;

    /** A link that has fallen to this share of its usual size has saturated, and what is left of it is rounding. */
    private static final double SATURATED = 1e-9;

    /** Where the slope is below this share of that at the centre, a row hardly adds to the curvature. */
    private static final double FLAT = 0.01;

    private final LinkFunction link;
    private final List<double[]> rows;
    private final BitSet harmless;
    private final double centre;
    private final double stretch;
    private final double low;
    private final double high;
    private boolean endsEarly;
    private boolean mayVanish;
    private double leastSlope;
    private double greatestSlope;
    private double bend;

    private LinkSurvey(LinkFunction link, List<double[]> rows, double centre) {
        this.link = link;
        this.rows = rows;
        this.harmless = SignTests.withoutEffect(link, rows);
        this.centre = centre;
        double width = WIDEST_STRETCH;
        while (width >= NARROWEST_STRETCH && !isSmoothAround(width)) {
            width /= 2;
        }
        this.stretch = width;
        this.low = walk(-1);
        this.high = walk(1);
    }

    /**
     * Empty if the link is not smooth around the centre.
     *
     * @param rows the covariates' values to try
     * @param listed for each covariate, whether those are all the values that it takes
     */
    public static Optional<LinkSurvey> of(LinkFunction link, List<double[]> rows, boolean[] listed, double centre) {
        return hasKnownShape(link, listed)
                ? Optional.of(new LinkSurvey(link, rows, centre)).filter(survey -> survey.stretch >= NARROWEST_STRETCH)
                : Optional.empty();
    }

    public double low() {
        return low;
    }

    public double high() {
        return high;
    }

    /** The distance between scores over which the link bends. It is 1 for the sigmoid. */
    public double scale() {
        return 8 * stretch;
    }

    /** The steepest slope with its sign, unless the link both rises and falls. */
    public OptionalDouble steepestSlope() {
        double steepest = greatestSlope > -leastSlope ? greatestSlope : leastSlope;
        return steepest != 0 && Math.min(greatestSlope, -leastSlope) <= NEGLIGIBLE_SLOPE * Math.abs(steepest)
                ? OptionalDouble.of(steepest * SLOPE_MARGIN)
                : OptionalDouble.empty();
    }

    /** The most that the logarithm of its slope changes for each unit of the score. It is 1 for the sigmoid. */
    public double bend() {
        return bend;
    }

    /** Whether the link can change abruptly: at a pole that ends the range, or at a step such as a clip, anywhere. */
    public boolean mayHaveKinks() {
        BitSet ofScore = new BitSet();
        ofScore.set(0);
        for (int step = link.firstComputed(); step < link.steps().size(); step++) {
            ofScore.set(step, Arrays.stream(link.inputsOf(step)).anyMatch(ofScore::get));
            RowExpr node = link.steps().get(step);
            boolean analytic = switch (node.op()) {
                case RowOp.Unary(UnaryOp function) -> !function.jumps() && function != UnaryOp.ABS;
                case RowOp.Binary(BinaryOp function) ->
                    switch (function) {
                        case ADD, SUBTRACT, MULTIPLY, DIVIDE -> true;
                        case POWER -> isSmallWhole(Score.scalarOf(node.input(1)).orElse(-1));
                        default -> false;
                    };
                case RowOp.Choose _ -> harmless.get(link.inputsOf(step)[0]) || !ofScore.get(link.inputsOf(step)[0]);
                default -> true;
            };
            if (ofScore.get(step) && !analytic && !harmless.get(step)) {
                return true;
            }
        }
        return endsEarly;
    }

    /** Whether the link is zero at some score, as a residual is. That of a logit only tends to zero. */
    public boolean mayVanish() {
        return mayVanish;
    }

    /** Bends a score into the range, smoothly, and hardly at all unless it is near an end. */
    public double confine(double score) {
        double distance = score - centre;
        double share = distance / (distance > 0 ? high - centre : low - centre);
        double fourth = share * share * share * share;
        return centre + distance / Math.sqrt(Math.sqrt(Math.sqrt(1 + fourth * fourth)));
    }

    private boolean isSmoothAround(double width) {
        return IntStream.range(-2, 2)
                .allMatch(i -> rows.stream()
                        .allMatch(row -> isSmooth(
                                link.trace(centre + i * width, row), link.trace(centre + (i + 1) * width, row))));
    }

    /** Returns the furthest score in the direction up to which the link is smooth, and notes the slopes on the way. */
    private double walk(int direction) {
        double reach = STRETCHES_TO_EACH_SIDE * stretch;
        for (double[] row : rows) {
            double gone = 0;
            double[] here = link.trace(centre, row);
            double usual = Math.abs(link.apply(centre + stretch, row));
            double flat = FLAT * Math.abs(link.apply(centre + stretch, row) - link.apply(centre, row)) / stretch;
            double lastSlope = 0;
            for (double width = stretch; gone < reach && width >= stretch / MOST_REFINEMENT; ) {
                double[] next = link.trace(centre + direction * (gone + width), row);
                if (isSmooth(here, next)) {
                    double rise = next[next.length - 1] - here[here.length - 1];
                    double size = Math.max(Math.abs(next[next.length - 1]), Math.abs(here[here.length - 1]));
                    mayVanish |= size > SATURATED * usual && Math.abs(rise) > size / 2;
                    double slope = rise / (direction * width);
                    leastSlope = Math.min(leastSlope, slope);
                    greatestSlope = Math.max(greatestSlope, slope);
                    if (Math.min(Math.abs(slope), Math.abs(lastSlope)) > flat) {
                        bend = Math.max(bend, Math.abs(Math.log(Math.abs(slope / lastSlope))) / width);
                    }
                    lastSlope = slope;
                    gone += width;
                    here = next;
                } else {
                    width /= 2;
                }
            }
            endsEarly |= gone < reach;
            reach = Math.min(reach, gone);
        }
        return centre + direction * reach;
    }

    private boolean isSmooth(double[] from, double[] to) {
        for (int step = link.firstComputed(); step < from.length; step++) {
            int[] in = link.inputsOf(step);
            boolean smooth = switch (link.steps().get(step).op()) {
                case RowOp.Unary(UnaryOp function) -> isSmooth(function, from[in[0]], to[in[0]]);
                case RowOp.Binary(BinaryOp function) ->
                    isSmooth(function, from[in[0]], to[in[0]], from[in[1]], to[in[1]]);
                case RowOp.Choose _ -> harmless.get(in[0]) || avoidsZero(from[in[0]], to[in[0]]);
                default -> true;
            };
            if (!(smooth || harmless.get(step)) || !Double.isFinite(from[step]) || !Double.isFinite(to[step])) {
                return false;
            }
        }
        return true;
    }

    private static boolean isSmooth(UnaryOp function, double from, double to) {
        return switch (function) {
            case NEGATE, IS_NAN, IS_INFINITE -> true;
            case EXP, SIGMOID, SIN, COS, ATAN, SINH, COSH, TANH -> movesLittle(from, to);
            case LOG, SQRT, ABS, SIGN, NOT -> avoidsZero(from, to);
            case ASIN, ACOS -> movesLittle(from, to) && avoidsZero(1 - from * from, 1 - to * to);
            case TAN -> movesLittle(from, to) && avoidsZero(Math.cos(from), Math.cos(to));
            case ROUND, FLOOR, CEIL -> from == to;
        };
    }

    private static boolean isSmooth(
            BinaryOp function, double leftFrom, double leftTo, double rightFrom, double rightTo) {
        return switch (function) {
            case ADD, SUBTRACT, MULTIPLY -> true;
            case DIVIDE -> avoidsZero(rightFrom, rightTo);
            case POWER ->
                (rightFrom == rightTo && (leftFrom == leftTo || isSmallWhole(rightFrom)))
                        || (avoidsZero(leftFrom, leftTo)
                                && movesLittle(rightFrom * Math.log(leftFrom), rightTo * Math.log(leftTo)));
            case MIN, MAX, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL ->
                avoidsZero(leftFrom - rightFrom, leftTo - rightTo);
            case AND, OR, XOR -> avoidsZero(leftFrom, leftTo) && avoidsZero(rightFrom, rightTo);
            case MODULO, INTEGER_DIVIDE -> leftFrom == leftTo && rightFrom == rightTo;
        };
    }

    private static boolean movesLittle(double from, double to) {
        return Math.abs(to - from) <= MOST_MOVEMENT;
    }

    private static boolean avoidsZero(double from, double to) {
        return Math.abs(to - from) <= MOST_MOVEMENT * Math.max(Math.abs(from), Math.abs(to));
    }

    private static boolean isSmallWhole(double exponent) {
        return exponent == Math.rint(exponent) && exponent >= 0 && exponent <= HIGHEST_DEGREE;
    }

    /**
     * Whether a few values of the covariates show the link's shape for all of them. A covariate that takes other values
     * too may be added to a function of the score, or multiply it. It may not be inside the function.
     */
    private static boolean hasKnownShape(LinkFunction link, boolean[] listed) {
        int[] degree = new int[link.steps().size()];
        boolean[] unlisted = new boolean[degree.length];
        degree[0] = 1;
        IntStream.range(0, listed.length).forEach(covariate -> unlisted[1 + covariate] = !listed[covariate]);
        for (int step = link.firstComputed(); step < degree.length; step++) {
            RowExpr node = link.steps().get(step);
            int[] in = link.inputsOf(step);
            int highest = Arrays.stream(in).map(input -> degree[input]).max().orElse(0);
            unlisted[step] = Arrays.stream(in).anyMatch(input -> unlisted[input]);
            BinaryOp function = node.op() instanceof RowOp.Binary(BinaryOp binary) ? binary : null;
            double exponent =
                    function == BinaryOp.POWER ? Score.scalarOf(node.input(1)).orElse(-1) : -1;
            if (function == BinaryOp.ADD
                    || function == BinaryOp.SUBTRACT
                    || node.op().equals(new RowOp.Unary(UnaryOp.NEGATE))) {
                degree[step] = highest;
            } else if (function == BinaryOp.MULTIPLY
                    || (function == BinaryOp.DIVIDE && (degree[in[1]] == 0 || !unlisted[in[1]]))) {
                degree[step] = degree[in[0]] + degree[in[1]];
            } else if (isSmallWhole(exponent)) {
                degree[step] = highest * (int) exponent;
            } else if (highest > 0 && unlisted[step]) {
                return false;
            } else {
                degree[step] = Math.min(highest, 1);
            }
            if (degree[step] > HIGHEST_DEGREE) {
                return false;
            }
        }
        return true;
    }
}
