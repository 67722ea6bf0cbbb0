package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.larkspur.site.moments.MomentSite.ALL;
import static org.larkspur.site.moments.MomentSite.THRESHOLD;
import static org.larkspur.site.moments.MomentSite.columns;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.scan.MemoryTable;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.Table;

/** A table is built once, and then serves other jobs and products without a pass. */
class MomentSharingTest {
    private static final int ROWS = 40_000;

    private final SplittableRandom random = new SplittableRandom(5);
    private MomentSite site;

    /** Columns 3 and 4 have 400 and 1,000 rows, and share 10. */
    @BeforeEach
    void open(@TempDir Path folder) {
        site = new MomentSite(
                folder,
                columns(
                        ROWS,
                        _ -> random.nextGaussian(),
                        _ -> 1e6 + random.nextGaussian(),
                        _ -> Math.exp(random.nextGaussian()),
                        row -> row % 100 == 0 ? 1 : 0,
                        row -> row < 1000 ? 1 : 0));
    }

    @AfterEach
    void close() {
        site.close();
    }

    @Test
    void jobsThatAskTogetherOrLaterGetOneTable() {
        List<CompletableFuture<Answer>> answers = Stream.generate(
                        () -> site.ask(site.newAttempt(), THRESHOLD, site.gram()))
                .limit(30)
                .toList();
        Answer first = answers.getFirst().join();

        assertThat(answers).allSatisfy(answer -> assertThat(answer.join()).isSameAs(first));
        long scanned = site.scannedBytes();
        assertThat(site.answer(site.gram())).isSameAs(first);
        assertThat(site.scannedBytes()).isEqualTo(scanned);
    }

    @Test
    void cancellingTheFirstJobDoesNotFailTheOthers() {
        AttemptId first = site.newAttempt();
        var _ = site.ask(first, THRESHOLD, site.gram());
        CompletableFuture<Answer> second = site.ask(site.newAttempt(), THRESHOLD, site.gram());
        site.evaluator().discard(first);

        assertThat(second.join()).isInstanceOf(MomentTable.class);
    }

    @Test
    void aHigherThresholdIsJudgedAfresh() {
        RowExpr column = site.x().select(3);
        var moments = new Fragment.Moments(ALL, column, column, RowExpr.ONE);

        assertThat(site.table(moments).cells().get(0, 0)).isEqualTo(400);
        assertThat(((MomentTable) site.ask(site.newAttempt(), 500, moments).join())
                        .cells()
                        .get(0, 0))
                .isNaN();
    }

    @Test
    void aWeightCanBeKeptAndRecalled() {
        RowExpr weight = site.x().select(0).map(UnaryOp.SIGMOID);
        RowExpr first = site.x().select(0);
        RowExpr second = site.x().select(2);
        Set<Lineage> retained = Set.of(weight.lineage());
        var keeping = new Work(List.of(new Fragment.Moments(ALL, first, first, weight.kept())), retained);
        var recalling = new Work(List.of(new Fragment.Moments(ALL, second, second, weight.recalled())), retained);
        AttemptId attempt = site.newAttempt();

        assertThat(site.ask(attempt, THRESHOLD, keeping).join()).isInstanceOf(MomentTable.class);
        MomentTable recalled =
                (MomentTable) site.ask(attempt, THRESHOLD, recalling).join();
        assertThat(recalled.cells().values())
                .containsExactly(
                        site.table(new Fragment.Moments(ALL, second, second, weight))
                                .cells()
                                .values(),
                        within(1e-8));
        assertThat(site.ask(site.newAttempt(), THRESHOLD, recalling).join()).isEqualTo(new Answer.Forgotten());
    }

    @Test
    void productsWithAKeptTableTakeNoPass() {
        site.answer(product(1, 1, 1, 1, 1, 1));
        long scanned = site.scannedBytes();
        for (int iteration = 0; iteration < 20; iteration++) {
            var product = product(random.doubles(6, -1, 1).toArray());

            assertThat(((Cells) site.answer(product)).values().values())
                    .containsExactly(site.plainly(product.asCross()).values(), within(1e-12 * ROWS));
        }
        assertThat(site.scannedBytes()).isEqualTo(scanned);
    }

    @Test
    void aFactorCannotPickOutARareCell() {
        var product = new Fragment.KeptGramProduct(ALL, site.x(), site.x(), RowExpr.ONE, Matrix.column(0, 0, 0, 1, 0));

        assertThat(site.answer(product)).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
    }

    @Test
    void aFactorCannotMagnifyOneRow(@TempDir Path folder) {
        // The two columns agree but for one row, and a little noise that gives every row a term.
        double[] base = random.doubles(ROWS, 1, 2).toArray();
        try (var twins = new MomentSite(
                folder,
                columns(
                        ROWS,
                        row -> base[row],
                        row -> base[row] + (row == 31_337 ? 50 : 1e-6 * random.nextGaussian())))) {
            var product = new Fragment.KeptGramProduct(
                    ALL, twins.x().select(0), twins.x(), RowExpr.ONE, Matrix.column(1, -1));

            assertThat(twins.answer(product)).isEqualTo(Refusal.DOMINATED_CELL);
        }
    }

    @Test
    void norCanItMagnifyARowThatIsNoOutlier(@TempDir Path folder) {
        double[] base = random.doubles(4000, 1, 2).toArray();
        base[3137] = 1.4;
        try (var twins = new MomentSite(
                folder,
                columns(
                        base.length,
                        row -> base[row],
                        row -> base[row] + (row == 3137 ? 0.25 : 1e-6 * random.nextGaussian())))) {
            var product = new Fragment.KeptGramProduct(
                    ALL, twins.x().select(0), twins.x(), RowExpr.ONE, Matrix.column(1, -1));

            assertThat(twins.answer(product)).isEqualTo(Refusal.DOMINATED_CELL);
        }
    }

    @Test
    void aHugeColumnDoesNotHideThatTheOtherCellsCancel(@TempDir Path folder) {
        // The first two columns nearly agree. The third follows their difference, and is orthogonal to the first.
        double[] base = random.doubles(ROWS / 2, -1, 1).toArray();
        double[] gap = random.doubles(ROWS / 2, 1, 2).toArray();
        IntToDoubleFunction first = row -> row % 2 == 0 ? base[row / 2] : -base[row / 2];
        try (var twins = new MomentSite(
                folder,
                columns(
                        ROWS,
                        first,
                        row -> first.applyAsDouble(row) + 1e-7 * (gap[row / 2] + first.applyAsDouble(row)),
                        row -> 1e9 * (gap[row / 2] - 1.2)))) {
            var product = new Fragment.KeptGramProduct(ALL, twins.x(), twins.x(), RowExpr.ONE, Matrix.column(-1, 1, 0));

            assertThat(((Cells) twins.answer(product)).values().get(0, 0))
                    .isCloseTo(twins.plainly(product.asCross()).get(0, 0), withinPercentage(1e-10));
        }
    }

    @Test
    void aProductOfComputedColumnsIsAnsweredInAPass() {
        RowExpr computed = site.x().select(0, 2).map(UnaryOp.TANH);
        var product = new Fragment.KeptGramProduct(ALL, computed, computed, RowExpr.ONE, Matrix.column(1, 2));

        assertThat(((Cells) site.answer(product)).values().values())
                .containsExactly(site.plainly(product.asCross()).values(), within(1e-12 * ROWS));
    }

    /** The pass checks what it reads, so it marks the table if the page stays unreadable. */
    @Test
    void aProductWhoseSampleCannotBeReadIsAnsweredInAPass(@TempDir Path folder) {
        Matrix data = columns(4000, _ -> random.nextGaussian(), _ -> random.nextGaussian());
        try (var failing =
                new MomentSite(folder, data, new UnreadableInPlace(new MemoryTable(MomentSite.LOANS, data)))) {
            var product = new Fragment.KeptGramProduct(ALL, failing.x(), failing.x(), RowExpr.ONE, Matrix.column(1, 2));

            assertThat(((Cells) failing.answer(product)).values().values())
                    .containsExactly(failing.plainly(product.asCross()).values(), within(1e-12 * ROWS));
        }
    }

    private record UnreadableInPlace(Table sound) implements Table {
        @Override
        public double[] uncheckedRow(long row, int[] columns) {
            throw new InternalError("a fault occurred in an unsafe memory access operation");
        }

        @Override
        public MemorySegment read(int index, BlockBuffer buffer) {
            return sound.read(index, buffer);
        }

        @Override
        public Holding holding() {
            return sound.holding();
        }

        @Override
        public ColumnStatistics statistics(int column) {
            return sound.statistics(column);
        }
    }

    /** With the large column centred, and an intercept. */
    private Fragment.KeptGramProduct product(double... factor) {
        RowExpr centred = site.x().zip(BinaryOp.SUBTRACT, RowExpr.constant(Matrix.row(0, 1e6 + 0.01, 1.6, 0, 0)));
        RowExpr design = RowExpr.concat(List.of(centred, RowExpr.ONE));
        return new Fragment.KeptGramProduct(ALL, design, design, RowExpr.ONE, Matrix.column(factor));
    }
}
