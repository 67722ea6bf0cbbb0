package org.larkspur.language.operator;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.CompensatedSum;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/**
 * Each group's column sums, as a product with the groups' 0/1 indicators. That equals the sums if it is finite. Otherwise
 * one group's NaN or infinity, times the zeros of the others, has spoiled them all. Only then is each group summed over
 * its own rows, which takes another round trip and cannot span two sites' columns.
 */
final class GroupSums {
    private static final String NAME = "group sums";

    private GroupSums() {}

    /** {@code t(members) %*% cells}. */
    static Central product(Graph graph, Value members, Value cells) {
        return Shapes.central(graph, MatrixProduct.times(graph, Shapes.transpose(graph, members), cells), NAME);
    }

    /**
     * The product if it is finite, and otherwise the sums of the cells over each group's own rows.
     *
     * @param cells a single row stands for itself in every row
     */
    static Central keptApart(Graph graph, Central product, Value members, Value cells) {
        Optional<Alignment> alignment = Alignment.of(graph, NAME, List.of(members, cells));
        return alignment.isPresent()
                ? atSites(alignment.get(), product, members, cells)
                : centrally(graph, product, Shapes.central(graph, members, NAME), Shapes.central(graph, cells, NAME));
    }

    private static Central atSites(Alignment alignment, Central product, Value members, Value cells) {
        Graph graph = alignment.graph();
        int width = product.cols();
        int count = product.rows() * width;
        Lazy<RowExpr> indicators = alignment.columns(members).expr(graph);
        Lazy<RowExpr> values = alignment.broadcast(cells).expr(graph);
        Function<Cohort, Optional<Fragment>> bySelection = cohort -> {
            if (!product.isKnown() || isFinite(product.matrix())) {
                return Optional.empty();
            }
            RowExpr inGroup = indicators
                    .get()
                    .select(IntStream.range(0, count).map(at -> at / width).toArray());
            RowExpr value = values.get()
                    .select(IntStream.range(0, count).map(at -> at % width).toArray());
            return Optional.of(new Fragment.Sums(cohort, inGroup.choose(value, RowExpr.constant(0))));
        };
        Rows leader = alignment.leader();
        Central apart = leader.set()
                .aggregateIfWanted(graph, 1, count, bySelection, List.of(indicators, values, product.cells()));
        Supplier<Matrix> recipe = () -> isFinite(product.matrix())
                ? product.matrix()
                : new Matrix(product.rows(), width, apart.matrix().values());
        return graph.matrix(NAME, product.rows(), width, recipe, product, apart);
    }

    private static Central centrally(Graph graph, Central product, Central members, Central cells) {
        Cellwise.Cell ownSum = (group, col) -> {
            CompensatedSum sum = new CompensatedSum();
            for (int row = 0; row < members.rows(); row++) {
                if (members.matrix().get(row, group) != 0) {
                    sum.add(cells.matrix().get(cells.rows() == 1 ? 0 : row, col));
                }
            }
            return sum.value();
        };
        Supplier<Matrix> recipe = () -> {
            if (isFinite(product.matrix())) {
                return product.matrix();
            }
            graph.meter().work((double) members.size() * product.cols());
            return Cellwise.tabulate(product.rows(), product.cols(), ownSum);
        };
        return graph.matrix(NAME, product.rows(), product.cols(), recipe, product, members, cells);
    }

    private static boolean isFinite(Matrix sums) {
        return Arrays.stream(sums.values()).allMatch(Double::isFinite);
    }
}
