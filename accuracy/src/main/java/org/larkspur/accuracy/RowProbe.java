package org.larkspur.accuracy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.GateProbe;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.planner.masked.CheckedCopies;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.rewrite.RowMemo;

/**
 * Looks for what a perturbed run can miss by chance: rows within rounding of a discontinuity, which it may round to the
 * script's side, and two errors that happen to cancel. It asks the script's own question twice more in the same round trip,
 * with the rows' errors amplified. If the reply moves, the script needs the thorough check.
 */
final class RowProbe {
    /** Well above what a probe does to a smooth aggregate, and what one row in ten billion does to a count. */
    private static final double MOVED_BY_A_TIE = 1e-10;

    /** Without amplification and with the margin, this is a tolerance. */
    private static final double MOVED_BY_CANCELLATION = 1e-8;

    /** A perturbed run's value that is further than this from the script's is not the same value. */
    private static final double SAME_VALUE = 1e-8;

    private static final double ONLY_ROUNDING = 1e-13;

    /** Its multiples keep their fractions well apart. */
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private static final int DIGITS_OF_A_LITERAL = 12;
    private static final Perturbation AMPLIFIED = new Perturbation(2, true, false);

    private final RowMemo<Exposure> exposures = Exposure.memo();
    private final Set<Long> discontinuitiesOfPerturbedRun = new HashSet<>(Set.of(0L));
    private final Set<CallSite> probedOnce = new HashSet<>();
    private final List<Probe> open = new ArrayList<>();
    private final boolean besideLoneRun;
    private boolean movesAllWeights;
    private boolean gaveUp;

    private record Probe(Question own, Question amplified, double limit) {}

    /**
     * @param besideLoneRun then what a recipe subtracts is moved too. A lone run may leave a mean as it was, or put it just as far
     *     below a constant column as the script's is above it, which a square hides. A mirrored pair cannot both do that.
     */
    RowProbe(boolean besideLoneRun) {
        this.besideLoneRun = besideLoneRun;
    }

    /**
     * @param regrouped whether products' terms were regrouped, so that even whole weights may round otherwise than the script's
     * @param perturbed a perturbed run's questions of the same round, which show what the centre has rounded
     */
    List<Question> questions(List<Question> own, boolean regrouped, List<Question> perturbed) {
        movesAllWeights = regrouped;
        open.clear();
        perturbed.forEach(question -> discontinuitiesOfPerturbedRun.add(
                Exposure.of(question.fragment(), exposures).discontinuities()));
        for (Question question : own) {
            if (GateProbe.asksForADecision(question.fragment()) || question.fragment() instanceof Fragment.LogitFit) {
                continue;
            }
            Exposure exposure = Exposure.of(question.fragment(), exposures);
            if (exposure.jumpsAfterInexact() || !discontinuitiesOfPerturbedRun.contains(exposure.discontinuities())) {
                probeBothSides(question, exposure, perturbed);
            } else if ((exposure.inexact() || (besideLoneRun && exposure.fractional()))
                    && exposure.isShort()
                    && !isLargeTable(question.fragment())
                    && probedOnce.add(question.origin())) {
                add(question, AMPLIFIED, besideLoneRun ? centresOf(question) : List.of(), MOVED_BY_CANCELLATION);
            }
        }
        return open.stream().map(Probe::amplified).toList();
    }

    /** Whether some reply has moved, or a question could not be probed. */
    boolean hasFound(Function<Question, Combined> replies) {
        return gaveUp
                || open.stream()
                        .anyMatch(probe ->
                                hasMoved(replies.apply(probe.own), replies.apply(probe.amplified), probe.limit));
    }

    /** A probe keeps nothing at the sites, so it cannot follow a carried vector far. */
    private void probeBothSides(Question question, Exposure exposure, List<Question> perturbed) {
        List<Question> theirs = perturbed.stream()
                .filter(other -> other.origin().equals(question.origin()))
                .toList();
        gaveUp |= !exposure.isShort() || (theirs.isEmpty() && !exposure.jumpsAfterInexact());
        if (!gaveUp) {
            add(
                    question,
                    AMPLIFIED.forTies(false),
                    theirs.isEmpty() ? guessedFrom(question) : broadcastsOf(theirs),
                    MOVED_BY_A_TIE);
        }
    }

    /** A perturbed run that is a round ahead or behind cannot show which values are rounded. Then all are, but for whole ones. */
    private static List<Matrix> guessedFrom(Question own) {
        return broadcastsOf(List.of(own)).stream()
                .map(value -> nudged(value, cell -> cell != Math.rint(cell)))
                .toList();
    }

    /** The values that it adds or subtracts, a place higher. One with few digits is the script's own, and an approval binds it. */
    private static List<Matrix> centresOf(Question own) {
        return RowExpr.inputsFirst(own.fragment().operands()).stream()
                .filter(node -> node.op() instanceof RowOp.Binary(BinaryOp function) && function.adds())
                .flatMap(node -> node.inputs().stream())
                .filter(input -> input.op() instanceof RowOp.Constant)
                .flatMap(input -> CanonicalText.broadcastOf(input.op()).stream())
                .map(value -> nudged(
                        value,
                        cell -> Double.isFinite(cell)
                                && cell != Math.rint(cell)
                                && BigDecimal.valueOf(cell).precision() > DIGITS_OF_A_LITERAL))
                .toList();
    }

    private static Matrix nudged(Matrix value, DoublePredicate isRounded) {
        return new Matrix(
                value.rows(),
                value.cols(),
                Arrays.stream(value.values())
                        .map(cell -> isRounded.test(cell) ? Math.nextUp(cell) : cell)
                        .toArray());
    }

    private void add(Question question, Perturbation how, List<Matrix> theirs, double limit) {
        open.add(new Probe(question, amplified(question, how, theirs), limit));
        open.add(new Probe(question, amplified(question, how.mirrored(), theirs), limit));
    }

    /** Errors cancel by chance only where nearly all rows are alike, which is not worth two more such tables. */
    private static boolean isLargeTable(Fragment fragment) {
        return fragment instanceof Fragment.KeptGramProduct
                || (fragment instanceof Fragment.Moments
                        && (long) fragment.resultRows() * fragment.resultCols() > CheckedCopies.LARGE_TABLE);
    }

    private static List<Matrix> broadcastsOf(List<Question> questions) {
        return RowExpr.inputsFirst(questions.stream()
                        .flatMap(question -> question.fragment().roots().stream())
                        .toList())
                .stream()
                .flatMap(node -> CanonicalText.broadcastOf(node.op()).stream())
                .toList();
    }

    private Question amplified(Question question, Perturbation how, List<Matrix> theirs) {
        int side = how.draw() % 2 == 0 ? 1 : -1;
        AtomicInteger steps = new AtomicInteger();
        return RowPerturbation.rewritten(question, new RowMemo<>((node, inputs) -> {
            // Each step has its own factor, or two means that are equal by chance would move together and stay tied.
            double factor = side * Perturbation.AMPLIFICATION * (0.5 + steps.incrementAndGet() * GOLDEN_RATIO % 1);
            RowExpr moved = node.op() instanceof RowOp.Product(Matrix weights)
                    ? node.input(0)
                            .times(extrapolated(
                                    movesAllWeights && !how.movesWeights(weights) ? how.weights(weights) : weights,
                                    theirs,
                                    factor))
                    : node;
            List<RowExpr> operands = inputs.stream()
                    .map(input -> input.op() instanceof RowOp.Constant(Matrix row)
                            ? RowExpr.constant(extrapolated(row, theirs, factor))
                            : input)
                    .toList();
            RowExpr perturbed = RowPerturbation.perturbed(moved, operands, how);
            return how.draw() == 0 ? new NearTies(how, exposures).close(node, perturbed) : perturbed;
        }));
    }

    /** A broadcast value, moved by a multiple of the perturbed run's deviation from it. A literal has none. */
    private static Matrix extrapolated(Matrix own, List<Matrix> theirs, double factor) {
        double[] values = own.values();
        // A look at one cell rules out most candidates, of which a long recipe has many.
        double reach = SAME_VALUE * Arrays.stream(values).map(Math::abs).sum();
        double[] other = theirs.stream()
                .filter(value ->
                        value.values().length == values.length && !(Math.abs(value.values()[0] - values[0]) > reach))
                .min(Comparator.comparingDouble(value -> rank(RelativeError.of(own, value))))
                .filter(value -> RelativeError.of(own, value) < SAME_VALUE)
                .orElse(own)
                .values();
        double[] cells = values.clone();
        Arrays.setAll(cells, i -> Double.isFinite(cells[i]) ? cells[i] + factor * (other[i] - cells[i]) : cells[i]);
        return new Matrix(own.rows(), own.cols(), cells);
    }

    /** One of two nearly equal values may have come out unchanged by chance, so the other's deviation goes first. */
    private static double rank(double deviation) {
        return deviation == 0 ? ONLY_ROUNDING : deviation;
    }

    /** Cell by cell, since the script may pick a small one. A probe that is refused may have moved a few rows. */
    private static boolean hasMoved(Combined own, Combined probed, double limit) {
        Optional<double[]> before = cellsOf(own.reply()).map(Matrix::values);
        Optional<double[]> after = cellsOf(probed.reply()).map(Matrix::values);
        if (before.isEmpty() || after.isEmpty()) {
            return before.isPresent();
        }
        double[] sizes = switch (own) {
            case Combined.Summed summed -> summed.total().magnitudes();
            case Combined.Tabled tabled -> tabled.total().magnitudes();
            case Combined.Spanned spanned -> spanned.total().magnitudes();
            case Combined.Exact _ -> before.get();
        };
        return IntStream.range(0, sizes.length)
                .anyMatch(cell -> Double.compare(before.get()[cell], after.get()[cell]) != 0
                        && !(Math.abs(before.get()[cell] - after.get()[cell]) <= limit * Math.abs(sizes[cell])));
    }

    private static Optional<Matrix> cellsOf(Reply reply) {
        return switch (reply) {
            case Reply.Value(Matrix cells, Optional<Matrix> _) -> Optional.of(cells);
            case Reply.Table(MomentTable table, Optional<Matrix> _) -> Optional.of(table.cells());
            case Reply.Refused _ -> Optional.empty();
        };
    }
}
