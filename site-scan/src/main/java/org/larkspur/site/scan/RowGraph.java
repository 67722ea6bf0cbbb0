package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.filter.Exemptions;
import org.larkspur.gate.filter.InnerFilter;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.gate.view.ViewFinder;
import org.larkspur.site.store.ColumnSets;

/** The values that a program must compute, each once and inputs first, and what else is to be done with them. */
final class RowGraph {
    /** Beyond this, or beneath its reciprocal, a folded weight might leave the range where the script's steps would not. */
    private static final double LARGEST_FACTOR = SafeRange.LARGEST * SafeRange.LARGEST;

    private final Map<RowExpr, Value> byLineage = new HashMap<>();
    private final List<Value> order = new ArrayList<>();
    private final Map<RowExpr, ColumnView> views;
    private final Map<RowExpr, ColumnView> literal;
    private final Request request;
    private final Splitter splitter;
    private final ExactScores exactScores;
    private final List<RowExpr> all;
    private final Map<RowExpr, BitSet> selected = new HashMap<>();

    /** Null until a wide filter needs it. */
    private Set<RowExpr> continuous;

    /** One value. A node and the keeps and recalls of it are one value, since they have one lineage. */
    static final class Value {
        final RowExpr node;
        final ColumnView view;
        final Set<InnerFilter> filters = new LinkedHashSet<>(0);
        List<Value> inputs = List.of();
        SplitOperand split;

        /** Not null for a few columns of a wide value that are computed without the others. */
        DerivedTable narrowed;

        boolean root;
        boolean kept;
        int uses;

        private Value(RowExpr node, ColumnView view) {
            this.node = node;
            this.view = view;
        }

        boolean needed() {
            return root || kept || uses > 0 || !filters.isEmpty();
        }
    }

    /**
     * @param alongside expressions whose values are not wanted, but whose keeps and filters are
     * @param compared the roots whose values are compared, and not added up
     */
    RowGraph(Request request, List<RowExpr> roots, List<RowExpr> alongside, List<RowExpr> compared) {
        this.request = request;
        all = new ArrayList<>(roots);
        all.addAll(alongside);
        List<RowExpr> nodes = RowExpr.inputsFirst(all);
        views = ViewFinder.among(nodes);
        splitter = new Splitter(request, views);
        exactScores = new ExactScores(nodes, compared);
        literal = LiteralViews.among(nodes, views, request);
        nodes.forEach(node -> add(node, literal.get(node)));
        roots.forEach(root -> of(root).root = true);
        for (Value value : order.reversed()) {
            if (value.needed()) {
                link(value);
            }
        }
    }

    private void add(RowExpr node, ColumnView view) {
        if (!byLineage.containsKey(node)) {
            Value value = new Value(node, view);
            byLineage.put(node, value);
            order.add(value);
        }
        if (view == null && node.op() instanceof RowOp.Select(int[] columns)) {
            selected.computeIfAbsent(node.input(0), _ -> new BitSet()).or(ColumnSets.of(columns));
        }
        of(node).kept |= node.op() instanceof RowOp.Keep;
        for (InnerFilter filter : InnerFilter.of(node, views, request.rules(), request)) {
            if (!isWideAndContinuous(filter.vector())) {
                of(filter.vector()).filters.add(filter);
            }
        }
    }

    /** Counting the rows of a clip by {@code ifelse} would cost more than the products, and the count would not be used. */
    private boolean isWideAndContinuous(RowExpr filter) {
        if (filter.cols() < RowFormula.FEWEST_COLUMNS) {
            return false;
        } else if (continuous == null) {
            continuous = Exemptions.jointsIn(all);
        }
        return continuous.contains(filter);
    }

    private void link(Value value) {
        value.narrowed = value.view == null ? narrowed(value.node).orElse(null) : null;
        if (value.view != null || value.narrowed != null) {
            return;
        }
        List<RowExpr> inputs = value.node.inputs();
        boolean byTerms = value.node.op() instanceof RowOp.Perturbed(RowOp.Product(Matrix weights), Perturbation how)
                && !how.movesWeights(weights);
        if (value.node.op().unperturbed() instanceof RowOp.Product(Matrix factor) && !byTerms) {
            RowExpr input = inputs.getFirst();
            // A product that is not stacked has nothing to gain from a view that rounds otherwise than the script.
            value.split = Optional.of(input)
                    .filter(_ -> tame(factor))
                    .map(splitter::split)
                    .filter(split -> !split.folded().isEmpty() && exactScores.allows(split, value.node, factor))
                    .orElseGet(() -> new Splitter(request, literal).whole(input));
            inputs = new ArrayList<>();
            for (SplitOperand.Piece piece : value.split.rest()) {
                inputs.addAll(piece.operand().roots());
            }
        }
        value.inputs = new ArrayList<>();
        for (RowExpr input : inputs) {
            value.inputs.add(of(input));
            of(input).uses++;
        }
    }

    /** A script that imputes a whole dataset and then takes a few columns should read only those. */
    private Optional<DerivedTable> narrowed(RowExpr node) {
        boolean few = node.op() instanceof RowOp.Select
                && ColumnSets.areFew(selected.get(node.input(0)), node.input(0).cols());
        return few
                ? RowFormula.ofAnyWidth(node)
                        .filter(RowFormula::isRepeatable)
                        .map(formula -> DerivedTable.of(formula, node, request::table))
                : Optional.empty();
    }

    private static boolean tame(Matrix factor) {
        for (double weight : factor.values()) {
            if (!(Math.abs(weight) < LARGEST_FACTOR) || (weight != 0 && Math.abs(weight) < 1 / LARGEST_FACTOR)) {
                return false;
            }
        }
        return true;
    }

    Value of(RowExpr node) {
        return byLineage.get(node);
    }

    List<Value> inputsFirst() {
        return order;
    }
}
