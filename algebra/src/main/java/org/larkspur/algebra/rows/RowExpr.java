package org.larkspur.algebra.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * A matrix with one row for each borrower, described by the recipe that makes a row. Two are equal when their lineages
 * are. A recipe can be thousands of steps deep, so nothing may recurse over it: use {@link #inputsFirst}.
 */
public final class RowExpr {
    public static final RowExpr ONE = constant(1);

    private static final int STEPS_NARROWED = 8;

    private final RowOp op;
    private final List<RowExpr> inputs;
    private final int cols;
    private final Lineage lineage;
    private final Set<DatasetName> datasets;

    /** Tells objects apart. An identity hash would do, but each new node's first one is a slow call into the JVM. */
    final int salt = ThreadLocalRandom.current().nextInt();

    private RowExpr(RowOp op, List<RowExpr> inputs) {
        this.op = op;
        this.inputs = inputs;
        this.cols = RowShapes.colsOf(op, inputs);
        this.lineage = hash(op, inputs);
        this.datasets = op instanceof RowOp.Source source ? Set.of(source.dataset()) : datasetsOf(inputs);
    }

    /** @throws IllegalArgumentException if the inputs do not fit the operator */
    public static RowExpr of(RowOp op, List<RowExpr> inputs) {
        return new RowExpr(op, List.copyOf(inputs));
    }

    public static RowExpr source(DatasetName dataset, int cols) {
        return of(new RowOp.Source(dataset, cols), List.of());
    }

    public static RowExpr constant(Matrix row) {
        return of(new RowOp.Constant(row), List.of());
    }

    public static RowExpr constant(double value) {
        return constant(Matrix.scalar(value));
    }

    public static RowExpr concat(List<RowExpr> parts) {
        return parts.size() == 1 ? parts.getFirst() : of(new RowOp.Concat(), parts);
    }

    public RowExpr select(int... columns) {
        return of(new RowOp.Select(columns), List.of(this));
    }

    /** One column, by a recipe that does not compute the others, as far as its last few steps go cell by cell. */
    public RowExpr column(int col) {
        return column(col, STEPS_NARROWED);
    }

    private RowExpr column(int col, int steps) {
        if (cols == 1) {
            return this;
        }
        return switch (op) {
            case RowOp.Constant(Matrix row) -> constant(row.get(0, col));
            case RowOp.Select(int[] columns) when steps > 0 -> input(0).column(columns[col], steps - 1);
            case RowOp.Concat _
            when steps > 0 -> {
                int part = 0;
                int rest = col;
                while (rest >= input(part).cols) {
                    rest -= input(part++).cols;
                }
                yield input(part).column(rest, steps - 1);
            }
            case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _
            when steps > 0 ->
                of(
                        op,
                        inputs.stream()
                                .map(input -> input.column(col, steps - 1))
                                .toList());
            default -> select(col);
        };
    }

    /** Some columns in rising order, by a recipe that does not compute the others, as far as its last few steps go cell by cell. */
    public RowExpr only(int[] columns) {
        return only(columns, STEPS_NARROWED);
    }

    private RowExpr only(int[] wanted, int steps) {
        if (cols == 1 || wanted.length == cols) {
            return this;
        }
        return switch (op) {
            case RowOp.Constant(Matrix row) ->
                constant(Matrix.row(Arrays.stream(wanted)
                        .mapToDouble(col -> row.get(0, col))
                        .toArray()));
            case RowOp.Select(int[] columns) ->
                input(0).select(Arrays.stream(wanted).map(col -> columns[col]).toArray());
            case RowOp.Concat _
            when steps > 0 -> {
                List<RowExpr> parts = new ArrayList<>();
                int next = 0;
                for (RowExpr input : inputs) {
                    int first = next;
                    int[] own = Arrays.stream(wanted)
                            .map(col -> col - first)
                            .filter(col -> col >= 0 && col < input.cols)
                            .toArray();
                    if (own.length > 0) {
                        parts.add(input.only(own, steps - 1));
                    }
                    next += input.cols;
                }
                yield concat(parts);
            }
            case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _
            when steps > 0 ->
                of(
                        op,
                        inputs.stream()
                                .map(input -> input.only(wanted, steps - 1))
                                .toList());
            default -> select(wanted);
        };
    }

    public RowExpr map(UnaryOp function) {
        return of(new RowOp.Unary(function), List.of(this));
    }

    public RowExpr zip(BinaryOp function, RowExpr right) {
        return of(new RowOp.Binary(function), List.of(this, right));
    }

    public RowExpr choose(RowExpr ifTrue, RowExpr ifFalse) {
        return of(new RowOp.Choose(), List.of(this, ifTrue, ifFalse));
    }

    public RowExpr times(Matrix factor) {
        return of(new RowOp.Product(factor), List.of(this));
    }

    public RowExpr fold(RowFold function) {
        return of(new RowOp.Fold(function), List.of(this));
    }

    public RowExpr heldBy(List<SiteId> sites) {
        return of(new RowOp.HeldBy(List.copyOf(sites)), List.of(this));
    }

    public RowExpr kept() {
        return of(new RowOp.Keep(), List.of(this));
    }

    public RowExpr recalled() {
        return of(new RowOp.Recall(lineage, cols), List.of());
    }

    /** The same operator on other inputs, or this very object if they are the ones it has. */
    public RowExpr with(List<RowExpr> newInputs) {
        for (int i = 0; i < inputs.size(); i++) {
            if (inputs.get(i) != newInputs.get(i)) {
                return of(op, newInputs);
            }
        }
        return this;
    }

    public RowOp op() {
        return op;
    }

    public List<RowExpr> inputs() {
        return inputs;
    }

    public RowExpr input(int index) {
        return inputs.get(index);
    }

    public int cols() {
        return cols;
    }

    public Lineage lineage() {
        return lineage;
    }

    /** The datasets that the recipe reads, in the order of their names, not counting those behind a {@link RowOp.Recall}. */
    public Set<DatasetName> datasets() {
        return datasets;
    }

    /** Whether every pass gets the same bits of this step. A product's sums are taken in no fixed order, and a kept value may be gone. */
    public boolean isRepeatable() {
        return !(op instanceof RowOp.Keep || op instanceof RowOp.Recall || op.unperturbed() instanceof RowOp.Product);
    }

    /** Whether it reads a dataset, again not counting what is behind a {@link RowOp.Recall}. */
    public boolean variesByRow() {
        return !datasets.isEmpty();
    }

    /**
     * Every object under the roots once, each after its inputs. A value and the {@link RowOp.Keep} around it are equal,
     * yet both are listed. Nodes that are {@code known} are left out, with all that lies only beneath them.
     */
    public static List<RowExpr> inputsFirst(Collection<RowExpr> roots, Predicate<RowExpr> known) {
        return new InputsFirst().of(roots, known);
    }

    public static List<RowExpr> inputsFirst(Collection<RowExpr> roots) {
        return inputsFirst(roots, node -> false);
    }

    /** All the datasets that some of the expressions read. */
    @SuppressWarnings("ReferenceEquality")
    public static Set<DatasetName> datasetsOf(List<RowExpr> exprs) {
        Set<DatasetName> all = Set.of();
        for (int i = 0; i < exprs.size(); i++) {
            RowExpr expr = exprs.get(i);
            if (expr.datasets == all || expr.datasets.isEmpty()) {
                continue;
            }
            if (all.isEmpty() || (expr.datasets.size() > all.size() && expr.datasets.containsAll(all))) {
                all = expr.datasets;
            } else if (!all.containsAll(expr.datasets)) {
                Set<DatasetName> both = new TreeSet<>(all);
                both.addAll(expr.datasets);
                all = Collections.unmodifiableSet(both);
            }
        }
        return all;
    }

    private static Lineage hash(RowOp op, List<RowExpr> inputs) {
        return switch (op) {
            case RowOp.Source source ->
                Lineage.of("source")
                        .add(source.dataset().name())
                        .add(source.cols())
                        .build();
            case RowOp.Constant constant ->
                Lineage.of("constant").add(constant.row().lineage()).build();
            case RowOp.Select select -> over(inputs, Lineage.of("select").add(select.columns()));
            case RowOp.Concat _ -> over(inputs, Lineage.of("concat"));
            case RowOp.Unary unary ->
                over(inputs, Lineage.of("unary").add(unary.function().name()));
            case RowOp.Binary binary ->
                over(inputs, Lineage.of("binary").add(binary.function().name()));
            case RowOp.Choose _ -> over(inputs, Lineage.of("choose"));
            case RowOp.Product product ->
                over(inputs, Lineage.of("product").add(product.factor().lineage()));
            case RowOp.Fold fold ->
                over(inputs, Lineage.of("fold").add(fold.function().name()));
            case RowOp.HeldBy(List<SiteId> sites) -> {
                Lineage.Builder hash = Lineage.of("held by").add(sites.size());
                sites.forEach(site -> hash.add(site.name()));
                yield over(inputs, hash);
            }
            case RowOp.RandomFold(int count, long seed) ->
                over(inputs, Lineage.of("random fold").add(count).add(Long.toString(seed)));
            case RowOp.Perturbed(RowOp plain, Perturbation how) ->
                Lineage.of("perturbed")
                        .add(hash(plain, inputs))
                        .add(how.draw())
                        .add(how.amplified() ? 1 : 0)
                        .add(how.byTerms() ? 1 : 0)
                        .build();
            case RowOp.Keep _ -> inputs.getFirst().lineage;
            case RowOp.Recall recall -> recall.kept();
        };
    }

    private static Lineage over(List<RowExpr> inputs, Lineage.Builder hash) {
        for (int i = 0; i < inputs.size(); i++) {
            hash.add(inputs.get(i).lineage);
        }
        return hash.build();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RowExpr that && lineage.equals(that.lineage);
    }

    @Override
    public int hashCode() {
        return (int) lineage.a();
    }

    @Override
    public String toString() {
        return op.getClass().getSimpleName() + "[n x " + cols + "]";
    }
}
