package org.larkspur.accuracy.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EnergyTest {
    private static final int TURNS = 200;

    /** One coefficient, whose curvature swings, jumps or pumps the momentum's own oscillation, and whose every miss has the worst sign. */
    @ParameterizedTest
    @CsvSource({"0, false", "0.01, false", "0.6, false", "0.9, false", "0.99, false", "0.3, true", "0.9, true"})
    void noSequenceOfMissesGoesBeyondTheBoundAndSomeComeNear(double momentum, boolean nesterov) {
        Recurrence rule = new Recurrence(momentum, nesterov, List.of(0.0));
        double worst = IntStream.range(0, 3000)
                .mapToDouble(seed -> worstOverBound(rule, new SplittableRandom(seed)))
                .max()
                .orElseThrow();
        assertThat(worst).isBetween(0.9, 1 + 1e-9);
    }

    private static double worstOverBound(Recurrence rule, SplittableRandom random) {
        double momentum = rule.momentum();
        double stiffest =
                new double[] {1e-6, 0.05, 0.5, 0.999}[random.nextInt(4)] * (rule.nesterov() ? 1.3 : 2 + 2 * momentum);
        double depth = new double[] {0, 0.01, 0.1, 0.3, 3}[random.nextInt(5)];
        double frequency = random.nextBoolean() ? Math.sqrt(stiffest) : random.nextDouble(3);
        int cut = random.nextInt(2 * TURNS);
        double[] curvature = new double[TURNS];
        Arrays.setAll(
                curvature, k -> stiffest * Math.exp(-depth * Math.abs(Math.sin(k * frequency))) * (k > cut ? 0.01 : 1));

        Energy energy = Energy.atStart(0);
        for (int k = 0; k < TURNS; k++) {
            double before = k == 0 ? 0 : curvature[k - 1];
            double rise = momentum == 0 ? 0 : Math.max(0, curvature[k] - Energy.freeRise(rule, stiffest) * before);
            energy = energy.after(
                    new Energy.Turn(curvature[k], rise, Math.max(0, before - curvature[k]), 1, 0), rule, stiffest);
        }

        double byPosition = 1;
        double byVelocity = rule.lookahead();
        double worst = 0;
        for (int k = TURNS - 1; k >= 0; k--) {
            double push = byPosition + byVelocity;
            byPosition -= push * curvature[k];
            byVelocity = push * (momentum - rule.lookahead() * curvature[k]);
            worst += Math.abs(push);
        }
        return worst / energy.error();
    }
}
