package org.larkspur.planner.loops;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.rows.RowExpr;

/**
 * A known function of a score, times columns that are taken not to change with the model. Each operation returns the term that its
 * result equals in exact arithmetic, or nothing.
 *
 * @param mostScore beyond this size of the score, the script's spelling overflows or loses digits
 */
record ScoreTerm(Curve curve, boolean negative, List<RowExpr> factors, double mostScore) {
    private static final double BEFORE_OVERFLOW = 512;
    private static final double BEFORE_CANCELLATION = 16;

    /** Within that size, no probability comes so near to 0 or 1. */
    private static final double LEAST_PROBABILITY = 1.1e-7;

    /** Functions of t, which is the score z or, if the curve has a column, that column times z. */
    enum Kind {
        SCORE,
        EXP,
        ONE_PLUS_EXP,
        SIGMOID,
        /** {@code log(1 + exp(t))}. */
        SOFTPLUS,
        /** {@code sigmoid(z) - column}. */
        RESIDUAL,
        /** {@code softplus(z) - column * z}. */
        LOSS
    }

    record Curve(Kind kind, Score score, Optional<RowExpr> column) {
        Curve as(Kind other) {
            return new Curve(other, score, column);
        }

        /** The same function of -t. */
        Curve mirrored() {
            return new Curve(kind, score.negate(), column);
        }

        boolean isPlain(Kind wanted) {
            return kind == wanted && column.isEmpty();
        }
    }

    static ScoreTerm of(Score score) {
        return new ScoreTerm(
                new Curve(Kind.SCORE, score, Optional.empty()), false, List.of(), Double.POSITIVE_INFINITY);
    }

    /** Whether it is only a sum of products with the design, and perhaps of numbers. */
    boolean isLinear() {
        return curve.kind == Kind.SCORE
                && factors.isEmpty()
                && !curve.score.hasOffset()
                && Double.isInfinite(mostScore);
    }

    ScoreTerm negate() {
        return new ScoreTerm(curve, !negative, factors, mostScore);
    }

    ScoreTerm times(RowExpr factor) {
        if (Score.isNegation(factor)) {
            return withFactor(factor.input(0)).negate();
        }
        return factor.equals(RowExpr.constant(-1)) ? negate() : withFactor(factor);
    }

    private ScoreTerm withFactor(RowExpr factor) {
        return factor.equals(RowExpr.ONE)
                ? this
                : new ScoreTerm(
                        curve,
                        negative,
                        Stream.concat(factors.stream(), Stream.of(factor)).toList(),
                        mostScore);
    }

    /** The exponential or the sigmoid of a score. */
    Optional<ScoreTerm> through(Kind function) {
        if (curve.kind != Kind.SCORE || factors.size() > 1) {
            return Optional.empty();
        }
        Score argument = negative ? curve.score.negate() : curve.score;
        return bare(new Curve(function, argument, factors.stream().findFirst()), false, mostScore);
    }

    Optional<ScoreTerm> reciprocal() {
        return isBare(Kind.ONE_PLUS_EXP) ? bare(curve.as(Kind.SIGMOID).mirrored(), false, mostScore) : Optional.empty();
    }

    Optional<ScoreTerm> over(ScoreTerm divisor) {
        return curve.kind == Kind.EXP
                        && divisor.isBare(Kind.ONE_PLUS_EXP)
                        && divisor.curve.as(Kind.EXP).equals(curve)
                ? Optional.of(new ScoreTerm(
                        curve.as(Kind.SIGMOID), negative, factors, within(divisor.within(BEFORE_OVERFLOW))))
                : Optional.empty();
    }

    /** @param ofDifference whether the script made the term by subtracting, as in {@code 1 - p} */
    Optional<ScoreTerm> log(boolean ofDifference) {
        if (isBare(Kind.ONE_PLUS_EXP)) {
            return bare(curve.as(Kind.SOFTPLUS), false, within(BEFORE_OVERFLOW));
        }
        return isBare(Kind.SIGMOID)
                ? bare(
                        curve.as(Kind.SOFTPLUS).mirrored(),
                        true,
                        within(ofDifference ? BEFORE_CANCELLATION : BEFORE_OVERFLOW))
                : Optional.empty();
    }

    /** This plus a column, or minus it. */
    Optional<ScoreTerm> plus(RowExpr column, boolean subtracted) {
        boolean opposed = subtracted != negative;
        Score score = curve.score;
        if (!factors.isEmpty()) {
            return Optional.empty();
        } else if (isLinear() && !column.equals(Score.ZERO)) {
            RowExpr offset = opposed ? Score.minus(column) : column;
            return offset.equals(Score.ZERO)
                    ? Optional.empty()
                    : bare(of(score.withOffset(offset)).curve, negative, mostScore);
        } else if (curve.kind == Kind.EXP && !opposed && column.equals(RowExpr.ONE)) {
            return bare(curve.as(Kind.ONE_PLUS_EXP), negative, mostScore);
        } else if (curve.kind == Kind.SIGMOID && opposed && column.equals(RowExpr.ONE)) {
            return bare(curve.mirrored(), !negative, mostScore);
        }
        return curve.isPlain(Kind.SIGMOID) && opposed
                ? bare(new Curve(Kind.RESIDUAL, score, Optional.of(column)), negative, mostScore)
                : Optional.empty();
    }

    /** The loss, as {@code softplus(z) - y * z} or as {@code (1 - y) * softplus(z) + y * softplus(-z)}. */
    Optional<ScoreTerm> plus(ScoreTerm labelled) {
        if (!curve.isPlain(Kind.SOFTPLUS) || labelled.factors.size() != 1) {
            return Optional.empty();
        }
        RowExpr label = labelled.factors.getFirst();
        boolean isLoss = negative == labelled.negative
                ? labelled.curve.equals(curve.mirrored())
                        && factors.equals(List.of(RowExpr.ONE.zip(BinaryOp.SUBTRACT, label)))
                : labelled.curve.equals(curve.as(Kind.SCORE)) && factors.isEmpty();
        return isLoss
                ? bare(
                        new Curve(Kind.LOSS, curve.score, Optional.of(label)),
                        negative,
                        Math.min(mostScore, labelled.mostScore))
                : Optional.empty();
    }

    /** A clamp that only guards against overflow, or the logarithm of zero, changes nothing while the scores are moderate. */
    Optional<ScoreTerm> clamped(boolean fromAbove, double limit) {
        boolean idle = isBare(Kind.SIGMOID)
                ? (fromAbove ? 1 - limit : limit) <= LEAST_PROBABILITY
                : curve.kind == Kind.SCORE
                        && factors.isEmpty()
                        && (fromAbove ? limit : -limit) >= BEFORE_CANCELLATION + 1;
        return idle ? bare(curve, negative, BEFORE_CANCELLATION) : Optional.empty();
    }

    private double within(double most) {
        return Math.min(mostScore, most);
    }

    private boolean isBare(Kind wanted) {
        return curve.kind == wanted && !negative && factors.isEmpty();
    }

    private static Optional<ScoreTerm> bare(Curve curve, boolean negative, double mostScore) {
        return Optional.of(new ScoreTerm(curve, negative, List.of(), mostScore));
    }
}
