package org.larkspur.kernels.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.kernels.path.PathBatch.STRIP;
import static org.larkspur.kernels.scan.Lanes.LANES;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.kernels.path.PathBatch;

class ColumnPackerTest {
    @Test
    void plainAndScaledColumnsKeepTheirPlacesAcrossGapsAndStrips() {
        int cols = 2 * STRIP + 100;
        int[] positions = IntStream.range(3, cols).filter(col -> col / 16 != 5).toArray();
        double[] scales =
                IntStream.of(positions).mapToDouble(col -> col < 800 ? 1 : 0.5).toArray();
        double[] shifts = new double[cols];
        shifts[200] = 7;
        ColumnPacker packer = new ColumnPacker(positions, scales, shifts);
        int[] targets = PathBatch.indicesOfVectors(LANES, packer.width());
        int[] rows = {0, 2, 3};
        double[] out = new double[3 * STRIP * PathBatch.ROWS];
        try (RowPanel panel = new RowPanel(4)) {
            panel.reshape(cols);
            panel.copy(IntStream.range(0, 4 * cols).asDoubleStream().toArray(), 4);
            packer.pack(panel, rows, 0, rows.length, out, targets, 0, STRIP);
        }
        for (int i = 0; i < rows.length; i++) {
            for (int column = 0; column < positions.length; column++) {
                int place = packer.placeOf(column);
                assertThat(out[targets[place / LANES] + place % LANES + i * STRIP])
                        .isEqualTo((rows[i] * cols + positions[column] - shifts[positions[column]]) * scales[column]);
            }
        }
    }
}
