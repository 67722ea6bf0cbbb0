package org.larkspur.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Rounding;

/** A long fit uses up the room for signs of lucky agreement. The lines after it are watched all the same. */
class LateSignsTest {
    private static final Rounding.Test STOP = new Rounding.Test(2, BinaryOp.LESS);

    @Test
    void aCloseCallIsSeenAfterManyComparisons() {
        assertThat(comparing(1e-16).closeCalls(List.of(comparing(3e-16)), 0)).containsOnlyKeys(STOP);
    }

    @Test
    void soIsOneAtTheEndOfALongLoop() {
        assertThat(comparing(STOP, 1e-16).closeCalls(List.of(comparing(STOP, 3e-16)), 0))
                .containsOnlyKeys(STOP);
    }

    @Test
    void callsOfLapplyAreComparedWithThemselvesInAnyOrder() {
        assertThat(inCalls(0, 1, 2).closeCalls(List.of(inCalls(1e-16, 2, 1)), 0))
                .isEmpty();
    }

    private static Comparisons inCalls(double error, int... items) {
        Comparisons run = new Comparisons();
        for (int item : items) {
            run.note(new Rounding.Test(1, BinaryOp.LESS, item), item - 1 + error, 1e-12);
        }
        return run;
    }

    private static Comparisons comparing(double lastGap) {
        return comparing(new Rounding.Test(1, BinaryOp.LESS), lastGap);
    }

    private static Comparisons comparing(Rounding.Test earlier, double lastGap) {
        Comparisons run = new Comparisons();
        for (int turn = 0; turn < 100_000; turn++) {
            run.note(earlier, 0.5, 1.5);
        }
        run.note(STOP, 0, lastGap);
        return run;
    }

    @Test
    void aNoisyAggregateIsSeenAfterLargeOnes() {
        assertThat(summing(1e-30).zeroedWhereMovedBy(List.of(summing(4e-30))).hasZeros())
                .isTrue();
    }

    private static NoisyAggregates summing(double lastSum) {
        DatasetName loans = new DatasetName("loans");
        RowExpr wide = RowExpr.source(loans, 1100);
        NoisyAggregates run = new NoisyAggregates();
        run.next(
                new Rounding.Asking(1, 1, 0),
                new Fragment.Cross(Cohort.allOf(loans), wide, wide),
                Matrix.filled(1100, 1100, 0.5));
        run.next(
                new Rounding.Asking(2, 2, 0),
                new Fragment.Sums(Cohort.allOf(loans), wide.column(0)),
                Matrix.scalar(lastSum));
        return run;
    }
}
