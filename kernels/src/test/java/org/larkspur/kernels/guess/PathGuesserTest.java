package org.larkspur.kernels.guess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;

class PathGuesserTest {
    private static final double TARGET = 1e-10;
    private static final MadeUpData DENSE = new MadeUpData(5_000, 30, 0);
    private static final MadeUpData RARE = new MadeUpData(4_000, 10, 20);

    private record Cost(int passes, int gradients) {
        void isAtMost(int mostPasses, int mostGradients) {
            assertThat(passes).as("passes").isLessThanOrEqualTo(mostPasses);
            assertThat(gradients).as("gradients").isLessThanOrEqualTo(mostGradients);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, false, 6, 48", "0.7, true, 7, 75", "0.9, false, 8, 135"})
    void reachesItsTargetInFewPasses(double momentum, boolean nesterov, int passes, int gradients) {
        reach(new Loop(DENSE, 0.05, momentum, nesterov), DENSE.moments(), TARGET)
                .isAtMost(passes, gradients);
    }

    @Test
    void reachesATightTarget() {
        reach(new Loop(DENSE, 0.05, 0.5, false), DENSE.moments(), 1e-12).isAtMost(8, 80);
    }

    @Test
    void learnsRareCategories() {
        reach(new Loop(RARE, 0.5, 0, false), RARE.moments(), TARGET).isAtMost(12, 112);
    }

    @Test
    void guessesWithheldMoments() {
        RowMoments all = RARE.moments();
        double[] mean = all.mean().clone();
        Arrays.fill(mean, 10, 30, Double.NaN);
        Matrix covariance = Cellwise.tabulate(
                mean.length,
                mean.length,
                (i, j) -> Double.isNaN(mean[i] + mean[j])
                        ? Double.NaN
                        : all.covariance().get(i, j));
        reach(new Loop(RARE, 0.05, 0, false), new RowMoments(all.weight(), mean, covariance), TARGET)
                .isAtMost(11, 80);
    }

    @Test
    void overcomesMomentsThatNoRowsCouldHave() {
        Matrix impossible = Cellwise.tabulate(DENSE.width(), DENSE.width(), (i, j) -> i == j ? 1 : -0.5);
        RowMoments wrong = new RowMoments(DENSE.count(), new double[DENSE.width()], impossible);
        reach(new Loop(DENSE, 0.05, 0, false), wrong, TARGET).isAtMost(13, 95);
    }

    @Test
    void startsAnywhere() {
        Loop loop = new Loop(DENSE, 0.05, 0.5, false);
        Arrays.setAll(loop.start, col -> 0.2 * Math.sin(5 * col));
        reach(loop, DENSE.moments(), TARGET).isAtMost(7, 68);
    }

    @Test
    void guessesAnInterceptAlone() {
        MadeUpData ones = new MadeUpData(200, 0, 0);
        reach(new Loop(ones, 0.05, 0, false), ones.moments(), TARGET).isAtMost(4, 8);
    }

    @Test
    void followsALoopThatStopsOnItsGradient() {
        List<Integer> lengths = new ArrayList<>();
        Descent untilFlat = gradient -> {
            List<double[]> asked = new ArrayList<>();
            double[] point = new double[DENSE.width()];
            for (double slope = 1; slope > 1e-2 && asked.size() < 1000; ) {
                asked.add(point.clone());
                double[] sum = gradient.apply(point);
                slope = Vectors.norm(sum) / DENSE.count();
                Vectors.addTo(point, -0.1 / DENSE.count(), sum);
            }
            lengths.add(asked.size());
            return Vectors.stack(asked, point.length);
        };
        PathGuesser guesser = new PathGuesser(untilFlat, DENSE.moments(), new double[DENSE.width()], TARGET);
        Cost cost = feed(guesser, DENSE, 100);
        assertThat(lengths).hasSize(cost.passes());
        assertThat(lengths.getLast()).isNotEqualTo(lengths.getFirst());
        assertThat(untilFlat.path(guesser::gradient).values())
                .containsExactly(untilFlat.path(DENSE::gradient).values(), within(TARGET));
    }

    @Test
    void aWholePathMakesAGoodGuessBetter() {
        Loop loop = new Loop(DENSE, 0.05, 0.8, false);
        PathGuesser guesser = new PathGuesser(loop, DENSE.moments(), loop.start, TARGET);
        feed(guesser, DENSE, 100);
        double before = loop.errorOf(guesser);
        Matrix path = loop.path(guesser::gradient);
        guesser.learn(path, DENSE.gradients(path));
        assertThat(loop.errorOf(guesser)).isLessThan(before / 20);
        assertThat(guesser.wanted()).isEmpty();
        assertThat(guesser.gaveUp()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"12, 0", "40, 0", "40, 0.9", "1e6, 0"})
    void givesUpEarlyOnAnUnstableLoop(double step, double momentum) {
        Loop loop = new Loop(DENSE, step, momentum, false);
        PathGuesser guesser = new PathGuesser(loop, DENSE.moments(), loop.start, TARGET);
        Cost cost = feed(guesser, DENSE, 100);
        assertThat(guesser.gaveUp()).isTrue();
        assertThat(3 * cost.passes() + cost.gradients()).isLessThan(5 * Loop.STEPS / 10);
    }

    @Test
    void givesUpOnAGradientThatIsNotANumber() {
        Loop loop = new Loop(DENSE, 0.05, 0, false);
        PathGuesser guesser = new PathGuesser(loop, DENSE.moments(), loop.start, TARGET);
        feed(guesser, DENSE, 2);
        Matrix points = guesser.wanted().orElseThrow();
        guesser.learn(points, Matrix.filled(points.rows(), points.cols(), Double.NaN));
        assertThat(guesser.gaveUp()).isTrue();
        assertThat(guesser.wanted()).isEmpty();
    }

    @Test
    void stopsAtRoundingIfTheTargetIsOutOfReach() {
        Loop loop = new Loop(DENSE, 0.05, 0, false);
        PathGuesser guesser = new PathGuesser(loop, DENSE.moments(), loop.start, 0);
        feed(guesser, DENSE, 100).isAtMost(10, 90);
        assertThat(guesser.gaveUp()).isFalse();
        assertThat(loop.errorOf(guesser)).isLessThan(1e-12);
    }

    @Test
    void givesTheSameBitsAgain() {
        Loop loop = new Loop(RARE, 0.05, 0.5, true);
        List<Matrix> paths = new ArrayList<>();
        while (paths.size() < 2) {
            PathGuesser guesser = new PathGuesser(loop, RARE.moments(), loop.start, TARGET);
            feed(guesser, RARE, 100);
            paths.add(loop.path(guesser::gradient));
        }
        assertThat(paths.getLast().values()).isEqualTo(paths.getFirst().values());
    }

    @Test
    void refusesGradientsOfAnotherShape() {
        Loop loop = new Loop(DENSE, 0.05, 0, false);
        PathGuesser guesser = new PathGuesser(loop, DENSE.moments(), loop.start, TARGET);
        assertThatThrownBy(() -> guesser.learn(Matrix.row(loop.start), Matrix.scalar(1)))
                .hasMessageContaining("do not fit");
    }

    private static Cost reach(Loop loop, RowMoments moments, double target) {
        PathGuesser guesser = new PathGuesser(loop, moments, loop.start, target);
        Cost cost = feed(guesser, loop.data, 100);
        assertThat(guesser.gaveUp()).isFalse();
        assertThat(loop.errorOf(guesser)).isLessThan(target);
        return cost;
    }

    private static Cost feed(PathGuesser guesser, MadeUpData data, int mostPasses) {
        int passes = 0;
        int gradients = 0;
        for (; passes < mostPasses && guesser.wanted().isPresent(); passes++) {
            Matrix points = guesser.wanted().get();
            guesser.learn(points, data.gradients(points));
            gradients += points.rows();
        }
        return new Cost(passes, gradients);
    }
}
