package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.Forcing;
import org.larkspur.planner.Planner;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.testing.KnownIssue;

/** A cancellation that should end its work. */
class KnownDriverFaultsTest {
    private static final String CARRIED = """
            v = X[, 1]; B = matrix(0, 4, 1)
            for (i in 1:40) { v = tanh(v - X %*% B / 10); B = B + t(X) %*% v / nrow(X) }
            """;

    private final Random random = new Random(7);
    private final MemoryConsortium consortium =
            new MemoryConsortium().atLenders("X", table(4, (_, _) -> random.nextGaussian()));
    private final Scripts scripts = new Scripts(consortium, "X = read('X')\n");

    @Test
    @KnownIssue("H19: the search for a plan never looks whether it was cancelled")
    void planningStopsOnceItsThreadIsInterrupted() {
        Conditions cancellingWhenAsked = new Conditions() {
            @Override
            public SiteRates rates(SiteId site) {
                Thread.currentThread().interrupt();
                return SiteRates.ASSUMED;
            }

            @Override
            public boolean shares(Fragment.Moments moments) {
                return false;
            }
        };
        Script script = Script.compile(scripts.submission(CARRIED).script());
        Planner planner = new Planner(script, Map.of(), consortium.catalog(), cancellingWhenAsked);

        try {
            assertThatThrownBy(() -> planner.plan(Forcing.NONE)).isInstanceOf(LarkspurException.class);
        } finally {
            var _ = Thread.interrupted();
        }
    }
}
