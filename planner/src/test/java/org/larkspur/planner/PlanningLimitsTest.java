package org.larkspur.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.cost.Conditions;

class PlanningLimitsTest {
    private static final Conditions STEADY = new StandIn.Steady(SiteRates.ASSUMED, false);
    private static final String CARRIED = """
            X = read("loans"); v = X[, 1]; B = matrix(0, 400, 1)
            for (i in 1:40) { v = tanh(v - X %*% B / 10); B = B + t(X) %*% v / nrow(X) }
            write(B, "B")
            """;

    /** Each iteration's recipe has a factor of 1.6 MB. */
    private static final String WIDE = """
            X = read("loans"); W = matrix(0.1, 400, 500)
            for (i in 1:100) W = W - t(X) %*% tanh(X %*% W)
            write(W, "W")
            """;

    @Test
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
        Planner planner = planner(CARRIED, cancellingWhenAsked, Duration.ofHours(1));

        try {
            assertFails(() -> planner.plan(Forcing.NONE), ErrorCode.CANCELLED);
        } finally {
            var _ = Thread.interrupted();
        }
    }

    @Test
    void everyKindOfPlanningStopsAtItsLimit() {
        Planner planner = planner(CARRIED, STEADY, Duration.ZERO);

        assertFails(() -> planner.plan(Forcing.NONE), ErrorCode.LIMIT_EXCEEDED);
        assertFails(() -> planner.explain(Forcing.NONE), ErrorCode.LIMIT_EXCEEDED);
        assertFails(() -> planner.planRest(Map.of(), Forcing.NONE, Optional.empty()), ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void aLongLoopsRecipesAreChargedAndLetGoButAllItsPassesAreCounted() {
        LongSummaryStatistics charged = new LongSummaryStatistics();
        Map<Object, Long> held = new IdentityHashMap<>();
        MemoryAccount account = (part, cells) -> {
            held.put(part, cells);
            charged.accept(cells * Double.BYTES);
        };

        Plan plan = ScopedValue.where(MemoryAccount.OF_JOB, account)
                .call(() -> planner(WIDE, STEADY, Duration.ofHours(1)).plan(Forcing.NONE));

        assertThat(plan.estimate().passes()).isEqualTo(100);
        assertThat(charged.getMax() >> 20).isBetween(60L, 100L);
        assertThat(held.values()).containsOnly(0L);
    }

    private static Planner planner(String script, Conditions conditions, Duration limit) {
        return new Planner(Script.compile(script), Map.of(), StandIn.catalog(false), conditions, limit);
    }

    private static void assertFails(ThrowingCallable planning, ErrorCode code) {
        assertThatThrownBy(planning)
                .isInstanceOfSatisfying(
                        LarkspurException.class,
                        failure -> assertThat(failure.code()).isEqualTo(code));
    }
}
