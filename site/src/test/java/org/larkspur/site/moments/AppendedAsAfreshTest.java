package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.moments.MomentSite.ALL;
import static org.larkspur.site.moments.MomentSite.LOANS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StoreSettings;

/** A real store grows by awkward months. A site that goes on from its kept tables is held against one that has kept nothing. */
class AppendedAsAfreshTest {
    private static final int COLS = 12;

    @TempDir
    Path folder;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 16));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itGivesTheSameCellsAndWithholdsTheSame(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        int[] ends = {16_000 + random.nextInt(500), 16_560, 17_408, 21_000};
        Matrix all = book(random, ends);
        Matrix first = MomentSite.firstRows(all, ends[0]);
        List<Fragment.Moments> tables = tablesOf(RowExpr.source(LOANS, all.cols()));
        try (SiteStore store = SiteStore.open(settings(), keyed(first));
                MomentSite grown = new MomentSite(folder.resolve("grown"), first, store.current())) {
            tables.forEach(grown::answer);
            for (int month = 1; month < ends.length; month++) {
                Matrix rows = MomentSite.firstRows(all, ends[month]);
                store.publish(keyed(rows));
                assertThat(store.current().tables().get(LOANS).beginnings()).hasSize(month);
                grown.serve(rows, store.current());
                try (MomentSite fresh = new MomentSite(folder.resolve("fresh"), rows, store.current())) {
                    tables.forEach(moments -> assertAlike(grown.answer(moments), fresh.answer(moments)));
                }
            }
        }
    }

    private static List<Fragment.Moments> tablesOf(RowExpr x) {
        RowExpr fold = RowExpr.of(new RowOp.RandomFold(5, 7), List.of(x)).zip(BinaryOp.GREATER, RowExpr.ONE);
        RowExpr most = x.select(0).zip(BinaryOp.LESS, RowExpr.constant(0.7));
        return List.of(
                new Fragment.Moments(ALL, x, x, RowExpr.ONE),
                new Fragment.Moments(ALL, x, x, x.select(1)),
                new Fragment.Moments(ALL, x, x, x.select(1).map(UnaryOp.LOG)),
                new Fragment.Moments(ALL, x, x, fold),
                new Fragment.Moments(ALL, x, x, x.select(2).map(UnaryOp.ABS)),
                new Fragment.Moments(ALL.and(List.of(fold)), x, x, RowExpr.ONE),
                new Fragment.Moments(
                        ALL.and(List.of(most)), x, x.select(5, 3, 9).map(UnaryOp.ABS), x.select(1)));
    }

    /** Columns 2 and 3 are a rare pair or an empty one. Each month has a few rows, or many, that are odd in two columns. */
    private static Matrix book(SplittableRandom random, int[] ends) {
        Matrix all = RandomColumns.draw(random, ends[ends.length - 1], COLS);
        double[] cells = all.values();
        double together = random.nextInt(4) * 0.0015;
        for (int row = 0; row < all.rows(); row++) {
            cells[row * all.cols() + 2] = row % 2 == 0 ? random.nextGaussian() : 0;
            cells[row * all.cols() + 3] = row % 2 == 1 || random.nextDouble() < together ? random.nextDouble() : 0;
        }
        for (int month = 1; month < ends.length; month++) {
            double size = Math.pow(10, 4 * random.nextDouble());
            double odd =
                    new double[] {size, size, size, -size, 0, Double.NaN, Double.POSITIVE_INFINITY}[random.nextInt(7)];
            int[] columns = random.ints(2, odd == size ? 1 : 2, all.cols()).toArray();
            int count = new int[] {1, 2, 10, 49, 70, 400}[random.nextInt(6)];
            for (int row : random.ints(count, ends[month - 1], ends[month]).toArray()) {
                for (int col : columns) {
                    cells[row * all.cols() + col] = odd * (1 + random.nextDouble());
                }
            }
        }
        return all;
    }

    private static void assertAlike(Answer answer, Answer afresh) {
        if (!(answer instanceof MomentTable found && afresh instanceof MomentTable expected)) {
            assertThat(answer).isEqualTo(afresh);
            return;
        }
        for (int cell = 0; cell < found.cells().values().length; cell++) {
            double value = found.cells().values()[cell];
            assertThat(value)
                    .as("cell %d", cell)
                    .isCloseTo(
                            expected.cells().values()[cell],
                            within(Double.isNaN(value) ? 0 : 1e-6 + 1e-10 * Math.abs(value)));
        }
    }

    private static Map<DatasetName, RowSource> keyed(Matrix rows) {
        return Map.of(LOANS, new RowSource() {
            @Override
            public List<String> columns() {
                return IntStream.range(0, rows.cols())
                        .mapToObj(col -> "c" + col)
                        .toList();
            }

            @Override
            public void sendTo(Sink sink) throws IOException {
                for (int row = 0; row < rows.rows(); row++) {
                    sink.accept(3L * row, rows.values(), row * rows.cols());
                }
            }
        });
    }

    private StoreSettings settings() throws IOException {
        Secret secret = new Secret(Files.writeString(folder.resolve("own.key"), "the same folds in every run"));
        return new StoreSettings(
                new SiteId("site"),
                folder.resolve("state"),
                folder.resolve("marks"),
                secret,
                secret,
                () -> MomentSite.THRESHOLD,
                Duration.ZERO);
    }
}
