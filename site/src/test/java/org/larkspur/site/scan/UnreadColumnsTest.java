package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.scan.Lender.EVERYONE;
import static org.larkspur.site.scan.Lender.LABELS;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.table;
import static org.larkspur.site.scan.Lender.where;
import static org.larkspur.site.scan.Lender.zip;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.store.ColumnSets;
import org.larkspur.site.store.Table;

/** A pass reads only the columns that it needs, and what lies in the place of the others reaches neither an answer nor the gate. */
class UnreadColumnsTest {
    private static final int ROWS = 2 * Table.BLOCK_ROWS + 300;
    private static final double[] POISON = {Double.NaN, Double.POSITIVE_INFINITY, -Double.MAX_VALUE};

    private final Random random = new Random(1717);

    @TempDir
    Path spill;

    /** The labels have the loans' width, so the two take turns in the same buffers. */
    @ParameterizedTest
    @CsvSource({"80, true, false", "80, false, false", "80, true, true", "83, false, true"})
    void jobsOfEveryWidthThatComeAndGoGetTheirOwnAnswers(int cols, boolean compressible, boolean gaps) {
        Matrix loans = table(
                ROWS, cols, (row, col) -> gaps && col == cols - 1 && row % 3 == 0 ? Double.NaN : cell(compressible));
        try (Lender lender = new Lender(Map.of(LOANS, loans, LABELS, poison(cols)), spill)) {
            for (int round = 0; round < 25; round++) {
                lender.ask(new Fragment.Sums(EVERYONE, zip(lender.read(LABELS), BinaryOp.GREATER, round)));
                List<Fragment> jobs = Stream.generate(() -> someJob(lender.read(LOANS)))
                        .limit(1 + random.nextInt(4))
                        .toList();
                var verdicts = IntStream.range(0, jobs.size())
                        .mapToObj(job -> lender.submit(Lender.attempt(job), Set.of(), jobs.get(job)))
                        .toList();
                for (int job = 0; job < jobs.size(); job++) {
                    lender.assertRight(verdicts.get(job).join().getFirst(), jobs.get(job));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 83})
    void aPanelHoldsItsOwnCellsOrZeros(int cols) {
        Matrix plain = table(ROWS, cols, (_, _) -> cell(true));
        List<Matrix> data = List.of(plain, table(ROWS, cols, (_, _) -> cell(false)), poison(cols));
        List<Table> tables = data.stream()
                .map(cells ->
                        MemoryTable.snapshot("v", Map.of(LOANS, cells)).tables().get(LOANS))
                .toList();
        long[] everyRow = new long[Tile.WORDS];
        Arrays.fill(everyRow, -1);
        try (Lender lender = new Lender(Map.of(LOANS, plain), spill);
                TileRows rows = new TileRows(cols, lender.evaluator().diskWatch())) {
            for (int trial = 0; trial < 150; trial++) {
                int which = random.nextInt(tables.size());
                rows.startBlock(tables.get(which), 0, new BitSet());
                for (int first = 0; first < 2 * Tile.ROWS; first += Tile.ROWS) {
                    rows.startTile(first, Tile.ROWS);
                    for (int turn = 0; turn < 2; turn++) {
                        int row = random.nextInt(Tile.ROWS);
                        assertThat(Double.valueOf(rows.get(row, trial % cols)))
                                .isEqualTo(Double.valueOf(data.get(which).get(first + row, trial % cols)));
                        BitSet asked = ColumnSets.of(someColumns(cols));
                        RowPanel panel = rows.panel(asked, everyRow);
                        PanelLayout layout = PanelLayout.of(tables.get(which));
                        for (int col = 0; col < cols; col++) {
                            double own = layout.blanked(col)
                                    ? 0
                                    : data.get(which).get(first + row, col) + layout.rawShifts()[col];
                            assertThat(panel.get(row, col)).isIn(own, asked.get(col) ? own : 0.0);
                        }
                    }
                }
                rows.endBlock();
            }
        }
    }

    /** Evidence that was gathered while the column was not read would show it as all zeros, which the gate allows. */
    @Test
    void whatANarrowJobShowedTheGateClearsNoOtherColumn() {
        Matrix loans = table(ROWS, 400, (row, col) -> col != 30 ? cell(true) : row % 1000 == 7 ? 1 : 0);
        try (Lender lender = new Lender(Map.of(LOANS, loans), spill)) {
            RowExpr x = lender.read(LOANS);
            RowExpr around = x.select(
                    IntStream.rangeClosed(20, 40).filter(col -> col != 30).toArray());
            lender.assertAnswers(new Fragment.Cross(EVERYONE, around, x.select(0)));

            RowExpr with = x.select(IntStream.range(20, 40).toArray());
            assertThat(lender.ask(new Fragment.Cross(EVERYONE, with, x.select(0))))
                    .isInstanceOf(Verdict.Refused.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyKindOfPassOnTwelveOfFourHundredColumnsReadsUnderATwentieth(boolean compressible) {
        try (Lender lender = new Lender(Map.of(LOANS, table(ROWS, 400, (_, _) -> cell(compressible))), spill)) {
            RowExpr all = lender.read(LOANS);
            RowExpr x = all.select(IntStream.range(0, 12).map(k -> 5 + 33 * k).toArray());
            Matrix weights = table(12, 2, (_, _) -> random.nextGaussian());
            Cohort cohort = where(zip(all.select(399), BinaryOp.GREATER, -1));
            var product = new Fragment.KeptGramProduct(EVERYONE, x.select(3, 1, 8), x, RowExpr.ONE, weights);

            lender.assertAnswers(new Fragment.Sums(cohort, x));
            lender.assertAnswers(new Fragment.Cross(cohort, x, x.times(weights)));
            lender.assertRight(lender.ask(product), product.asCross());
            assertThat(lender.ask(new Fragment.Moments(cohort, x, x, RowExpr.ONE)))
                    .isInstanceOf(Cleared.class);
            RowExpr clipped = zip(all, BinaryOp.MAX, -2);
            lender.assertAnswers(new Fragment.Sums(cohort, clipped.select(7, 300, 12)));
            ScanGauges narrow = lender.evaluator().gauges();
            lender.assertAnswers(new Fragment.Sums(EVERYONE, all));
            ScanGauges both = lender.evaluator().gauges();

            double table = (double) (both.scannedBytes() - narrow.scannedBytes()) / (both.passes() - narrow.passes());
            assertThat((double) narrow.scannedBytes() / narrow.passes()).isBetween(0.02 * table, 0.05 * table);
        }
    }

    private Fragment someJob(RowExpr loans) {
        RowExpr x = loans.select(someColumns(loans.cols() - 1));
        x = random.nextBoolean() ? x : RowExpr.concat(List.of(zip(x, BinaryOp.SUBTRACT, 0.25), RowExpr.ONE));
        Cohort cohort =
                random.nextBoolean() ? EVERYONE : where(zip(loans.select(random.nextInt(9)), BinaryOp.LESS, 0.5));
        RowExpr scores = x.times(table(x.cols(), 3, (_, _) -> random.nextGaussian()));
        return switch (random.nextInt(4)) {
            case 0 -> new Fragment.Sums(cohort, x.map(UnaryOp.ABS));
            case 1 -> new Fragment.Sums(cohort, scores.map(UnaryOp.ABS));
            default -> new Fragment.Cross(cohort, x, scores);
        };
    }

    private int[] someColumns(int cols) {
        return random.ints(random.nextInt(5) == 0 ? cols : 2 + random.nextInt(9), 0, cols)
                .distinct()
                .toArray();
    }

    private Matrix poison(int cols) {
        return table(ROWS, cols, (_, col) -> POISON[col % POISON.length]);
    }

    private double cell(boolean compressible) {
        return compressible ? random.nextInt(-3000, 3000) / 1000.0 : random.nextGaussian();
    }
}
