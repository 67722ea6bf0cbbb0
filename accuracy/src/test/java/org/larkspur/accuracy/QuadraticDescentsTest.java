package org.larkspur.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.LoopOperation;

class QuadraticDescentsTest {
    private static final int CELLS = 60;
    private static final int TURNS = 150;
    private static final LoopOperation ITERATE = new LoopOperation(1, "+", CELLS);
    private static final LoopOperation RESIDUAL = new LoopOperation(2, "-", CELLS);
    private static final LoopOperation OTHER = new LoopOperation(3, "+", CELLS);

    private final QuadraticDescents descents = new QuadraticDescents();

    private interface Turn {
        void ended(int turn, double[] iterate, double[] residual);
    }

    @Test
    void theIterateOfConjugateGradientHasOneEndAndSoHasItsProductWithTheMatrix() {
        solve(TURNS, 0, 0, (turn, iterate, residual) -> {
            note(turn, iterate, residual);
            descents.note(OTHER, vector(i -> eigenvalue(i) * iterate[i]));
        });
        assertThat(descents.hasOneEnd(ITERATE)).isTrue();
        assertThat(descents.hasOneEnd(OTHER)).isTrue();
    }

    @Test
    void twoRunsOfItThatPartAreDoubtedOnlyIfTheResidualIsUnknown() {
        assertThat(trajectory(0, false).wasLeftBy(trajectory(1e-12, false))).isTrue();
        assertThat(trajectory(0, true).wasLeftBy(trajectory(1e-12, true))).isFalse();
        assertThat(trajectory(0, true).wasLeftBy(trajectory(1e-12, false))).isTrue();
    }

    @Test
    void aLoopThatStopsShortMightHaveEndedElsewhere() {
        solve(12, 0, 0, this::note);
        assertThat(descents.hasOneEnd(ITERATE)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(doubles = {1e-2, 1e-7})
    void soMightOneOnALossThatIsOnlyNearlyQuadratic(double quartic) {
        solve(2 * TURNS, quartic, 0, this::note);
        assertThat(descents.hasOneEnd(ITERATE)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, TURNS - 3})
    void aCellThatWandersBesideTheDescentIsNotExcusedByIt(int firstTurn) {
        solve(TURNS, 0, 0, (turn, iterate, residual) -> {
            note(turn, iterate, residual);
            descents.note(OTHER, vector(i -> iterate[i] + (i == 20 && turn >= firstTurn ? Math.sin(turn * turn) : 0)));
        });
        assertThat(descents.hasOneEnd(ITERATE)).isTrue();
        assertThat(descents.hasOneEnd(OTHER)).isFalse();
    }

    /** As the factor {@code x - 1} of a gradient is, if the run happens to fall into the minimum at one. */
    @Test
    void theDistanceToWhereARunEndedIsNoResidual() {
        for (int turn = 0; turn < TURNS; turn++) {
            int square = turn * turn;
            double[] gap = vector(i -> Math.sin(square + i) * Math.exp(-Math.sqrt(square)));
            note(turn, vector(i -> 1 + gap[i]), gap);
        }
        assertThat(descents.hasOneEnd(ITERATE)).isFalse();
    }

    private void note(int turn, double[] iterate, double[] residual) {
        // A script may work them out in either order.
        descents.note(turn % 2 == 0 ? ITERATE : RESIDUAL, turn % 2 == 0 ? iterate : residual);
        descents.note(turn % 2 == 0 ? RESIDUAL : ITERATE, turn % 2 == 0 ? residual : iterate);
    }

    private static Trajectory trajectory(double error, boolean withResidual) {
        Trajectory trajectory = new Trajectory();
        solve(TURNS, 0, error, (_, iterate, residual) -> {
            trajectory.passes(1, "+", Matrix.column(iterate));
            if (withResidual) {
                trajectory.passes(2, "-", Matrix.column(residual));
            }
        });
        return trajectory;
    }

    /** A few large ones, which rounding brings back again and again. */
    private static double eigenvalue(int i) {
        return i < 10 ? 3000 / Math.pow(1.7, i) : (i - 8) / 20.0;
    }

    private static void solve(int turns, double quartic, double error, Turn listener) {
        double[] side = vector(i -> 2 + Math.cos(i) + error * Math.sin(7 * i));
        double[] iterate = new double[CELLS];
        double[] residual = side;
        double[] direction = side;
        for (int turn = 0; turn < turns; turn++) {
            double[] from = iterate;
            double[] along = direction;
            double length = dot(residual, along) / dot(along, vector(i -> eigenvalue(i) * along[i]));
            double[] to = vector(i -> from[i] + length * along[i]);
            double[] left = vector(i -> side[i] - eigenvalue(i) * to[i] - quartic * Math.pow(to[i], 3));
            double kept = dot(left, left) / dot(residual, residual);
            direction = vector(i -> left[i] + kept * along[i]);
            iterate = to;
            residual = left;
            listener.ended(turn, iterate, residual);
        }
    }

    private static double dot(double[] x, double[] y) {
        return IntStream.range(0, CELLS).mapToDouble(i -> x[i] * y[i]).sum();
    }

    private static double[] vector(IntToDoubleFunction cell) {
        return IntStream.range(0, CELLS).mapToDouble(cell).toArray();
    }
}
