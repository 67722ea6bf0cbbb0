package org.larkspur.prediction.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An error in one coefficient, under a curvature that swings at about twice its frequency. */
class ErrorGrowthTest {
    private static final int MOST_STEPS = 1000;

    @Test
    void aSwingingCurvatureAmplifiesErrorsOnlyAsFarAsTheBoundAllows() {
        DoubleSummaryStatistics growth = IntStream.range(0, 20_000)
                .mapToDouble(seed -> growthWhileBounded(new SplittableRandom(seed)))
                .summaryStatistics();
        assertThat(growth.getMax()).isBetween(100.0, ErrorGrowth.MOST_OVERSHOOT * ErrorGrowth.MOST_RESONANCE);
    }

    /** The greatest curvature is 1. */
    private static double growthWhileBounded(SplittableRandom random) {
        double momentum = 1 - Math.pow(10, random.nextDouble(-2.3, 0));
        double step = random.nextDouble(0.02, 4);
        double lookAhead = random.nextBoolean() ? 0 : momentum;
        double depth = random.nextDouble(0, 4) * random.nextDouble();
        double frequency = random.nextDouble(0, Math.PI);
        double phase = random.nextDouble(0, 2 * Math.PI);
        Update update = new Update(0, momentum, step * (1 + lookAhead), step * lookAhead);

        ErrorGrowth bound = new ErrorGrowth(1);
        double error = 1;
        double lastError = 1;
        double lastCurvature = 1;
        double greatest = 1;
        for (int age = 1; age <= MOST_STEPS; age++) {
            double curvature = Math.exp(depth * (Math.cos(frequency * age + phase) - 1));
            bound.add(new Recurrence.Step(update, null, null, age), Math.abs(Math.log(curvature / lastCurvature)));
            if (!bound.isBounded()) {
                break;
            }
            double next = error
                    + momentum * (error - lastError)
                    - update.rate() * curvature * error
                    + update.lastRate() * lastCurvature * lastError;
            lastError = error;
            lastCurvature = curvature;
            error = next;
            greatest = Math.max(greatest, Math.abs(error));
        }
        return greatest;
    }
}
