package org.larkspur.language.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * The columns of a value at the sites, as strips cut from other values. Selecting and joining only rearrange the
 * strips. So a loop that replaces one column at a time builds no deep recipe, and its columns do not wait for each other.
 */
public final class Columns {
    private static final int MAX_COUNT = 10_000;

    private final List<Strip> strips;
    private final int count;
    private Lazy<RowExpr> joined;

    /** @param picked the source's columns, counted from 0 */
    private record Strip(Lazy<RowExpr> source, int sourceCols, int[] picked) {
        boolean isWhole() {
            return picked.length == sourceCols && IntStream.range(0, sourceCols).allMatch(i -> picked[i] == i);
        }

        RowExpr cut() {
            if (isWhole()) {
                return source.get();
            }
            if (source.get().op() instanceof RowOp.Constant(Matrix row)) {
                return RowExpr.constant(Matrix.row(
                        IntStream.of(picked).mapToDouble(col -> row.get(0, col)).toArray()));
            }
            // Tests of many bins are often asked one by one, and each should cost only itself.
            boolean isTest = source.get().op() instanceof RowOp.Binary(BinaryOp function) && function.isLogical();
            return isTest && picked.length == 1
                    ? source.get().column(picked[0])
                    : source.get().select(picked);
        }
    }

    private Columns(List<Strip> strips, int count) {
        this.strips = strips;
        this.count = count;
    }

    /** All the columns of what the recipe makes from the inputs. */
    public static Columns of(Graph graph, int count, Supplier<RowExpr> recipe, Lazy<?>... inputs) {
        requireCount(count);
        return of(graph, count, graph.describe(recipe, inputs));
    }

    /** All the columns of a recipe. */
    public static Columns of(Graph graph, int count, Lazy<RowExpr> source) {
        graph.meter().allocate(count / 2);
        int[] all = new int[count];
        Arrays.setAll(all, i -> i);
        Columns columns = new Columns(List.of(new Strip(source, count, all)), count);
        columns.joined = source;
        return columns;
    }

    /** The same, of a recipe that a pending test picks from two. A verdict that only the unused one rests on does not bind it. */
    public static Columns ofChoice(
            Graph graph, int count, Lazy<RowExpr> picked, Central test, Lazy<RowExpr> yes, Lazy<RowExpr> no) {
        Set<Lazy<?>> ofYes = Set.copyOf(Arrays.asList(yes.conditions));
        Set<Lazy<?>> ofNo = Set.copyOf(Arrays.asList(no.conditions));
        picked.conditions = Arrays.stream(picked.conditions)
                .map(verdict -> ofYes.contains(verdict) == ofNo.contains(verdict)
                        ? verdict
                        : onlyIf(graph, test, ofYes.contains(verdict), verdict))
                .toArray(Lazy<?>[]::new);
        return of(graph, count, picked);
    }

    private static Lazy<Boolean> onlyIf(Graph graph, Central test, boolean outcome, Lazy<?> verdict) {
        Lazy<Boolean> holds = graph.derive(() -> true, verdict);
        Supplier<Lazy<Boolean>> instead =
                () -> test.isKnown() && (test.number() != 0) == outcome ? holds : Lazy.known(true);
        return graph.orElse(holds, instead, test.cells());
    }

    public static Columns join(Graph graph, List<Columns> parts) {
        int count = requireCount(parts.stream().mapToLong(Columns::count).sum());
        List<Strip> strips = new ArrayList<>();
        parts.forEach(part -> part.strips.forEach(strip -> append(strips, strip)));
        graph.meter().allocate(count);
        return new Columns(strips, count);
    }

    /** @param wanted ascending, and counted from 0 */
    public Columns select(Graph graph, int[] wanted) {
        requireCount(wanted.length);
        List<Strip> chosen = new ArrayList<>();
        int next = 0;
        int offset = 0;
        for (Strip strip : strips) {
            int first = next;
            while (next < wanted.length && wanted[next] < offset + strip.picked.length) {
                next++;
            }
            int[] picked = new int[next - first];
            for (int i = 0; i < picked.length; i++) {
                picked[i] = strip.picked[wanted[first + i] - offset];
            }
            if (picked.length > 0) {
                append(chosen, new Strip(strip.source, strip.sourceCols, picked));
            }
            offset += strip.picked.length;
        }
        graph.meter().allocate(wanted.length + 8L * strips.size());
        return new Columns(chosen, wanted.length);
    }

    private static void append(List<Strip> strips, Strip next) {
        if (strips.isEmpty() || strips.getLast().source != next.source) {
            strips.add(next);
            return;
        }
        int[] picked = IntStream.concat(IntStream.of(strips.removeLast().picked), IntStream.of(next.picked))
                .toArray();
        strips.add(new Strip(next.source, next.sourceCols, picked));
    }

    /** The same columns, but every aggregate that rests on them fails unless the verdict holds. */
    public Columns provided(Graph graph, Lazy<Boolean> verdict) {
        Lazy<RowExpr> all = expr(graph);
        Columns same = of(graph, count, all::get, all);
        graph.condition(same.joined, verdict);
        return same;
    }

    public int count() {
        return count;
    }

    /** The strips as one recipe. */
    public Lazy<RowExpr> expr(Graph graph) {
        if (joined == null) {
            graph.meter().work(Meter.WORK_OF_A_RECIPE * strips.size());
            joined = graph.describe(
                    () -> RowExpr.concat(strips.stream().map(Strip::cut).toList()),
                    strips.stream().map(Strip::source).toArray(Lazy<?>[]::new));
        }
        return joined;
    }

    void visit(Consumer<Lazy<?>> visitor) {
        strips.forEach(strip -> visitor.accept(strip.source));
        if (joined != null) {
            visitor.accept(joined);
        }
    }

    private static int requireCount(long count) {
        if (count < 1) {
            throw Errors.unsupported("a value at the sites without columns", "Keep at least one column.");
        }
        if (count > MAX_COUNT) {
            throw Errors.limit("a value at the sites has more than " + MAX_COUNT + " columns", "Use fewer columns.");
        }
        return (int) count;
    }
}
