package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.library.Formula;
import org.larkspur.algebra.library.Namespace;
import org.larkspur.algebra.library.Variable;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * The parts into which some conditions could cut the rows: every combination of the segments of the columns that they test.
 * Lawful cohorts can be subtracted to give any one part, so each must be large, whether or not this job takes it.
 */
final class Segments {
    private static final int MOST_FOLDS = 10;
    private static final int MOST_PARTS = 1024;

    private final SitePolicy policy;
    private final Namespace names;
    private final boolean ofCohort;

    /** For each column, where each of its segments but the lowest begins. */
    private final Map<Variable, SortedSet<Double>> starts = new LinkedHashMap<>();

    private final Set<RowExpr> folds = new HashSet<>();

    /** @param ofCohort if not, they make a label or a flag, which may test any text column but no fold */
    Segments(SitePolicy policy, Namespace names, boolean ofCohort) {
        this.policy = policy;
        this.names = names;
        this.ofCohort = ofCohort;
    }

    /** Whether the formula has one value throughout each part. It notes the columns and folds that it meets. */
    boolean cutBy(Formula formula) {
        return switch (formula) {
            case Formula.Literal _, Formula.Quoted _ -> true;
            case Formula.Name name -> hasLevels(names.one(name)) && note(names.one(name));
            case Formula.Call call
            when call.isCallOf("fold") -> noteFold(names.one(call).recipe());
            case Formula.Call call
            when call.isCallOf("is.nan") && call.operand(0) instanceof Formula.Name name -> note(names.one(name));
            case Formula.Call call ->
                comparesWithCut(call, 0)
                        || comparesWithCut(call, 1)
                        || (!call.isCallOf("site") && call.operands().stream().allMatch(this::cutBy));
        };
    }

    Map<Variable, SortedSet<Double>> starts() {
        return starts;
    }

    Parts parts() {
        return new Parts(
                starts.entrySet().stream()
                        .map(column -> new Parts.Cut(column.getKey().recipe(), List.copyOf(column.getValue())))
                        .toList(),
                List.copyOf(folds));
    }

    private boolean comparesWithCut(Formula.Call call, int side) {
        if (!call.isCallOf("<", "<=", ">", ">=", "==", "!=") || !(call.operand(side) instanceof Formula.Name name)) {
            return false;
        }
        Variable tested = names.one(name);
        if (hasLevels(tested)
                || !(names.beside(tested, call.operand(1 - side)).op() instanceof RowOp.Constant(Matrix value))
                || !cutsOf(tested).orElse(List.of()).contains(value.get(0, 0))) {
            return false;
        }
        note(tested);
        if (!(side == 0 ? call.isCallOf("<", ">=") : call.isCallOf(">", "<="))) {
            // The rows on the cut itself become a segment.
            starts.get(tested).add(Math.nextUp(value.get(0, 0)));
        }
        return true;
    }

    private boolean noteFold(RowExpr recipe) {
        RowOp.RandomFold fold = (RowOp.RandomFold) recipe.op();
        folds.add(recipe);
        return ofCohort && fold.count() <= MOST_FOLDS && policy.foldSeeds().contains(fold.seed());
    }

    private boolean note(Variable tested) {
        Optional<List<Double>> cuts = cutsOf(tested);
        SortedSet<Double> own = starts.computeIfAbsent(tested, _ -> new TreeSet<>(cuts.orElse(List.of())));
        IntStream.rangeClosed(2, tested.column().levels().size()).forEach(code -> own.add((double) code));
        if (tested.column().kind() == Column.Kind.BOOLEAN) {
            own.add(1.0);
        }
        return cuts.isPresent() || (!ofCohort && hasLevels(tested));
    }

    private Optional<List<Double>> cutsOf(Variable tested) {
        return policy.cutsOf(
                sourceOf(tested.recipe()).dataset(), tested.column().name());
    }

    static boolean hasLevels(Variable tested) {
        return tested.column().kind() == Column.Kind.TEXT || tested.column().kind() == Column.Kind.BOOLEAN;
    }

    static RowOp.Source sourceOf(RowExpr recipe) {
        return recipe.op() instanceof RowOp.Source source ? source : sourceOf(recipe.input(0));
    }

    /**
     * Counts the parts, of which the gate wants each to be empty or above its threshold. A cohort's parts must also leave
     * each fold far more rows than the dataset has columns, since X'X of fewer gives any cell of a row from the others.
     */
    Optional<Probe> probe() {
        List<RowExpr> cutters = new ArrayList<>(folds);
        starts.keySet().forEach(tested -> cutters.add(tested.recipe()));
        if (cutters.isEmpty()) {
            return Optional.empty();
        }
        RowOp.Source source = sourceOf(cutters.getFirst());
        double least = ofCohort ? (2.0 * source.cols() + 10) * parts().foldCombinations() : 0;
        return Optional.of(new Probe(
                new Fragment.Sums(Cohort.allOf(source.dataset()), indicators()),
                (long) least,
                ofCohort ? Refusal.SMALL_SEGMENT : Refusal.FEW_ROWS_DIFFER));
    }

    /** A 0/1 column for each part. A column's missing cells are its last segment. */
    private RowExpr indicators() {
        double count =
                starts.values().stream().mapToDouble(cuts -> cuts.size() + 2).reduce(1, (a, b) -> a * b);
        Denial.unless(count <= MOST_PARTS, Refusal.SMALL_SEGMENT);
        int width = (int) count;
        List<RowExpr> tests = new ArrayList<>();
        int period = 1;
        for (Map.Entry<Variable, SortedSet<Double>> column : starts.entrySet()) {
            List<Double> edges = new ArrayList<>(column.getValue());
            edges.addFirst(Double.NEGATIVE_INFINITY);
            edges.addAll(List.of(Double.NaN, Double.NaN));
            int segments = edges.size() - 1;
            int stride = period;
            RowExpr value = column.getKey().recipe();
            RowExpr from = row(width, part -> edges.get(part / stride % segments));
            RowExpr next = row(width, part -> edges.get(part / stride % segments + 1));
            RowExpr isLast = row(width, part -> part / stride % segments == segments - 1 ? 1 : 0);
            tests.add(value.zip(BinaryOp.GREATER_OR_EQUAL, from)
                    .zip(
                            BinaryOp.AND,
                            value.zip(BinaryOp.GREATER_OR_EQUAL, next).map(UnaryOp.NOT))
                    .zip(BinaryOp.OR, value.map(UnaryOp.IS_NAN).zip(BinaryOp.AND, isLast)));
            period *= segments;
        }
        return tests.stream()
                .reduce((one, other) -> one.zip(BinaryOp.AND, other))
                .orElse(RowExpr.ONE);
    }

    private static RowExpr row(int width, IntToDoubleFunction cell) {
        return RowExpr.constant(
                Matrix.row(IntStream.range(0, width).mapToDouble(cell).toArray()));
    }
}
