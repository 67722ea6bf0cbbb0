package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.planner.Explanation;

/** The plan chooses between stepping a loop and predicting it, and explain shows the price of each. */
class LoopChoiceTest {
    /** So slow that these few rows take about as long as the stand-in's. */
    private static final double FLOPS = 1e7;

    private final Random random = new Random(7);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(100, (_, _) -> random.nextGaussian()))
            .atLenders("y", table(1, (_, _) -> random.nextInt(2)));
    private final Scripts scripts = new Scripts(consortium, "X = read('X'); y = read('y'); B = matrix(0, 100, 1)\n");

    @Test
    void aLongLoopIsPredictedHoweverManyJobsShareTheSites() {
        for (int consumers : new int[] {0, 20, 200}) {
            consortium.rates = new SiteRates(0.08, 125e6, 1e9, FLOPS, 64L << 20, consumers);
            assertThat(explain(300).text())
                    .as("%d consumers", consumers)
                    .contains("* predict", "    step", "loop: predict");
        }
    }

    @Test
    void aShortLoopIsSteppedWhereItsTableWouldCostMoreThanItsPasses() {
        consortium.rates = new SiteRates(0.001, 125e6, 1e9, FLOPS, 64L << 20, 200);
        assertThat(explain(20).text()).contains("* step", "    predict", "loop: step");
    }

    private Explanation explain(int iterations) {
        String loop = "for (i in 1:" + iterations + ") {\n B = B - 0.3 * t(X) %*% (sigmoid(X %*% B) - y) / nrow(X)\n}";
        return new Driver(consortium).explain(scripts.submission(loop), RunOptions.DEFAULT);
    }
}
