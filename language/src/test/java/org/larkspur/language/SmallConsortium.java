package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.Datasets;

/**
 * Two lenders and a partner, answered by the plain evaluator. {@code X} has four continuous columns, a code from 1 to 3
 * and a flag; {@code y} is continuous, {@code labels} 0 or 1, {@code Z} the partner's, and {@code others} has other keys.
 */
final class SmallConsortium {
    static final int ROWS = 240;
    static final Map<String, Object> ARGS = Map.of("X", "X", "B", "beta", "k", 3L, "reg", 0.5, "verbose", true);
    static final Map<DatasetName, Matrix> DATA = data();
    static final Catalog CATALOG = catalog(ROWS / 2);

    /** The same data in one place, with the same names of columns. */
    static final Datasets.Pooled POOLED = new Datasets.Pooled(name -> DATA.containsKey(name)
            ? new Datasets.Whole(DATA.get(name), CATALOG.map(name).schema())
            : null);

    private static final Map<DatasetName, Matrix> LOCATED = located();

    private SmallConsortium() {}

    /** @param trips the demands of each round trip */
    record Outcome(Progress.Finished result, List<List<Demand>> trips) {
        long demands() {
            return trips.stream().mapToLong(List::size).sum();
        }
    }

    static Execution start(String script) {
        return Script.compile(script).start(ARGS, CATALOG, Rounding.NONE);
    }

    static Outcome run(Execution execution) {
        return run(execution, SmallConsortium::answer);
    }

    static Outcome run(Execution execution, Consumer<Demand> sites) {
        List<List<Demand>> trips = new ArrayList<>();
        Progress progress = execution.advance();
        while (progress instanceof Progress.Waiting(List<Demand> demands)) {
            trips.add(demands);
            demands.forEach(sites);
            progress = execution.advance();
        }
        return new Outcome((Progress.Finished) progress, trips);
    }

    static void answer(Demand demand) {
        Fragment asked = demand.fragment();
        Cohort cohort = new Cohort(
                asked.cohort().base(),
                asked.cohort().filters().stream().map(SmallConsortium::located).toList());
        demand.supply(((Cells) PlainEvaluator.evaluate(asked.with(cohort, asked.operands()), LOCATED)).values());
    }

    private static RowExpr located(RowExpr filter) {
        return filter.op() instanceof RowOp.HeldBy(List<SiteId> sites)
                ? RowExpr.source(new DatasetName(sites.getFirst().name()), 1)
                : filter;
    }

    /** The data, and for each lender a dataset of its name that marks its rows. */
    private static Map<DatasetName, Matrix> located() {
        Map<DatasetName, Matrix> all = new HashMap<>(DATA);
        for (int half = 0; half < 2; half++) {
            int own = half;
            all.put(
                    new DatasetName("lender-" + (half + 1)),
                    Cellwise.tabulate(ROWS, 1, (row, _) -> 2 * row / ROWS == own ? 1 : 0));
        }
        return all;
    }

    static Outcome rehearse(Rehearsal rehearsal) {
        return run(
                rehearsal,
                demand -> demand.supply(Matrix.filled(
                        demand.fragment().resultRows(), demand.fragment().resultCols(), 0)));
    }

    static void assertSameOutputs(Progress.Finished actual, Progress.Finished expected) {
        assertThat(actual.outputs()).hasSameSizeAs(expected.outputs());
        for (int i = 0; i < expected.outputs().size(); i++) {
            Progress.Output output = expected.outputs().get(i);
            Matrix found = actual.outputs().get(i).value();
            double size =
                    Arrays.stream(output.value().values()).map(Math::abs).max().orElse(0);
            assertThat(found).as(output.name()).hasToString(output.value().toString());
            assertThat(size).as(output.name()).isFinite();
            assertThat(found.values())
                    .as(output.name())
                    .containsExactly(output.value().values(), within(1e-10 * size));
        }
    }

    static Catalog catalog(long rowsOfALender) {
        List<Holding> holdings = new ArrayList<>();
        DATA.forEach((name, matrix) -> {
            List<String> columns =
                    IntStream.range(0, matrix.cols()).mapToObj(col -> "c" + col).toList();
            if (name.name().equals("Z")) {
                holdings.add(
                        new Holding(new SiteId("partner"), name, columns, 2 * rowsOfALender, 1, new KeyDigest(0, 3)));
                return;
            }
            for (int site = 1; site <= 2; site++) {
                KeyDigest keys = new KeyDigest(name.name().equals("others") ? 1 : 0, site);
                holdings.add(new Holding(new SiteId("lender-" + site), name, columns, rowsOfALender, site, keys));
            }
        });
        return new Catalog(holdings);
    }

    private static Map<DatasetName, Matrix> data() {
        Random random = new Random(11);
        Matrix x = Cellwise.tabulate(ROWS, 6, (_, col) -> switch (col) {
            case 4 -> 1 + random.nextInt(3);
            case 5 -> random.nextInt(2);
            default -> random.nextGaussian() * (1 + col / 2.0) + col / 4.0;
        });
        Matrix y = Cellwise.tabulate(ROWS, 1, (row, _) -> x.get(row, 0) - x.get(row, 2) / 2 + random.nextGaussian());
        return Map.of(
                new DatasetName("X"), x,
                new DatasetName("y"), y,
                new DatasetName("labels"), Cellwise.tabulate(ROWS, 1, (row, _) -> y.get(row, 0) > 0 ? 1 : 0),
                new DatasetName("Z"), Cellwise.tabulate(ROWS, 2, (_, _) -> random.nextGaussian()),
                new DatasetName("others"), Cellwise.tabulate(ROWS, 1, (_, _) -> random.nextGaussian()));
    }
}
