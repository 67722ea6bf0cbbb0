package org.larkspur.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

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

    private static Trajectory chaosInASmallCell(double start, boolean watched) {
        CentralRounding centre = CentralRounding.exact();
        if (watched) {
            centre.watchLoops();
        }
        double cell = start;
        for (int turn = 0; turn < 200; turn++) {
            cell = 3.99 * cell * (1 - cell);
            centre.passes(1, "+", Matrix.row(new double[] {1000, cell}));
        }
        return centre.trajectory();
    }
}
