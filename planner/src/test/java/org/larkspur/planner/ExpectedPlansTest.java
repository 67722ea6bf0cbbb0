package org.larkspur.planner;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.cost.Conditions;

/**
 * Each script in {@code src/test/plans} is planned for the stand-in, and compared with the {@code .plan} file beside it.
 * A first line such as {@code # setting: rtt-ms=1 mbit=10 consumers=80 gram=scan} changes the conditions or forces an
 * alternative. Run with {@code -Dplans.update} to write the files anew.
 */
class ExpectedPlansTest {
    private static final Path PLANS = Path.of("src/test/plans");
    private static final String SETTING = "# setting: ";

    @TestFactory
    List<DynamicTest> plans() throws IOException {
        return ExpectedFiles.in(PLANS, (_, script) -> planOf(script));
    }

    private static String planOf(String script) {
        Map<String, String> settings = new HashMap<>();
        script.lines()
                .filter(line -> line.startsWith(SETTING))
                .flatMap(line -> Stream.of(line.substring(SETTING.length()).split(" ")))
                .forEach(pair -> settings.put(pair.split("=")[0], pair.split("=")[1]));
        SiteRates assumed = SiteRates.ASSUMED;
        SiteRates rates = new SiteRates(
                take(settings, "rtt-ms", 80) / 1000,
                take(settings, "mbit", 1000) * 125_000,
                assumed.scanBytesPerSecond(),
                assumed.flopsPerSecond(),
                (long) take(settings, "memory-mib", 64) << 20,
                (int) take(settings, "consumers", 0));
        Conditions conditions = new StandIn.Steady(rates, take(settings, "shared", 0) > 0);
        Catalog catalog = StandIn.catalog(take(settings, "opt-in", 0) > 0);
        try {
            return new Planner(Script.compile(script), Map.of(), catalog, conditions)
                    .explain(Forcing.parse(settings))
                    .text();
        } catch (LarkspurException refusal) {
            return "%s at line %d: %s\n".formatted(refusal.code(), refusal.line(), refusal.getMessage());
        }
    }

    private static double take(Map<String, String> settings, String name, double otherwise) {
        return Optional.ofNullable(settings.remove(name)).map(Double::valueOf).orElse(otherwise);
    }
}
