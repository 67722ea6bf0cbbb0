package org.larkspur.planner.loops;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.loops.ScoreTerm.Curve;
import org.larkspur.planner.loops.ScoreTerm.Kind;

/**
 * Finds which of a run's aggregates are logistic gradients and losses. It goes by identities of exact arithmetic, and never by
 * the rows' values. It takes a constant of 0, 1, -1 or 2 for exact, and whatever it does not know for a column that stays the same in
 * every turn. A proof must check both.
 */
public final class LogisticReader {
    /** How far each of the {@link #clamps} may be from its exact value. */
    public static final double PLAY_OF_A_CLAMP = 1e-9;

    private static final int MOST_FACTORS = 8;
    private static final RowExpr TWO = RowExpr.constant(2);

    private final Map<RowExpr, Optional<ScoreTerm>> terms = new IdentityHashMap<>();

    private final Set<Double> clamps = new HashSet<>();

    /** The limits that it has so far taken to be out of any row's reach. */
    public Set<Double> clamps() {
        return clamps;
    }

    public Optional<LogisticAggregate> read(Fragment aggregate) {
        return switch (aggregate) {
            case Fragment.Cross(Cohort cohort, RowExpr left, RowExpr right) -> gradient(cohort, List.of(left, right));
            case Fragment.Sums(Cohort cohort, RowExpr input)
            when input.cols() == 1 -> termOf(input).flatMap(term -> lossOrIntercept(cohort, term));
            case Fragment.Sums(Cohort cohort, RowExpr input) when multiplies(input) -> gradient(cohort, input.inputs());
            default -> Optional.empty();
        };
    }

    private Optional<LogisticAggregate> gradient(Cohort cohort, List<RowExpr> sides) {
        int wide = sides.getFirst().cols() > 1 ? 0 : 1;
        return termOf(sides.get(1 - wide))
                .flatMap(term -> withWeightOf(sides.get(wide), term))
                .flatMap(term ->
                        aggregateOf(cohort, term, false, term.curve().score().hasIntercept() ? Part.SLOPES : Part.ALL));
    }

    private static Optional<LogisticAggregate> lossOrIntercept(Cohort cohort, ScoreTerm term) {
        return aggregateOf(cohort, term, true, Part.ALL)
                .or(() -> aggregateOf(cohort, term, false, Part.INTERCEPT)
                        .filter(found -> found.score().hasIntercept()));
    }

    /** Empty unless the columns are the term's design, or that times one column. */
    private static Optional<ScoreTerm> withWeightOf(RowExpr columns, ScoreTerm term) {
        RowExpr design = term.curve().score().design();
        int at = multiplies(columns) ? columns.inputs().indexOf(design) : -1;
        return at >= 0 && columns.input(1 - at).cols() == 1
                ? Optional.of(term.times(columns.input(1 - at)))
                : Optional.of(term).filter(_ -> columns.equals(design));
    }

    private static Optional<LogisticAggregate> aggregateOf(Cohort cohort, ScoreTerm term, boolean isLoss, Part part) {
        Curve curve = term.curve();
        boolean lacksLabel = curve.kind() == (isLoss ? Kind.SOFTPLUS : Kind.SIGMOID);
        // With labels s of 1 and -1, the loss is softplus(-s * z), and the residual -s * sigmoid(-s * z).
        boolean signed = lacksLabel && curve.column().isPresent();
        RowExpr column = curve.column().orElse(Score.ZERO);
        List<RowExpr> factors = new ArrayList<>(term.factors());
        if (!(lacksLabel || curve.kind() == (isLoss ? Kind.LOSS : Kind.RESIDUAL))
                || (signed && !isLoss && !factors.remove(column))) {
            return Optional.empty();
        }
        Score score = signed ? curve.score().negate() : curve.score();
        RowExpr sign = RowExpr.constant(term.negative() != (signed && !isLoss) ? -1 : 1);
        BinaryOperator<RowExpr> times = (left, right) -> left.zip(BinaryOp.MULTIPLY, right);
        RowExpr weight = factors.stream()
                .filter(factor -> !isNumber(factor))
                .reduce(times)
                .orElse(RowExpr.ONE);
        return Optional.of(new LogisticAggregate(
                new LogisticModel(cohort, score.columns(), signed ? zeroOrOne(column) : column, weight, score.offset()),
                score,
                isLoss,
                part,
                factors.stream().filter(LogisticReader::isNumber).reduce(sign, times),
                signed,
                term.mostScore()));
    }

    private static RowExpr zeroOrOne(RowExpr sign) {
        return sign.inputs().stream()
                .flatMap(doubled -> doubled.inputs().stream())
                .filter(label -> Stream.of(TWO.zip(BinaryOp.MULTIPLY, label), label.zip(BinaryOp.MULTIPLY, TWO))
                        .anyMatch(doubled -> sign.equals(doubled.zip(BinaryOp.SUBTRACT, RowExpr.ONE))))
                .findFirst()
                .orElseGet(() -> sign.zip(BinaryOp.ADD, RowExpr.ONE).zip(BinaryOp.DIVIDE, TWO));
    }

    private Optional<ScoreTerm> termOf(RowExpr value) {
        for (RowExpr node : RowExpr.inputsFirst(List.of(value), any -> any.cols() > 1 || terms.containsKey(any))) {
            terms.put(node, ofStep(node).filter(term -> term.factors().size() <= MOST_FACTORS));
        }
        return known(value);
    }

    private Optional<ScoreTerm> known(RowExpr node) {
        return terms.getOrDefault(node, Optional.empty());
    }

    private Optional<ScoreTerm> ofStep(RowExpr node) {
        return switch (node.op()) {
            case RowOp.Product(Matrix coefficients)
            when coefficients.rows() > 1 && node.variesByRow() -> {
                // DML reads -X %*% w as (-X) %*% w.
                RowExpr design = Score.minus(node.input(0));
                yield Score.isNegation(node.input(0))
                        ? Optional.of(ScoreTerm.of(Score.of(design, design.times(coefficients)))
                                        .negate())
                                .filter(_ -> !Score.isNegation(design))
                        : Optional.of(ScoreTerm.of(Score.of(node.input(0), node)));
            }
            case RowOp.Fold(RowFold function) when function == RowFold.SUM -> known(node.input(0));
            case RowOp.Unary(UnaryOp function) ->
                known(node.input(0)).flatMap(term -> switch (function) {
                    case NEGATE -> Optional.of(term.negate());
                    case EXP -> term.through(Kind.EXP);
                    case SIGMOID -> term.through(Kind.SIGMOID);
                    case LOG -> term.log(!isWrittenAsSigmoid(node.input(0)));
                    default -> Optional.empty();
                });
            case RowOp.Binary(BinaryOp function) -> ofBinary(node, function);
            default -> Optional.empty();
        };
    }

    private boolean isWrittenAsSigmoid(RowExpr node) {
        return node.op().equals(new RowOp.Unary(UnaryOp.SIGMOID))
                || (node.op().equals(new RowOp.Binary(BinaryOp.DIVIDE))
                        && known(node.input(1)).isPresent());
    }

    private Optional<ScoreTerm> ofBinary(RowExpr node, BinaryOp function) {
        Optional<ScoreTerm> left = known(node.input(0));
        Optional<ScoreTerm> right = known(node.input(1));
        if (left.isPresent() == right.isPresent()) {
            return left.flatMap(first -> ofTwoTerms(node, function, first, right.orElseThrow()));
        }
        ScoreTerm term = left.or(() -> right).orElseThrow();
        RowExpr column = node.input(left.isPresent() ? 1 : 0);
        boolean scales = function == BinaryOp.MULTIPLY || (function == BinaryOp.DIVIDE && left.isPresent());
        if (scales
                && term.isLinear()
                && column.op() instanceof RowOp.Constant(Matrix number)
                && (function == BinaryOp.DIVIDE || Math.abs(number.get(0, 0)) != 1)) {
            return Optional.of(ScoreTerm.of(term.curve().score().within(node, false)));
        }
        if (function.adds() && term.isLinear() && column.op() instanceof RowOp.Constant) {
            return Optional.of(ScoreTerm.of(term.curve().score().within(node, true)));
        }
        return switch (function) {
            case ADD -> term.plus(column, false);
            case SUBTRACT ->
                left.isPresent() ? term.plus(column, true) : term.negate().plus(column, false);
            case MULTIPLY ->
                Optional.of(term.times(column))
                        .filter(product -> !product.isLinear() || column.op() instanceof RowOp.Constant);
            case DIVIDE ->
                left.isPresent()
                        ? Optional.of(term.times(RowExpr.ONE.zip(BinaryOp.DIVIDE, column)))
                        : term.reciprocal().map(sigmoid -> sigmoid.times(column));
            case MIN, MAX -> clamped(term, function, column);
            default -> Optional.empty();
        };
    }

    private Optional<ScoreTerm> clamped(ScoreTerm term, BinaryOp function, RowExpr column) {
        if (!(column.op() instanceof RowOp.Constant(Matrix limit))) {
            return Optional.empty();
        }
        Optional<ScoreTerm> same = term.clamped(function == BinaryOp.MIN, limit.get(0, 0));
        same.ifPresent(_ -> clamps.add(limit.get(0, 0)));
        return same;
    }

    private Optional<ScoreTerm> ofTwoTerms(RowExpr node, BinaryOp function, ScoreTerm left, ScoreTerm right) {
        RowExpr design = left.curve().score().design();
        if (left.isLinear() && right.isLinear()) {
            return Optional.of(ScoreTerm.of(left.curve()
                            .score()
                            .within(node, right.curve().score().hasIntercept())))
                    .filter(_ -> function.adds()
                            && design.equals(right.curve().score().design()));
        }
        if (!left.curve().score().hasCoefficientsOf(right.curve().score())) {
            return Optional.empty();
        }
        ScoreTerm added = function == BinaryOp.SUBTRACT ? right.negate() : right;
        return function.adds()
                ? left.plus(added).or(() -> added.plus(left))
                : left.over(right).filter(_ -> function == BinaryOp.DIVIDE);
    }

    private static boolean multiplies(RowExpr node) {
        return node.op().equals(new RowOp.Binary(BinaryOp.MULTIPLY));
    }

    private static boolean isNumber(RowExpr factor) {
        return factor.op() instanceof RowOp.Constant
                || (factor.op().equals(new RowOp.Binary(BinaryOp.DIVIDE))
                        && factor.inputs().stream().allMatch(input -> input.op() instanceof RowOp.Constant));
    }
}
