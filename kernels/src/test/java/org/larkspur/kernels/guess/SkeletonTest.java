package org.larkspur.kernels.guess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;

class SkeletonTest {
    /** Starts at zero, and each column settles at a rate of its own. */
    private static final Matrix PATH =
            Cellwise.tabulate(300, 120, (step, col) -> Math.sin(col) * Math.expm1(-step / (3.0 + col)));

    @ParameterizedTest
    @CsvSource({"1e-5, 12", "1e-6, 13", "1e-12, 23", "1e-13, 25", "2e-15, 26", "0, 120"})
    void givesEveryPointFromFewOrthonormalDirections(double tolerance, int mostRank) {
        Skeleton skeleton = Skeleton.of(PATH, 0, 0, tolerance);
        int rank = skeleton.basis().cols();
        assertThat(rank).isLessThanOrEqualTo(mostRank);
        assertThat(Products.times(skeleton.basis().transpose(), skeleton.basis())
                        .values())
                .containsExactly(
                        Cellwise.tabulate(rank, rank, (i, j) -> i == j ? 1 : 0).values(), within(1e-14));

        List<double[]> points = Vectors.rows(PATH);
        List<double[]> rebuilt =
                Vectors.rows(Products.times(skeleton.basis(), skeleton.mixing()).transpose());
        double allowed = Math.max(tolerance, 2e-15) * Vectors.largestNorm(points);
        for (int step = 0; step < points.size(); step++) {
            assertThat(Vectors.distance(points.get(step), rebuilt.get(step))).isLessThanOrEqualTo(allowed);
        }
        assertThat(Vectors.norm(rebuilt.getFirst())).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {1e-200, 1, 1e200})
    void findsAnExactRankAtAnyScale(double scale) {
        Matrix plane = Cellwise.tabulate(40, 9, (step, col) -> scale * Math.sin(step + col));
        assertThat(Skeleton.of(plane, 0, 0, 1e-13).basis().cols()).isEqualTo(2);
    }

    @Test
    void aStiffLoopTakesMoreDirections() {
        assertThat(Skeleton.of(PATH, 0.5, 1, 1e-10).basis().cols())
                .isGreaterThan(Skeleton.of(PATH, 0.5, 0, 1e-10).basis().cols());
    }

    @Test
    void latePointsUseOnlyTheFirstDirections() {
        Matrix mixing = Skeleton.of(PATH, 0, 0, 1e-13).mixing();
        int used = mixing.rows() * 3 / 4;
        Matrix rest = Cellwise.tabulate(mixing.rows() - used, 150, (row, step) -> mixing.get(used + row, 150 + step));
        assertThat(rest.values()).containsOnly(0);
    }

    @Test
    void aPathOfZerosHasNoDirection() {
        assertThat(Skeleton.of(Matrix.filled(5, 3, 0), 0, 0, 1e-13))
                .isEqualTo(new Skeleton(Matrix.filled(3, 0, 0), Matrix.filled(0, 5, 0)));
    }
}
