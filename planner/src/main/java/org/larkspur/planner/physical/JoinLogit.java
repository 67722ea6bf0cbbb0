package org.larkspur.planner.physical;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.fragment.ScoreWaves;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.planner.loops.LogisticAggregate;
import org.larkspur.planner.loops.LogisticModel;
import org.larkspur.planner.loops.LogisticReader;
import org.larkspur.planner.loops.ScoreFold;
import org.larkspur.planner.masked.JoinedSum;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * Finds the {@link JoinedSum} that answers a logistic gradient whose score mixes two sites' columns, however the script spelled
 * it: on {@code cbind(X, Z)} or as {@code X %*% a + Z %*% b}, with or without an intercept and an offset.
 */
public final class JoinLogit {
    /** A spelling that is exact only for smaller scores, such as one with a clamp, is not the sigmoid that the sites compute. */
    private static final double LEAST_EXACT_SCORE = 512;

    /** What becomes of a logistic gradient across sites. */
    public sealed interface Finding {}

    /**
     * @param fragment what is asked for
     * @param cells where each cell of the script's aggregate is in that, which it is a multiple of
     */
    public record Joined(Fragment fragment, JoinedSum sum, List<Integer> cells, double multiple) implements Finding {
        Matrix valueOf(Fragment written, Matrix gradient) {
            return new Matrix(
                    written.resultRows(),
                    written.resultCols(),
                    cells.stream()
                            .mapToDouble(cell -> multiple * gradient.values()[cell])
                            .toArray());
        }

        /** The fit whose gradient this answers, with its columns in the joined sum's order. */
        Joined asFit(Fragment.LogitFit fit) {
            LogitGradient joined = LogitGradient.of(fragment).orElseThrow();
            int width = joined.columns().cols();
            int[] from = IntStream.range(0, width).map(cells::indexOf).toArray();
            Fragment.LogitFit asked = new Fragment.LogitFit(
                    fit.cohort(),
                    joined.columns(),
                    fit.label(),
                    fit.weight(),
                    Cellwise.tabulate(width, 1, (i, _) -> fit.ridge().values()[from[i]]),
                    joined.coefficients(),
                    Cellwise.tabulate(width, width, (i, j) -> fit.curvature().get(from[i], from[j])),
                    fit.hessian());
            Stream<Integer> hessian =
                    cells.stream().flatMap(row -> cells.stream().map(col -> width + 2 + row * width + col));
            return new Joined(
                    asked,
                    sum,
                    Stream.of(cells.stream(), Stream.of(width, width + 1), hessian)
                            .flatMap(some -> some)
                            .limit(fit.resultRows())
                            .toList(),
                    1);
        }
    }

    /** @param what a joined sum cannot have, in the analyst's words */
    record Beyond(String what) implements Finding {}

    private final SiteGroups groups;
    private final SeparateSites separateSites;
    private final RowMemo<RowExpr> merged = new RowMemo<>(JoinLogit::merge);

    JoinLogit(SiteGroups groups, SeparateSites separateSites) {
        this.groups = groups;
        this.separateSites = separateSites;
    }

    /** Empty unless one part of the score lies with the label and the other at a partner, whichever the script gave first. */
    Optional<Joined> wavesOf(ScoreWaves written) {
        return Stream.of(written, written.swapped())
                .map(ScoreWaves::fragment)
                .flatMap(asked -> JoinedSum.of(asked, groups).stream()
                        .map(sum -> new Joined(
                                asked,
                                sum,
                                IntStream.range(0, asked.resultRows() * asked.resultCols())
                                        .boxed()
                                        .toList(),
                                1)))
                .findFirst();
    }

    /** Empty if it is no logistic gradient, or its score and its filters lie at one group of sites. */
    Optional<Finding> apply(Fragment aggregate) {
        List<RowExpr> sides = switch (aggregate) {
            case Fragment.Cross cross -> cross.operands();
            case Fragment.Sums sums
            when sums.input().cols() > 1 && sums.input().op().equals(new RowOp.Binary(BinaryOp.MULTIPLY)) ->
                sums.input().inputs();
            case Fragment.Sums sums -> List.of(RowExpr.ONE, sums.input());
            default -> List.of();
        };
        return IntStream.range(0, sides.size())
                .filter(at -> sides.get(at).cols() == 1)
                .boxed()
                .flatMap(at ->
                        read(aggregate, merged.of(sides.get(at))).map(found -> join(found, sides.get(1 - at))).stream())
                .findFirst();
    }

    private Optional<LogisticAggregate> read(Fragment aggregate, RowExpr residual) {
        return RowExpr.inputsFirst(List.of(residual), node -> node.cols() > 1).stream()
                .filter(node -> node.op() instanceof RowOp.Product)
                .map(product -> withoutMinus(product.input(0)))
                .findFirst()
                .flatMap(design -> new LogisticReader().read(new Fragment.Cross(aggregate.cohort(), design, residual)))
                .filter(found -> !groups.together(RowExpr.datasetsOf(Stream.concat(
                                Stream.of(found.model().design(), found.model().offset()),
                                aggregate.cohort().filters().stream())
                        .toList())));
    }

    /** An offset is one more column, with a coefficient of 1. So is whatever else the residuals multiply, with 0. */
    private Finding join(LogisticAggregate found, RowExpr wanted) {
        LogisticModel model = found.model();
        if (found.mostScore() < LEAST_EXACT_SCORE) {
            return new Beyond("a clamp on its score or its probability");
        }
        List<RowExpr> parts = new ArrayList<>(List.of(model.design()));
        DoubleStream coefficients =
                Arrays.stream(ScoreFold.ofValues().of(found.score()).values());
        if (model.hasOffset()) {
            parts.add(model.offset());
            coefficients = DoubleStream.concat(coefficients, DoubleStream.of(1));
        }
        int first = positionOf(wanted, RowExpr.concat(parts));
        if (first < 0) {
            first = RowExpr.concat(parts).cols();
            parts.add(wanted);
        }
        if (groups.together(RowExpr.datasetsOf(parts)) && positionOf(RowExpr.ONE, RowExpr.concat(parts)) < 0) {
            // The lenders bring only their filters, and need a column to bring them with.
            parts.add(RowExpr.ONE);
        }
        RowExpr columns = RowExpr.concat(parts);
        double[] all = Arrays.copyOf(coefficients.toArray(), columns.cols());
        if (!RowExpr.inputsFirst(Stream.concat(
                                Stream.of(columns, model.label(), model.weight()), model.cohort().filters().stream())
                        .toList())
                .stream()
                .allMatch(RowExpr::isRepeatable)) {
            return new Beyond("a column, a label, a weight or a filter that is itself a product with coefficients");
        }
        return join(
                found,
                columns,
                all,
                IntStream.range(first, first + wanted.cols()).boxed().toList());
    }

    private Finding join(LogisticAggregate found, RowExpr columns, double[] coefficients, List<Integer> wanted) {
        if (groups.mapOf(columns.datasets()).size() > 2) {
            return new Beyond("a second partner's columns");
        }
        for (List<SeparateSites.Share> shares :
                separateSites.inTwo(columns, found.model().cohort())) {
            List<Integer> order =
                    shares.stream().flatMap(share -> share.positions().stream()).toList();
            Fragment fragment = new LogitGradient(
                            found.model().cohort(),
                            RowExpr.concat(shares.stream()
                                    .map(SeparateSites.Share::columns)
                                    .toList()),
                            Matrix.column(order.stream()
                                    .mapToDouble(col -> coefficients[col])
                                    .toArray()),
                            found.model().label(),
                            found.model().weight())
                    .fragment();
            Optional<JoinedSum> sum = JoinedSum.of(fragment, groups);
            if (sum.isPresent()) {
                return new Joined(
                        fragment, sum.get(), wanted.stream().map(order::indexOf).toList(), found.multiple());
            }
        }
        return new Beyond(
                "a weight, a label or a filter of a partner's, a column that mixes two sites' values, or more than 2,047 columns at a site");
    }

    /** Where some columns begin among those that {@code cbind} has put together, or -1. */
    private static int positionOf(RowExpr wanted, RowExpr columns) {
        if (columns.equals(wanted)) {
            return 0;
        }
        int first = 0;
        for (RowExpr part : columns.op() instanceof RowOp.Concat ? columns.inputs() : List.<RowExpr>of()) {
            int within = positionOf(wanted, part);
            if (within >= 0) {
                return first + within;
            }
            first += part.cols();
        }
        return -1;
    }

    /** Turns {@code X %*% a + Z %*% b} into one product, also past a number that was added to the first. */
    private static RowExpr merge(RowExpr node, List<RowExpr> inputs) {
        if (!(node.op() instanceof RowOp.Binary(BinaryOp function) && function.adds() && node.cols() == 1)
                || !(inputs.get(1).op() instanceof RowOp.Product(Matrix second))) {
            return node.with(inputs);
        }
        RowExpr left = inputs.getFirst();
        Optional<RowExpr> number = left.op().equals(new RowOp.Binary(BinaryOp.ADD))
                ? left.inputs().stream()
                        .filter(input -> input.op() instanceof RowOp.Constant)
                        .findFirst()
                : Optional.empty();
        RowExpr product = number.isPresent() ? left.input(1 - left.inputs().indexOf(number.get())) : left;
        if (!(product.op() instanceof RowOp.Product(Matrix first))
                || product.input(0).equals(inputs.get(1).input(0))) {
            return node.with(inputs);
        }
        RowExpr both = RowExpr.concat(List.of(product.input(0), inputs.get(1).input(0)))
                .times(Matrix.column(DoubleStream.concat(
                                Arrays.stream(first.values()),
                                Arrays.stream(second.values()).map(cell -> function.apply(0, cell)))
                        .toArray()));
        return number.map(added -> both.zip(BinaryOp.ADD, added)).orElse(both);
    }

    private static RowExpr withoutMinus(RowExpr design) {
        return design.op().equals(new RowOp.Unary(UnaryOp.NEGATE)) ? design.input(0) : design;
    }
}
