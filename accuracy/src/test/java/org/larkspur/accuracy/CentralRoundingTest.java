package org.larkspur.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;

class CentralRoundingTest {
    @Test
    void onlyARunThatWatchesItsLoopsNotesThem() {
        Trajectory own = chaosInASmallCell(0.3, true);

        assertThat(own.wasLeftBy(chaosInASmallCell(0.3, true), _ -> true)).isFalse();
        assertThat(own.wasLeftBy(chaosInASmallCell(Math.nextUp(0.3), true), _ -> true))
                .isTrue();
        assertThat(own.wasLeftBy(chaosInASmallCell(Math.nextUp(0.3), false), _ -> true))
                .isFalse();
    }

    @Test
    void chaosIsSeenBesideManyCells() {
        assertThat(chaosAmong(70_000, 0.3, true).wasLeftBy(chaosAmong(70_000, Math.nextUp(0.3), true), _ -> true))
                .isTrue();
    }

    @Test
    void aRunTellsIfItHadNoRoomToWatchAMatrix() {
        CentralRounding centre = CentralRounding.exact();
        centre.watchLoops();
        Matrix large = Matrix.filled(1500, 1500, 0.5);
        for (int turn = 0; turn < 30; turn++) {
            centre.folds(1, "min", large);
        }
        assertThat(centre.trajectory().isComplete()).isFalse();
        assertThat(chaosInASmallCell(0.3, true).isComplete()).isTrue();
    }

    private static Trajectory chaosInASmallCell(double start, boolean watched) {
        return chaosAmong(2, start, watched);
    }

    private static Trajectory chaosAmong(int cells, double start, boolean watched) {
        CentralRounding centre = CentralRounding.exact();
        if (watched) {
            centre.watchLoops();
        }
        double cell = start;
        for (int turn = 0; turn < 200; turn++) {
            cell = 3.99 * cell * (1 - cell);
            double[] values = new double[cells];
            Arrays.fill(values, 1000);
            values[1] = cell;
            centre.passes(1, "+", Matrix.row(values));
        }
        return centre.trajectory();
    }
}
