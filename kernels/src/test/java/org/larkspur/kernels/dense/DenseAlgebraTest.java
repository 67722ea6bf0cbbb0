package org.larkspur.kernels.dense;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;

class DenseAlgebraTest {
    private final Random random = new Random(7);

    @ParameterizedTest
    @CsvSource({"1,1,1", "5,3,2", "7,37,1", "1,2100,3", "9,1,9", "3,0,2", "41,40,39"})
    void productsAgreeWithTheirPlainTwin(int rows, int inner, int cols) {
        Matrix left = gaussian(rows, inner);
        Matrix right = gaussian(inner, cols);
        assertClose(Products.times(left, right), plainProduct(left, right), 1e-13);
        Matrix squares = plainProduct(
                Cellwise.zip(BinaryOp.MULTIPLY, left, left), Cellwise.zip(BinaryOp.MULTIPLY, right, right));
        assertClose(Products.magnitudes(left, right), Cellwise.map(UnaryOp.SQRT, squares), 1e-13);
    }

    @Test
    void aCompensatedSumKeepsWhatAPlainOneLoses() {
        CompensatedSum sum = new CompensatedSum();
        for (double term : new double[] {1, 1e100, 1, -1e100}) {
            sum.add(term);
        }
        assertThat(sum.value()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 40, 130})
    void columnsInVeryDifferentUnitsAreSolved(int size) {
        Matrix units = Cellwise.tabulate(1, size, (_, col) -> Math.pow(10, col % 19 - 9));
        Matrix design = Cellwise.zip(BinaryOp.MULTIPLY, gaussian(3 * size, size), units);
        Matrix gram = plainProduct(design.transpose(), design);
        Matrix wanted = gaussian(size, 2);
        Matrix sides = plainProduct(gram, Cellwise.zip(BinaryOp.DIVIDE, wanted, units.transpose()));
        assertClose(Cellwise.zip(BinaryOp.MULTIPLY, Solvers.solve(gram, sides), units.transpose()), wanted, 1e-12);
        Matrix lower = Solvers.cholesky(gram);
        assertClose(plainProduct(lower, lower.transpose()), gram, 1e-13);
    }

    @Test
    void inverseAndDeterminantSurvivePivoting() {
        Matrix matrix = new Matrix(2, 2, new double[] {0, 2000, 4, 1});
        assertClose(Solvers.inverse(matrix), new Matrix(2, 2, new double[] {-1 / 8e3, 0.25, 1 / 2e3, 0}), 1e-15);
        assertThat(Solvers.determinant(matrix)).isEqualTo(-8000);
    }

    @Test
    void singularAndNonFiniteInputsAreRefusedByName() {
        Matrix singular = new Matrix(3, 3, new double[] {1, 2, 3, 4, 5, 6, 7, 8, 9});
        Matrix indefinite = new Matrix(2, 2, new double[] {1, 2, 2, 1});
        for (Runnable attempt : List.<Runnable>of(
                () -> Solvers.inverse(singular),
                () -> Solvers.inverse(Matrix.filled(2, 2, 0)),
                () -> Solvers.cholesky(indefinite),
                () -> Spectra.eigen(Matrix.filled(2, 2, Double.NaN)),
                () -> Spectra.singular(Matrix.filled(2, 3, Double.POSITIVE_INFINITY)))) {
            assertThatThrownBy(attempt::run).hasFieldOrPropertyWithValue("code", ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 6, 40, 130})
    void eigenpairsAscendAndRebuildTheMatrix(int size) {
        Matrix half = Cellwise.zip(BinaryOp.MULTIPLY, gaussian(size, size), Matrix.scalar(1e-20));
        Matrix symmetric = Cellwise.zip(BinaryOp.ADD, half, half.transpose());
        Spectra.Eigen eigen = Spectra.eigen(symmetric);
        assertThat(eigen.values().values()).isSorted();
        Matrix stretched =
                Cellwise.zip(BinaryOp.MULTIPLY, eigen.vectors(), eigen.values().transpose());
        assertClose(plainProduct(stretched, eigen.vectors().transpose()), symmetric, 1e-13);
    }

    @Test
    void aLargeCellDoesNotHideThatTheSmallOnesAreNotSymmetric() {
        Matrix lopsided = new Matrix(3, 3, new double[] {1e10, 0, 0, 0, 1, 2, 0, 5, 1});
        assertThatThrownBy(() -> Spectra.eigen(lopsided)).hasMessageContaining("symmetric");
    }

    @Test
    void aSmallCellMayBeOffByTheRoundingOfItsRowAndColumn() {
        Matrix rounded = new Matrix(3, 3, new double[] {1e10, 1e-6, 0, -1e-6, 1, 2, 0, 2 + 1e-14, 0});
        assertThat(Spectra.eigen(rounded).values().get(2, 0)).isEqualTo(1e10, within(1e-3));
    }

    @Test
    void signsDoNotTurnOnRounding() {
        Matrix one = Spectra.eigen(new Matrix(2, 2, new double[] {2 + 1e-14, 1, 1, 2}))
                .vectors();
        Matrix other = Spectra.eigen(new Matrix(2, 2, new double[] {2, 1, 1, 2 + 1e-14}))
                .vectors();
        assertClose(one, other, 1e-13);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,4", "4,1", "2,3", "30,7", "7,30", "60,60"})
    void singularTriplesRebuildTheMatrix(int rows, int cols) {
        Matrix matrix = gaussian(rows, cols);
        Spectra.Singular svd = Spectra.singular(matrix);
        assertClose(
                plainProduct(plainProduct(svd.left(), svd.values()), svd.right().transpose()), matrix, 1e-13);
        assertThat(IntStream.range(0, svd.values().rows())
                        .mapToDouble(i -> -svd.values().get(i, i))
                        .toArray())
                .isSorted();
    }

    @Test
    void aSymmetricMatrixWithEigenvaluesOfBothSignsHasSingularValuesOfOne() {
        Matrix half = gaussian(30, 30);
        Matrix symmetric = Cellwise.zip(BinaryOp.ADD, half, half.transpose());
        Spectra.Singular svd = Spectra.singular(symmetric);
        Matrix nearly = Cellwise.tabulate(
                30,
                30,
                (row, col) -> row == 1 && col == 0 ? Math.nextUp(symmetric.get(1, 0)) : symmetric.get(row, col));
        Spectra.Singular general = Spectra.singular(nearly);
        assertClose(svd.values(), general.values(), 1e-13);
        assertClose(svd.left(), general.left(), 1e-10);
        assertClose(svd.right(), general.right(), 1e-10);
    }

    private Matrix gaussian(int rows, int cols) {
        return Cellwise.tabulate(rows, cols, (_, _) -> random.nextGaussian());
    }

    private static Matrix plainProduct(Matrix left, Matrix right) {
        return Cellwise.tabulate(
                left.rows(),
                right.cols(),
                (row, col) -> IntStream.range(0, left.cols())
                        .mapToDouble(k -> left.get(row, k) * right.get(k, col))
                        .sum());
    }

    private static void assertClose(Matrix actual, Matrix expected, double relative) {
        assertThat(actual).hasToString(expected.toString());
        double size = Arrays.stream(expected.values()).map(Math::abs).max().orElse(0);
        assertThat(actual.values()).containsExactly(expected.values(), within(relative * size));
    }
}
