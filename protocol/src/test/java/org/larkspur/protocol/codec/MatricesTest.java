package org.larkspur.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.protocol.Wire;

class MatricesTest {
    @Test
    void aSymmetricTableTravelsAsATriangle() {
        Matrix symmetric = new Matrix(3, 3, new double[] {1, 2, Double.NaN, 2, 4, -0.0, Double.NaN, -0.0, 6});
        Wire.Matrix wire = Matrices.aggregate(symmetric);
        assertThat(wire.getValues().size()).isEqualTo(6 * Double.BYTES);
        assertThat(Matrices.decode(wire)).isEqualTo(symmetric);
    }

    @Test
    void oneThatIsAlmostSymmetricTravelsWhole() {
        for (Matrix matrix : List.of(
                new Matrix(2, 2, new double[] {1, 2, Math.nextUp(2.0), 4}),
                new Matrix(2, 2, new double[] {1, 0.0, -0.0, 4}),
                Steps.random(3, 5, 1))) {
            assertThat(Matrices.decode(Matrices.aggregate(matrix))).isEqualTo(matrix);
        }
    }

    @Test
    void theSpareBitsOfANanDoNotLeave() {
        Matrix marked = Matrix.row(1, Double.longBitsToDouble(0x7ff8_0000_dead_beefL));
        assertThat(Matrices.aggregate(marked)).isEqualTo(Matrices.aggregate(Matrix.row(1, Double.NaN)));
    }
}
