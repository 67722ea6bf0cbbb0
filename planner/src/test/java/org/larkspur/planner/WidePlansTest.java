package org.larkspur.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.physical.PlanNode;

/** A plan has nothing that every site would refuse for its size. The dataset has 2,000 columns. */
class WidePlansTest {
    private static final int TURNS = 40;

    @ParameterizedTest
    @CsvSource({"1200, false", "1559, false", "1560, true", "2000, true"})
    void aLinearLoopUsesATableOnlyIfTheSitesBuildIt(int columns, boolean isStepped) {
        Plan plan = planner(columns, "for (i in 1:%d) w = w - 1e-9 * (t(X) %%*%% (X %%*%% w))".formatted(TURNS))
                .plan(Forcing.parse(Map.of()));

        assertThat(plan.estimate().roundTrips() >= TURNS).isEqualTo(isStepped);
        assertThat(sentBy(plan)).isNotEmpty().allMatch(sent -> sent.resultRows() <= 1560 || sent.resultCols() == 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t(X) %*% X", "t(X) %*% exp(X)", "t(X[, 1:1590]) %*% exp(X)"})
    void aLargeProductIsAskedForInTiles(String product) {
        Plan plan = planner(1600, "w = " + product).plan(Forcing.parse(Map.of()));

        assertThat(sentBy(plan))
                .hasSizeBetween(7, 8)
                .allMatch(sent -> Math.min(sent.resultRows(), sent.resultCols()) <= 200);
    }

    @ParameterizedTest
    @CsvSource({"1200, true", "1600, false"})
    void aDescentRunsAheadOnlyIfTheSitesCanBoundItsCurvature(int columns, boolean runsAhead) {
        Planner planner = planner(
                columns, "for (i in 1:300) w = w - 1e-9 * (t(X) %*% (1 / (1 + exp(-(X %*% w))) - read('labels')))");

        assertThat(planner.descentIn(planner.plan(Forcing.parse(Map.of())))
                        .filter(DescentChoice::runsAhead)
                        .isPresent())
                .isEqualTo(runsAhead);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[w, v] = eigen(G)",
                "[u, w, v] = svd(G)",
                "w = inv(G)",
                "w = solve(G, w)",
                "w = cholesky(G)",
                "w = matrix(det(G), 1, 1)"
            })
    void theEstimateGrowsWithTheCubeOfWhatIsDecomposed(String decomposition) {
        assertThat(secondsOf(decomposition, 2000))
                .isGreaterThan(1)
                .isCloseTo(8 * secondsOf(decomposition, 1000), withinPercentage(10));
    }

    private static double secondsOf(String decomposition, int columns) {
        ToDoubleFunction<String> seconds = body -> planner(columns, "G = t(X) %*% X\n" + body)
                .explain(Forcing.parse(Map.of()))
                .estimate()
                .seconds();
        return seconds.applyAsDouble(decomposition) - seconds.applyAsDouble("w = G");
    }

    private static List<Fragment> sentBy(Plan plan) {
        return plan.roots().stream()
                .flatMap(PlanNode::subtree)
                .filter(PlanNode.Scan.class::isInstance)
                .map(scan -> ((PlanNode.Scan) scan).fragment())
                .distinct()
                .toList();
    }

    private static Planner planner(int columns, String body) {
        String script =
                "X = read('loans')[, 1:%d]\nw = matrix(0.01, ncol(X), 1)\n%s\nwrite(w, 'w')".formatted(columns, body);
        Catalog catalog = new Catalog(List.of(holding("loans", 2000), holding("labels", 1)));
        return new Planner(Script.compile(script), Map.of(), catalog, new StandIn.Steady(SiteRates.ASSUMED, true));
    }

    private static Holding holding(String dataset, int cols) {
        List<String> columns =
                IntStream.range(0, cols).mapToObj(col -> "c" + col).toList();
        return new Holding(new SiteId("lender-01"), new DatasetName(dataset), columns, 20_000, 0, new KeyDigest(0, 1));
    }
}
