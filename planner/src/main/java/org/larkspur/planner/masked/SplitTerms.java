package org.larkspur.planner.masked;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.CompensatedSum;
import org.larkspur.language.Demand;
import org.larkspur.language.Rounding;
import org.larkspur.planner.rewrite.Factors;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * Takes an aggregate of a sum whose terms lie at different sites, as in {@code t(Z) %*% (sigmoid(Z %*% w) - y)}, and asks
 * for each term by itself. There {@code t(Z) %*% sigmoid(Z %*% w)} is the partner's alone, and {@code t(Z) %*% y} is one
 * masked product for all iterations. Each term is an ordinary aggregate, so the accuracy check perturbs it by its own
 * size, and sees what cancels between them (journal/0253).
 */
public final class SplitTerms {
    private static final int MOST_TERMS = 16;
    private static final int MOST_DEPTH = 16;

    /** A term below this share of the largest loses digits that matter when a row adds the two. */
    private static final double SMALL = 0x1p-16;

    private static final double LARGEST_SURE_INTEGER = 0x1p44;

    private record Term(RowExpr value, double sign) {}

    private final Demand whole;
    private final Rounding rounding;
    private final List<Part> parts = new ArrayList<>();

    private SplitTerms(Demand whole, Rounding rounding) {
        this.whole = whole;
        this.rounding = rounding;
    }

    /** Demands that settle this one between them, or none if it is no such sum. */
    public static List<Demand> of(Demand demand, SiteGroups groups, Rounding rounding) {
        Fragment fragment = demand.fragment();
        if (fragment instanceof Fragment.Extremes || fragment instanceof Fragment.Groups) {
            return List.of();
        }
        List<RowExpr> operands = fragment.operands();
        List<Term> lefts = termsOf(operands.size() == 2 ? operands.getFirst() : RowExpr.ONE, groups, MOST_DEPTH);
        SplitTerms split = new SplitTerms(demand, rounding);
        for (Term right : termsOf(operands.getLast(), groups, MOST_DEPTH)) {
            for (Term left : lefts) {
                List<RowExpr> own = operands.size() == 2 ? List.of(left.value, right.value) : List.of(right.value);
                split.parts.add(split.new Part(fragment.with(fragment.cohort(), own), left.sign * right.sign));
            }
        }
        return split.parts.size() > 1 && split.parts.size() <= MOST_TERMS ? List.copyOf(split.parts) : List.of();
    }

    /** Whatever one group of sites can compute stays whole, and so is rounded as the script wrote it. */
    private static List<Term> termsOf(RowExpr value, SiteGroups groups, int depth) {
        List<Term> unsplit = List.of(new Term(value, 1));
        if (depth == 0
                || groups.together(value.datasets())
                || value.inputs().stream().anyMatch(Factors::isExtremeConstant)) {
            return unsplit;
        }
        Function<Integer, List<Term>> input = at -> termsOf(value.input(at), groups, depth - 1);
        List<Term> terms = switch (value.op()) {
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.NEGATE -> negated(input.apply(0));
            case RowOp.Binary(BinaryOp function) ->
                switch (function) {
                    case ADD ->
                        Stream.concat(input.apply(0).stream(), input.apply(1).stream())
                                .toList();
                    case SUBTRACT ->
                        Stream.concat(input.apply(0).stream(), negated(input.apply(1)).stream())
                                .toList();
                    case MULTIPLY -> pairs(function, input.apply(0), input.apply(1));
                    case DIVIDE -> pairs(function, input.apply(0), List.of(new Term(value.input(1), 1)));
                    default -> unsplit;
                };
            default -> unsplit;
        };
        return terms.size() <= MOST_TERMS ? terms : unsplit;
    }

    private static List<Term> negated(List<Term> terms) {
        return terms.stream().map(term -> new Term(term.value, -term.sign)).toList();
    }

    private static List<Term> pairs(BinaryOp function, List<Term> lefts, List<Term> rights) {
        return lefts.stream()
                .flatMap(left -> rights.stream()
                        .map(right -> new Term(left.value.zip(function, right.value), left.sign * right.sign)))
                .toList();
    }

    /** A term of one column stands for itself in every column, as it did in the rows. */
    private void addUp() {
        int rows = whole.fragment().resultRows();
        int cols = whole.fragment().resultCols();
        List<double[]> values = parts.stream()
                .map(part ->
                        Cellwise.repeat(part.value.orElseThrow(), rows, cols).values())
                .toList();
        double[] cells = new double[rows * cols];
        double[] balanced = new double[cells.length];
        parts.stream()
                .flatMap(part -> part.balances.stream())
                .map(sizes -> Cellwise.repeat(sizes, rows, cols).values())
                .forEach(sizes -> Arrays.setAll(balanced, cell -> balanced[cell] + sizes[cell]));
        for (int cell = 0; cell < cells.length; cell++) {
            CompensatedSum sum = new CompensatedSum();
            int notFinite = 0;
            double[] terms = new double[parts.size()];
            for (int i = 0; i < parts.size(); i++) {
                sum.add(parts.get(i).sign * values.get(i)[cell]);
                terms[i] = values.get(i)[cell];
                notFinite += Double.isFinite(values.get(i)[cell]) ? 0 : 1;
            }
            // Infinities do not distribute: (1 - 2) * Inf is not Inf - Inf.
            if (notFinite > 1) {
                whole.refuse(new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        "several terms of this aggregate over different sites' columns are not finite",
                        "Replace missing values, and take smaller steps."));
                return;
            }
            cells[cell] = rounded(rounding, sum.value(), terms, balanced[cell]);
        }
        if (leavesOnlySmallTerms(values) || takesOffWhatItAdded(values)) {
            whole.refuse(new LarkspurException(
                    ErrorCode.NUMERICALLY_UNSTABLE,
                    "the large terms of this aggregate cancel, and would have rounded the others away in each row",
                    "Leave out the terms that cancel."));
            return;
        }
        whole.supply(new Matrix(rows, cols, cells));
    }

    /**
     * A sum of aggregates under a run's rounding. Equal ones are perturbed alike, though their rows need not have been equal.
     *
     * @param balanced the size of the whole numbers that have cancelled within the terms
     */
    public static double rounded(Rounding rounding, double sum, double[] terms, double balanced) {
        double mass = balanced + Arrays.stream(terms).map(Math::abs).sum();
        return areExact(terms) || !SafeRange.cancels(sum, mass) ? sum : rounding.disturb(sum, mass);
    }

    private static boolean areExact(double[] sums) {
        return Arrays.stream(sums).allMatch(sum -> sum % 1 == 0 && Math.abs(sum) < LARGEST_SURE_INTEGER);
    }

    /** Such a term has rounded the others in each row. Its sum does not tell its size, since its own rows may cancel. */
    private boolean takesOffWhatItAdded(List<double[]> values) {
        return parts.size() > 2
                && !values.stream().allMatch(SplitTerms::areExact)
                && parts.stream()
                        .anyMatch(one -> parts.stream()
                                .anyMatch(other -> one.sign != other.sign && one.fragment.equals(other.fragment)));
    }

    /** Equal sums are perturbed alike, so the accuracy check does not see what is lost beside two that cancel exactly. */
    private boolean leavesOnlySmallTerms(List<double[]> values) {
        double[] sizes = values.stream()
                .mapToDouble(cells -> Arrays.stream(cells).map(Math::abs).max().orElse(0))
                .toArray();
        double small = SMALL * Arrays.stream(sizes).max().orElseThrow();
        return Double.isFinite(small)
                && Arrays.stream(sizes).anyMatch(size -> size > 0 && size < small)
                && IntStream.range(0, values.getFirst().length)
                        .allMatch(cell -> IntStream.range(0, sizes.length)
                                        .filter(i -> sizes[i] >= small)
                                        .mapToDouble(i -> parts.get(i).sign * values.get(i)[cell])
                                        .sum()
                                == 0);
    }

    private final class Part implements Demand {
        private final Fragment fragment;
        private final double sign;
        private Optional<Matrix> value = Optional.empty();
        private Optional<Matrix> balances = Optional.empty();

        Part(Fragment fragment, double sign) {
            this.fragment = fragment;
            this.sign = sign;
        }

        @Override
        public Fragment fragment() {
            return fragment;
        }

        @Override
        public int line() {
            return whole.line();
        }

        @Override
        public boolean speculative() {
            return whole.speculative();
        }

        @Override
        public void balanced(Matrix sizes) {
            balances = Optional.of(sizes);
        }

        @Override
        public void supply(Matrix answer) {
            value = Optional.of(answer);
            if (parts.stream().allMatch(part -> part.value.isPresent())) {
                addUp();
            }
        }

        @Override
        public void refuse(LarkspurException reason) {
            whole.refuse(reason);
        }
    }
}
