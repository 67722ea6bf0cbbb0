package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.moments.MomentSite.ALL;
import static org.larkspur.site.moments.MomentSite.THRESHOLD;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Pivots;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.gram.GramShape;
import org.larkspur.kernels.gram.GramSum;
import org.larkspur.kernels.gram.Panel;

class OverlappingTablesTest {
    private static final int COLS = 27;

    private final SplittableRandom random = new SplittableRandom(11);

    /** Whole numbers add up exactly in any order. */
    @Test
    void eachTableGetsItsOwnRowsOnceWhileOthersComeAndGo() {
        OverlappingTables tables = new OverlappingTables(COLS, new double[Panel.widthFor(COLS)], 1 << 20);
        List<GramSum> sums = Stream.generate(() -> new GramSum(new GramShape(COLS, COLS, true)))
                .limit(7)
                .toList();
        List<OverlappingTables.Member> members = new ArrayList<>();
        double[][] expected = new double[sums.size()][COLS * COLS];
        int present = 0;
        for (int stage = 0; stage < sums.size() + 3; stage++) {
            if (stage < sums.size()) {
                members.add(tables.join(sums.get(stage)).orElseThrow());
                present |= members.getLast().bit();
            }
            List<Runnable> work = new ArrayList<>();
            if (stage >= 3) {
                int leaver = stage - 3;
                present &= ~members.get(leaver).bit();
                work.add(() -> {
                    members.get(leaver).leave();
                    assertThat(sums.get(leaver).table()).containsExactly(expected[leaver]);
                });
            }
            for (int i = 0; i < 6000; i++) {
                int wanting = random.nextInt() & present;
                double[] row = random.ints(Panel.widthFor(COLS), -9, 9)
                        .asDoubleStream()
                        .toArray();
                if (wanting != 0) {
                    work.add(() -> tables.add(row, wanting));
                    expect(expected, row, wanting);
                }
            }
            work.parallelStream().forEach(Runnable::run);
        }
        assertThat(tables.isEmpty()).isTrue();
        assertThat(tables.join(sums.getFirst())).isEmpty();
    }

    private static void expect(double[][] tables, double[] row, int wanting) {
        for (int table = 0; table < tables.length; table++) {
            for (int cell = 0; (wanting >> table & 1) == 1 && cell < COLS * COLS; cell++) {
                tables[table][cell] += row[cell / COLS] * row[cell % COLS];
            }
        }
    }

    @Test
    void pivotsDoNotSuitACohortThatIsFarFromThemOrHasZerosThere() {
        assertThat(Pivots.suit(new double[] {100}, sample(99, 101, 102, 104), 1))
                .isTrue();
        assertThat(Pivots.suit(new double[] {100}, sample(103, 103, 103, 103), 1))
                .isFalse();
        assertThat(Pivots.suit(new double[] {100}, sample(0, 99, 101, 102), 1)).isFalse();
        assertThat(Pivots.suit(new double[] {0}, sample(99, 101, 102, 104), 1)).isFalse();
    }

    private static List<double[]> sample(int... values) {
        return IntStream.of(values).mapToObj(value -> new double[] {value}).toList();
    }

    /** Column 1 is zero, and column 2 has no missing cell, in the rows in which column 0 is positive. */
    @Test
    void cohortsThatAreAskedForTogetherGetWhatEachWouldAlone(@TempDir Path folder) {
        double[] first = random.doubles(9000, -1, 1).toArray();
        Matrix data = Cellwise.tabulate(first.length, 160, (row, col) -> switch (col) {
            case 0 -> first[row];
            case 1 -> first[row] > 0 ? 0 : random.nextGaussian();
            case 2 -> first[row] < -0.9 ? Double.NaN : random.nextGaussian();
            case 3 -> 1e6 + random.nextGaussian();
            default -> random.nextGaussian();
        });
        try (var together = new MomentSite(folder.resolve("together"), data);
                var alone = new MomentSite(folder.resolve("alone"), data)) {
            RowExpr x = alone.x();
            List<Fragment.Moments> asked = Stream.of(
                            ALL, above(x, 0, 0), above(x, 4, 3), above(x, 5, -1), above(x, 6, 0))
                    .map(cohort -> new Fragment.Moments(cohort, x, x, RowExpr.ONE))
                    .toList();
            List<CompletableFuture<Answer>> answers = asked.stream()
                    .map(moments -> together.ask(together.newAttempt(), THRESHOLD, moments))
                    .toList();
            assertThat(answers.get(2).join()).isInstanceOf(Refusal.class);
            for (int i : new int[] {0, 1, 3, 4}) {
                assertThat(((MomentTable) answers.get(i).join()).cells().values())
                        .containsExactly(alone.table(asked.get(i)).cells().values(), within(1e-9));
            }
            Matrix positive = ((MomentTable) answers.get(1).join()).cells();
            assertThat(positive.get(1, 9)).isZero();
            Fragment plain = new Fragment.Cross(asked.get(1).cohort(), x.select(2), x.select(9));
            assertThat(positive.get(2, 9)).isCloseTo(alone.plainly(plain).get(0, 0), within(1e-10));
        }
    }

    private static Cohort above(RowExpr x, int col, double bound) {
        return ALL.and(List.of(x.select(col).zip(BinaryOp.GREATER, RowExpr.constant(bound))));
    }
}
