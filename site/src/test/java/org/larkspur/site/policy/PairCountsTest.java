package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.policy.WatchedSite.LOANS;
import static org.larkspur.site.policy.WatchedSite.THRESHOLD;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.PartRules;

class PairCountsTest {
    private static final int ROWS = 6000;
    private static final int COLS = 14;

    private final Workspace workspace = new Workspace(Long.MAX_VALUE);
    private WatchedSite site;
    private Matrix cells;
    private List<StoredColumn> columns;

    @TempDir
    Path root;

    @AfterEach
    void close() {
        site.close();
    }

    @Test
    void eachCountIsThatOfTheRowsThemselves() throws IOException {
        open(new Random(1));
        long end = 5500;
        PairCounts counts = new PairCounts(columns, divisionOf(true, Set.of()).endingAt(end), site.passes());
        List<ColumnSet> sets = columns.stream()
                .flatMap(column -> Stream.of(ColumnSet.gapsOf(column), ColumnSet.nonZeroOf(column)))
                .toList();
        for (int part = 0; part < 3; part++) {
            int segment = part;
            for (ColumnSet one : sets) {
                for (ColumnSet other : sets) {
                    assertThat(counts.shared(part, one, other))
                            .isEqualTo(IntStream.range(0, (int) end)
                                    .filter(row -> cells.get(row, 0) == segment)
                                    .filter(membersOf(one).and(membersOf(other)))
                                    .count());
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void theCountsChangeNoJudgementAndSpareReading(int seed) throws IOException {
        open(new Random(seed));
        Division division = divisionOf(seed % 2 == 0, seed % 3 == 0 ? Set.of(2500L, 5200L) : Set.of());
        // Counts of all the rows together are what a site with too many parts has.
        PairCounts counts = new PairCounts(columns, divisionOf(seed % 4 == 0, Set.of()), site.passes());
        int[] reads = new int[2];

        site.onRead = _ -> reads[0]++;
        List<Optional<Thin>> rowByRow = judgements(division, Optional.empty());
        site.onRead = _ -> reads[1]++;

        assertThat(judgements(division, Optional.of(counts))).isEqualTo(rowByRow);
        assertThat(rowByRow)
                .anyMatch(Optional::isEmpty)
                .anyMatch(found -> found.filter(thin -> thin.cause() == Thin.Cause.NEAR_COPY)
                        .isPresent());
        assertThat(reads[1]).isLessThan(reads[0]);
    }

    @Test
    void identicalGapsAreReadOnceForAllJobsAndNearlyIdenticalOnesStillRefused() throws IOException {
        int rows = 30 * 1024;
        int cols = 41;
        Random random = new Random(3);
        double[] values = random.doubles((long) rows * cols, 1, 9000).toArray();
        IntStream.range(0, values.length)
                .filter(cell -> cell / cols % 4 == 0 && cell % cols > 0)
                .forEach(cell -> values[cell] = Double.NaN);
        values[2 * cols - 1] = Double.NaN;
        site = new WatchedSite(root, new Matrix(rows, cols, values), "");
        assertThat(site.ask(incomeByGapsOf(IntStream.concat(IntStream.range(1, 29), IntStream.of(39)))))
                .isInstanceOf(Cleared.class);
        AtomicInteger oldest = new AtomicInteger(Integer.MAX_VALUE);
        site.onRead = block -> oldest.accumulateAndGet(block, Math::min);

        assertThat(site.ask(incomeByGapsOf(IntStream.range(29, 39)))).isInstanceOf(Cleared.class);
        assertThat(oldest.get()).isGreaterThan(25);

        assertThat(site.ask(incomeByGapsOf(IntStream.of(40))).answer()).isEqualTo(Refusal.NEAR_COPY);
    }

    /** Two accounts have about twenty fields each. A flag marks the gaps of the second, and one row more. */
    @Test
    void gapsThatManyColumnsShareAreComparedOnceAndStillKeptApartFromAFlag() throws IOException {
        int rows = 4096;
        int cols = 41;
        Random random = new Random(3);
        double[] values = random.doubles((long) rows * cols, 1, 9000).toArray();
        for (int row = 0; row < rows; row++) {
            Arrays.fill(values, row * cols + 1, row * cols + (row % 4 == 0 ? 20 : 1), Double.NaN);
            Arrays.fill(values, row * cols + 20, row * cols + (row % 3 == 0 ? 40 : 20), Double.NaN);
            values[row * cols + 40] = row % 3 == 0 || row == 1 ? 1 : 0;
        }
        site = new WatchedSite(root, new Matrix(rows, cols, values), "");

        assertThat(site.ask(incomeByGapsOf(IntStream.range(1, 20)))).isInstanceOf(Cleared.class);
        assertThat(site.ask(incomeByGapsOf(IntStream.range(20, 38))).answer()).isEqualTo(Refusal.NEAR_COPY);
    }

    private Fragment incomeByGapsOf(IntStream gapped) {
        return new Fragment.Cross(
                Cohort.allOf(LOANS), site.loans.select(gapped.toArray()).map(UnaryOp.IS_NAN), site.loans.select(0));
    }

    /** Of every pair of columns, in each way that the counts may cut short. Each is counted alone. */
    private List<Optional<Thin>> judgements(Division division, Optional<PairCounts> counts) {
        PartRules rules = new PartRules(THRESHOLD);
        ColumnOrder order = new ColumnOrder(columns, site.snapshot);
        BitSet parts = new BitSet();
        parts.set(0, division.parts().equals(Parts.ONE) ? 1 : 3);
        List<Optional<Thin>> found = new ArrayList<>();
        for (StoredColumn one : columns) {
            RowExpr gaps = one.recipe().map(UnaryOp.IS_NAN);
            List<SummedSet> sets = new ArrayList<>();
            BinTally.Census census = new BinTally.Census(Binning.by(gaps, 2));
            division.count(List.of(census), parts.cardinality(), workspace, _ -> counts);
            for (StoredColumn other :
                    columns.stream().filter(other -> !other.equals(one)).toList()) {
                sets.add(SummedSet.where(Set.of(one.recipe(), other.recipe())));
                for (RowExpr selecting : List.of(one.recipe(), gaps)) {
                    sets.add(SummedSet.where(Set.of(selecting))
                            .summing(other.recipe(), PartRules.Term.COLUMN, order.numbersBefore(other)));
                }
                BinTally overlap =
                        new BinTally(census, Binning.by(other.recipe().map(UnaryOp.IS_NAN), 2), THRESHOLD);
                division.count(List.of(overlap), parts.cardinality(), workspace, _ -> counts);
                found.add(overlap.parted().values().stream().findFirst());
            }
            for (SummedSet set : sets) {
                PartTally tally = new PartTally(set, division, rules, 0);
                division.count(List.of(tally), parts.cardinality(), workspace, _ -> counts);
                found.add(tally.thin());
            }
        }
        return found;
    }

    private IntPredicate membersOf(ColumnSet set) {
        int column = set.column().index();
        return row -> set.isGaps() ? Double.isNaN(cells.get(row, column)) : cells.get(row, column) != 0;
    }

    private Division divisionOf(boolean bySegment, Set<Long> batches) {
        Parts parts = bySegment ? Parts.of(columns.getFirst(), List.of(1.0, 2.0)) : Parts.ONE;
        return new Division(
                site.snapshot,
                site.snapshot.tables().get(LOANS),
                parts,
                parts,
                SummedSet.ALL,
                ROWS,
                new TreeSet<>(batches),
                List.of());
    }

    /** After the segment's, each column is set in one of three classes of rows and is zero or missing in the others, but for a few. */
    private void open(Random random) throws IOException {
        int[] classes = random.ints(ROWS, 0, 3).toArray();
        double[] values = new double[ROWS * COLS];
        IntStream.range(0, ROWS).forEach(row -> values[row * COLS] = random.nextInt(3));
        for (int col = 1; col < COLS; col++) {
            double otherwise = col % 4 == 1 ? -0.0 : Double.NaN;
            for (int row = 0; row < ROWS; row++) {
                double cell = col % 5 == 0 ? random.nextInt(3) : random.nextDouble(1, 9000);
                values[row * COLS + col] = classes[row] == col % 3 ? cell : otherwise;
            }
            for (int left = col > 6 && col % 2 == 0 ? random.nextInt(1, 90) : 0; left > 0; left--) {
                values[random.nextInt(ROWS) * COLS + col] = left == 7 ? Double.POSITIVE_INFINITY : 17;
            }
        }
        cells = new Matrix(ROWS, COLS, values);
        site = new WatchedSite(root, cells, "\"c0\": [1, 2]");
        columns = StoredColumn.allOf(site.snapshot.holdings().getFirst()).toList();
    }
}
