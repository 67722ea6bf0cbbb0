package org.larkspur.language.operator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Columns;
import org.larkspur.language.value.Datasets;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Filled;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.RowSet;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Tall;
import org.larkspur.language.value.Value;

/** Right and left indexing. At the sites it may choose columns, but must take all of a site's rows or none. */
public final class Slices {
    private static final String NAME = "indexing";

    /** No cohort that the gate would pass is smaller, so a shorter range is refused without counting the rows. */
    private static final int SMALLEST_COHORT = 50;

    private Slices() {}

    public static Value read(Graph graph, Value target, Span rows, Span cols) {
        if (target instanceof Tall tall && tall.transposed()) {
            return Shapes.transpose(graph, read(graph, tall.turned(), cols, rows));
        }
        if (target instanceof Rows all) {
            Optional<RowSet> sites = wholeSites(graph, all.set(), rows);
            if (sites.isEmpty()) {
                requireAllRows(new Alignment(graph, NAME, all), rows);
            }
            int[] chosen = cols.within(graph, all.width(), "columns").positions();
            return new Rows(sites.orElse(all.set()), all.columns().select(graph, chosen), false);
        }
        if (target instanceof Filled filled && rows instanceof Span.All) {
            return filled.with((Central) read(graph, filled.row(), rows, cols));
        }
        Central source = Shapes.central(graph, target, NAME);
        Span.Range down = rows.within(graph, source.rows(), "rows");
        Span.Range across = cols.within(graph, source.cols(), "columns");
        Cellwise.Cell cell = (row, col) -> source.matrix().get(down.from() + row, across.from() + col);
        return graph.matrix(
                "[",
                down.length(),
                across.length(),
                RangeRules.slice(down, across, () -> Cellwise.tabulate(down.length(), across.length(), cell)),
                source);
    }

    /** The target with some of its cells replaced. */
    public static Value write(Graph graph, Value target, Span rows, Span cols, Value value) {
        Optional<Alignment> alignment = Alignment.of(graph, NAME, List.of(target, value));
        if (alignment.isPresent() && alignment.get().leader().transposed()) {
            Value turned = write(graph, Shapes.transpose(graph, target), cols, rows, Shapes.transpose(graph, value));
            return Shapes.transpose(graph, turned);
        }
        if (alignment.isPresent()) {
            return writeAtSites(alignment.get(), target, rows, cols, value);
        }
        if (target instanceof Filled filled && !filled.transposed() && rows instanceof Span.All) {
            if (value instanceof Filled other && !other.transposed() && Shapes.haveOneHeight(graph, filled, other)) {
                return filled.with(writeCentrally(graph, filled.row(), rows, cols, other.row()));
            }
            if (value instanceof Central scalar && scalar.size() == 1) {
                return filled.with(writeCentrally(graph, filled.row(), rows, cols, scalar));
            }
        }
        return writeCentrally(
                graph, Shapes.central(graph, target, NAME), rows, cols, Shapes.central(graph, value, NAME));
    }

    private static Rows writeAtSites(Alignment alignment, Value target, Span rows, Span cols, Value value) {
        Graph graph = alignment.graph();
        requireAllRows(alignment, rows);
        Columns old = alignment.columns(target);
        Span.Range across = cols.within(graph, old.count(), "columns");
        Columns fresh = value instanceof Central scalar && scalar.size() == 1
                ? Columns.join(graph, Collections.nCopies(across.length(), alignment.broadcast(scalar)))
                : alignment.columns(value);
        if (fresh.count() != across.length()) {
            throw misfit(value, "n", across.length());
        }
        List<Columns> parts = new ArrayList<>();
        if (across.from() > 0) {
            parts.add(old.select(graph, new Span.Range(0, across.from()).positions()));
        }
        parts.add(fresh);
        if (across.to() < old.count()) {
            parts.add(old.select(graph, new Span.Range(across.to(), old.count()).positions()));
        }
        return alignment.leader().with(Columns.join(graph, parts));
    }

    private static Central writeCentrally(Graph graph, Central target, Span rows, Span cols, Central value) {
        Span.Range down = rows.within(graph, target.rows(), "rows");
        Span.Range across = cols.within(graph, target.cols(), "columns");
        if (value.size() != 1 && (value.rows() != down.length() || value.cols() != across.length())) {
            throw misfit(value, Integer.toString(down.length()), across.length());
        }
        Supplier<Matrix> recipe = () -> {
            double[] cells = target.matrix().values().clone();
            double[] block = Cellwise.repeat(value.matrix(), down.length(), across.length())
                    .values();
            for (int row = 0; row < down.length(); row++) {
                int at = (down.from() + row) * target.cols() + across.from();
                System.arraycopy(block, row * across.length(), cells, at, across.length());
            }
            return new Matrix(target.rows(), target.cols(), cells);
        };
        return graph.matrix("[<-", target.rows(), target.cols(), recipe, target, value);
    }

    /** The rows of some sites, if that is what the span takes. Each site is then told only whether it is one of them. */
    private static Optional<RowSet> wholeSites(Graph graph, RowSet set, Span rows) {
        if (rows instanceof Span.Between(Central from, Central to)
                && from != to
                && set.filters().isEmpty()) {
            // Which sites are meant must not depend on whether the bounds have arrived.
            Stream.of(from.cells(), to.cells()).filter(Lazy::isPending).forEach(graph::need);
        }
        if (!(rows instanceof Span.Between(Central first, Central last)
                && first.isKnown()
                && last.isKnown()
                && set.filters().isEmpty()
                && graph.datasets() instanceof Datasets.Federated)) {
            return Optional.empty();
        }
        Stream.of(first, last).forEach(bound -> graph.decides(bound, "an index", Span::straddlesWhole));
        List<SiteId> sites = set.base().sitesSpanning(Span.whole(first.number()) - 1, Span.whole(last.number()));
        if (sites.isEmpty() || sites.equals(set.base().sites())) {
            return Optional.empty();
        }
        return Optional.of(
                set.and(graph.describe(() -> graph.placeOf(set.base()).heldBy(sites))));
    }

    private static void requireAllRows(Alignment alignment, Span rows) {
        if (!(rows instanceof Span.Between(Central first, Central last))) {
            return;
        }
        Supplier<LarkspurException> refusal = () -> Errors.addressesRows("an index short of a site's whole range");
        boolean filtered = !alignment.leader().set().filters().isEmpty();
        if (first == last || (filtered && last.isKnown() && last.number() < SMALLEST_COHORT)) {
            throw refusal.get();
        }
        alignment.graph().check(() -> first.number() == 1, refusal, first);
        alignment.requireHeight(last, refusal);
    }

    private static LarkspurException misfit(Value value, String rows, int cols) {
        return Errors.script(
                "%s does not fit the %s x %d cells that it is assigned to".formatted(value.description(), rows, cols),
                "Check the shapes with nrow and ncol; a t() may be missing.");
    }
}
