package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.accuracy.Combined;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.Reply;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.linear.TableProduct;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.prediction.model.ScoreAggregate;
import org.larkspur.prediction.surrogate.CohortGram;
import org.larkspur.prediction.surrogate.Covariate;
import org.larkspur.prediction.surrogate.RowDistribution;
import org.larkspur.prediction.surrogate.Vectors;

/** Asks the sites for the moments of a {@link Design}. Each is an ordinary aggregate, which the gate may refuse. */
final class DesignSurvey {
    /** Up to this width, a cohort's own X'X costs less than another round trip with its leading directions. */
    private static final int NARROW = 64;

    private static final int LEADING_DIRECTIONS = 8;

    private final SiteGroups groups;
    private final Conditions conditions;

    DesignSurvey(SiteGroups groups, Conditions conditions) {
        this.groups = groups;
        this.conditions = conditions;
    }

    /** @param aggregates of one design and cohort, the first being a gradient */
    Optional<Design> of(List<ScoreAggregate> aggregates, SiteTrips trips) throws InterruptedException {
        ScoreAggregate first = aggregates.getFirst();
        Cohort cohort = first.cohort();
        RowExpr columns = withOnes(first.design());
        List<RowExpr> covariates = aggregates.stream()
                .flatMap(aggregate ->
                        Stream.concat(aggregate.link().covariates().stream(), Stream.of(aggregate.offset())))
                .filter(value -> !(value.op() instanceof RowOp.Constant))
                .distinct()
                .toList();
        Optional<TableProduct> own = product(cohort, columns, columns);
        boolean ofCohort = cohort.filters().isEmpty()
                || columns.cols() <= NARROW
                || own.filter(table -> table.tables().stream().allMatch(conditions::shares))
                        .isPresent();
        Optional<TableProduct> table = ofCohort ? own : product(Cohort.allOf(cohort.base()), columns, columns);
        if (table.isEmpty()) {
            return Optional.empty();
        }

        List<Fragment> fragments = new ArrayList<>(table.get().tables());
        for (RowExpr value : covariates) {
            fragments.addAll(powersOf(cohort, value));
            product(cohort, columns, value).ifPresent(product -> fragments.addAll(product.tables()));
        }
        Map<Lineage, Reply> replies = ask(first, fragments, trips);
        Optional<CohortGram> gram = cellsOf(table, replies).flatMap(CohortGram::of);
        if (!ofCohort) {
            // Rows outside the cohort may have missing values.
            gram = gram.isPresent()
                    ? narrowed(gram.get(), first, trips)
                    : tableOf(own, first, trips).flatMap(CohortGram::of);
        }
        return gram.map(found -> {
            RowDistribution rows = new RowDistribution(found);
            Map<RowExpr, Covariate> known = new HashMap<>();
            covariates.forEach(value -> covariate(cohort, columns, value, rows, replies)
                    .ifPresent(covariate -> known.put(value, covariate)));
            return new Design(cohort, first.design(), found, rows, known);
        });
    }

    /** An upper bound on the design's X'X with a weight on each row. */
    Optional<Matrix> weightedBound(ScoreAggregate gradient, RowExpr weight, SiteTrips trips)
            throws InterruptedException {
        RowExpr columns = withOnes(gradient.design());
        return tableOf(product(gradient.cohort(), columns, columns.zip(BinaryOp.MULTIPLY, weight)), gradient, trips)
                .flatMap(CohortGram::of)
                .map(gram -> CohortGram.withoutOnes(gram.bound()));
    }

    private Optional<CohortGram> narrowed(CohortGram allRows, ScoreAggregate gradient, SiteTrips trips)
            throws InterruptedException {
        RowExpr columns = withOnes(gradient.design());
        Matrix directions = allRows.leadingDirections(LEADING_DIRECTIONS);
        Fragment product = new Fragment.Cross(gradient.cohort(), columns, columns.times(directions));
        return valueOf(product, ask(gradient, List.of(product), trips))
                .map(cells -> allRows.ofSubset(directions, cells));
    }

    private Optional<Covariate> covariate(
            Cohort cohort, RowExpr columns, RowExpr value, RowDistribution rows, Map<Lineage, Reply> replies) {
        double[] moments = powersOf(cohort, value).stream()
                .mapToDouble(power -> valueOf(power, replies)
                        .map(sum -> sum.get(0, 0) / rows.rows())
                        .orElse(Double.NaN))
                .toArray();
        Matrix products =
                cellsOf(product(cohort, columns, value), replies).orElse(Matrix.filled(columns.cols(), 1, Double.NaN));
        return Double.isFinite(moments[0] + moments[1])
                ? Optional.of(Covariate.of(moments, Vectors.scaled(1 / rows.rows(), products.values()), rows.mean()))
                : Optional.empty();
    }

    private static List<Fragment> powersOf(Cohort cohort, RowExpr value) {
        return Stream.iterate(value, power -> power.zip(BinaryOp.MULTIPLY, value))
                .limit(3)
                .<Fragment>map(power -> new Fragment.Sums(cohort, power))
                .toList();
    }

    private Optional<TableProduct> product(Cohort cohort, RowExpr left, RowExpr right) {
        return TableProduct.of(new Fragment.Cross(cohort, left, right), groups);
    }

    private static Optional<Matrix> tableOf(Optional<TableProduct> product, ScoreAggregate gradient, SiteTrips trips)
            throws InterruptedException {
        return cellsOf(product, ask(gradient, product.map(TableProduct::tables).orElse(List.of()), trips));
    }

    private static Map<Lineage, Reply> ask(ScoreAggregate gradient, List<? extends Fragment> fragments, SiteTrips trips)
            throws InterruptedException {
        List<Combined> replies = trips.ask(fragments.stream().map(gradient::ask).toList());
        Map<Lineage, Reply> byFragment = new HashMap<>();
        IntStream.range(0, replies.size())
                .forEach(i -> byFragment.put(
                        fragments.get(i).lineage(), replies.get(i).reply()));
        return byFragment;
    }

    private static Optional<Matrix> valueOf(Fragment fragment, Map<Lineage, Reply> replies) {
        return replies.get(fragment.lineage()) instanceof Reply.Value(Matrix cells)
                        && Arrays.stream(cells.values()).allMatch(Double::isFinite)
                ? Optional.of(cells)
                : Optional.empty();
    }

    private static Optional<Matrix> cellsOf(Optional<TableProduct> product, Map<Lineage, Reply> replies) {
        List<MomentTable> tables = new ArrayList<>();
        for (Fragment table : product.map(TableProduct::tables).orElse(List.of())) {
            if (!(replies.get(table.lineage()) instanceof Reply.Table(MomentTable moments))) {
                return Optional.empty();
            }
            tables.add(moments);
        }
        return product.map(found -> found.cells(tables));
    }

    private static RowExpr withOnes(List<RowExpr> parts) {
        return RowExpr.concat(
                Stream.concat(parts.stream(), Stream.of(RowExpr.ONE)).toList());
    }
}
