package org.larkspur.kernels.gram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GramCorrectionTest {
    private static final int COLS = 71;
    private static final int[] PLACES = {40, 3, 69, 4};

    private final SplittableRandom random = new SplittableRandom(3);

    @Test
    void theKernelAgreesWithItsScalarTwin() {
        double[] rows = random.doubles(100L * RowBatch.STRIP_WIDTH, -1, 1).toArray();
        CellChanges changes = new CellChanges(PLACES.length);
        for (int k = 0; k < PLACES.length; k++) {
            changes.expect(100);
            for (int row = 0; row < 100; row++) {
                changes.add(row, random.nextGaussian(), random.nextInt(4) < k);
            }
            changes.endColumn();
        }
        double[] fast = new double[PLACES.length * RowBatch.STRIP_WIDTH];
        double[] plain = fast.clone();

        GramCorrection.multiply(changes, rows, fast);
        GramCorrection.multiplyPlainly(changes, rows, plain);

        assertThat(fast).containsExactly(plain);
    }

    /** Added plainly to the first change, each later one would be lost. */
    @Test
    void smallChangesAfterALargeOneAreKept() {
        RowBatch batch = new RowBatch(COLS, 1);
        batch.add(new double[COLS - 1]);
        GramCorrection correction = new GramCorrection(PLACES, COLS);
        CellChanges changes = new CellChanges(PLACES.length);
        for (int turn = 0; turn < 8008; turn++) {
            changes.clear();
            changes.expect(1);
            changes.add(0, turn == 0 ? 0x1p60 : turn < 8 ? 0x1p8 : 1, true);
            for (int k = 0; k < PLACES.length; k++) {
                changes.endColumn();
            }
            correction.add(batch, batch.strips() - 1, changes);
        }
        assertThat(correction.get(0, COLS - 1)).isEqualTo(0x1p60 + (7 * 0x1p8 + 8000));
    }
}
