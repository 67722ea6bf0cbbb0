package org.larkspur.accuracy.ranges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Demand;
import org.larkspur.language.Rounding;

class AggregateHistoryTest {
    private static final DatasetName LOANS = new DatasetName("loans");

    private record SumOf(int weight) implements Demand {
        @Override
        public Fragment fragment() {
            return new Fragment.Sums(
                    Cohort.allOf(LOANS), RowExpr.source(LOANS, 2).times(Matrix.column(weight, 0.5)));
        }

        @Override
        public int line() {
            return 1;
        }

        @Override
        public boolean speculative() {
            return false;
        }

        @Override
        public void supply(Matrix value) {}

        @Override
        public void refuse(LarkspurException reason) {}
    }

    /** As when rounding lets the calls of {@code lapply} end in another order. */
    @Test
    void aggregatesThatARunAsksInAnotherOrderArePairedByTheirValues() {
        double[] values = {1e-17, 2.5, 7.25};
        AggregateHistory history = new AggregateHistory(AnswerStore.NONE);
        UnaryOperator<Demand> own = history.ofOwnRun();
        UnaryOperator<Demand> perturbed = history.ofPerturbedRun(1, Map.of(), Rounding.NONE);
        for (int turn = 0; turn < 3; turn++) {
            own.apply(new SumOf(turn)).supply(Matrix.scalar(values[turn]));
            perturbed.apply(new SumOf(2 - turn)).supply(Matrix.scalar(values[2 - turn] + 1e-14));
        }
        for (int turn = 0; turn < 3; turn++) {
            assertThat(history.entryOf(new SumOf(turn).fragment()).moved(0)).isBetween(5e-15, 2e-14);
        }
    }
}
