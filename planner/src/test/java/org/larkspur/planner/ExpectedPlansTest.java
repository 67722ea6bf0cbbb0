package org.larkspur.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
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
    private static final int[] SHARES = {24, 16, 12, 9, 8, 6, 5, 5, 4, 3, 3, 2, 2, 1};
    private static final long ROWS = 2_100_000;

    @TestFactory
    List<DynamicTest> plans() throws IOException {
        try (Stream<Path> files = Files.list(PLANS)) {
            return files.filter(file -> file.toString().endsWith(".dml"))
                    .sorted()
                    .map(file -> DynamicTest.dynamicTest(file.getFileName().toString(), () -> check(file)))
                    .toList();
        }
    }

    private static void check(Path script) throws IOException {
        Path expected = Path.of(script.toString().replaceFirst("dml$", "plan"));
        String plan = planOf(Files.readString(script));
        if (System.getProperty("plans.update") != null) {
            Files.writeString(expected, plan);
        }
        assertThat(plan).isEqualTo(Files.readString(expected));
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
                assumed.memoryBytes(),
                (int) take(settings, "consumers", 0));
        Conditions conditions = new Steady(rates, take(settings, "shared", 0) > 0);
        Catalog catalog = standIn(take(settings, "opt-in", 0) > 0);
        try {
            return new Planner(Script.compile(script), Map.of(), catalog, conditions)
                    .explain(Forcing.parse(settings))
                    .text();
        } catch (LarkspurException refusal) {
            return "%s at line %d: %s\n".formatted(refusal.code(), refusal.line(), refusal.getMessage());
        }
    }

    private record Steady(SiteRates rates, boolean shared) implements Conditions {
        @Override
        public SiteRates rates(SiteId site) {
            return rates;
        }

        @Override
        public boolean shares(Fragment.Moments moments) {
            return shared;
        }
    }

    private static double take(Map<String, String> settings, String name, double otherwise) {
        return Optional.ofNullable(settings.remove(name)).map(Double::valueOf).orElse(otherwise);
    }

    private static Catalog standIn(boolean optedIn) {
        List<Holding> holdings = new ArrayList<>();
        for (int i = 0; i < SHARES.length; i++) {
            String lender = "lender-%02d".formatted(i + 1);
            holdings.add(holding(lender, "loans", 400, ROWS * SHARES[i] / 100));
            holdings.add(holding(lender, "labels", 1, ROWS * SHARES[i] / 100));
        }
        holdings.add(holding("partner-1", "bureau", 40, ROWS));
        Map<SiteId, MaskedTerms> optIns = new HashMap<>();
        if (optedIn) {
            holdings.forEach(
                    holding -> optIns.put(holding.site(), new MaskedTerms(Set.of("*"), holding.rows() == ROWS, 50)));
        }
        return new Catalog(holdings, optIns);
    }

    private static Holding holding(String site, String dataset, int cols, long rows) {
        List<String> columns =
                IntStream.range(0, cols).mapToObj(col -> "c" + col).toList();
        return new Holding(new SiteId(site), new DatasetName(dataset), columns, rows, 0, new KeyDigest(0, rows));
    }
}
