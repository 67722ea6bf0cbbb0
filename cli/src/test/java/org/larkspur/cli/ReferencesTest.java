package org.larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.coordinator.CoordinatorConfig;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.WorkersConfig;
import org.larkspur.site.policy.SitePolicy;

/** Each reference page lists exactly what the code has. */
class ReferencesTest {
    private static final Path ROOT = Path.of("..");
    private static final String COORDINATOR = "coordinator/src/main/java/org/larkspur/coordinator/";

    @Test
    void theApiPageListsEveryRoute() throws IOException {
        List<String> routes = found(
                "routes\\.(get|post|put|patch|delete)\\(\\s*\"([^\"]+)\"",
                read(COORDINATOR + "api/ApiServer.java"),
                route -> route.group(1).toUpperCase(Locale.ROOT) + " "
                        + route.group(2).replace('<', '{').replace('>', '}'));
        assertThat(keysUnder("api.md", "Routes")).isNotEmpty().containsExactlyInAnyOrderElementsOf(routes);
    }

    @Test
    void theSettingsPageListsEveryKeyOfEachFile() throws IOException {
        Map<String, Class<?>> files = Map.of(
                "A coordinator", CoordinatorConfig.class,
                "A site", SiteConfig.class,
                "A site's policy", SitePolicy.class,
                "A site's workers", WorkersConfig.class);
        for (var file : files.entrySet()) {
            assertThat(keysUnder("settings.md", file.getKey()))
                    .as(file.getKey())
                    .containsExactlyInAnyOrderElementsOf(keysOf(file.getValue(), ""));
        }
    }

    @Test
    void theSettingsPageListsEveryEnvironmentVariable() throws IOException {
        String sources = sourcesIn("cli/src/main") + sourcesIn("protocol/src/main");
        assertThat(keysUnder("settings.md", "Environment variables"))
                .containsAll(found("\"(LARKSPUR_\\w+)\"", sources, name -> name.group(1)));
    }

    @Test
    void theMetricsPageListsEveryMetricOfASite() throws IOException {
        List<String> metrics = found(
                "(gauge|counter|FunctionCounter.builder)\\(\\s*(?:PREFIX \\+ )?\"([\\w.]+)\"",
                read("site/src/main/java/org/larkspur/site/SiteMetrics.java"),
                meter -> exported("site." + meter.group(2)) + (meter.group(1).equals("gauge") ? "" : "_total"));
        assertThat(keysUnder("metrics.md", "A site")).isNotEmpty().containsExactlyInAnyOrderElementsOf(metrics);
    }

    @Test
    void theMetricsPageListsEveryMetricOfACoordinator() throws IOException {
        String measure = read(COORDINATOR + "CoordinatorNode.java")
                .split("void measure", 2)[1]
                .split("\n    }", 2)[0];
        List<String> metrics =
                new ArrayList<>(found("\"([\\w.]+)\",", measure, gauge -> exported("coordinator." + gauge.group(1))));
        metrics.addAll(found(
                "timer\\(\\s*\"larkspur\\.([\\w.]+)\"",
                sourcesIn(COORDINATOR),
                timer -> exported(timer.group(1)) + "_seconds"));
        metrics.addAll(found(
                "counter\\(\\s*\"larkspur\\.([\\w.]+)\"",
                sourcesIn(COORDINATOR),
                counter -> exported(counter.group(1)) + "_total"));
        assertThat(keysUnder("metrics.md", "A coordinator")).isNotEmpty().containsExactlyInAnyOrderElementsOf(metrics);
    }

    @Test
    void theMetricsPageListsEveryMetricOfSparksProcesses() throws IOException {
        List<String> metrics = new ArrayList<>();
        for (MatchResult process : found(
                "(?s)new ProcessHealth\\(\\s*\"(\\w+)\".*?return health;",
                sourcesIn("site-spark/src/main"),
                Function.identity())) {
            String role = process.group(1) + ".";
            metrics.add(exported(role + "ready"));
            metrics.addAll(
                    found("gauge\\(\\s*\"([\\w.]+)\"", process.group(), gauge -> exported(role + gauge.group(1))));
        }
        assertThat(keysUnder("metrics.md", "Spark's master and workers"))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(metrics);
    }

    /** The name that Prometheus sees. */
    private static String exported(String meter) {
        return "larkspur_" + meter.replace('.', '_');
    }

    /** A nested key is written {@code tls.certificate}, or in a list {@code coordinators[].name}. */
    private static List<String> keysOf(Class<?> settings, String prefix) {
        List<String> keys = new ArrayList<>();
        for (RecordComponent part : settings.getRecordComponents()) {
            String key = prefix + PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(part.getName());
            if (part.getType().isRecord()) {
                keys.addAll(keysOf(part.getType(), key + "."));
            } else if (part.getGenericType() instanceof ParameterizedType list
                    && list.getActualTypeArguments()[0] instanceof Class<?> item
                    && item.isRecord()) {
                keys.addAll(keysOf(item, key + "[]."));
            } else {
                keys.add(key);
            }
        }
        return keys;
    }

    /** What is written as code in the first column of the section's tables. */
    private static List<String> keysUnder(String page, String heading) throws IOException {
        String section =
                read("docs/" + page).split("\n## " + heading + "\n", 2)[1].split("\n## ", 2)[0];
        String firstColumn = String.join(" ", found("(?m)^\\|([^|]*)\\|", section, row -> row.group(1)));
        return found("`([^`]+)`", firstColumn, code -> code.group(1));
    }

    private static <T> List<T> found(String pattern, String text, Function<MatchResult, T> value) {
        return Pattern.compile(pattern).matcher(text).results().map(value).toList();
    }

    private static String read(String file) throws IOException {
        return Files.readString(ROOT.resolve(file));
    }

    private static String sourcesIn(String folder) throws IOException {
        StringBuilder sources = new StringBuilder();
        try (Stream<Path> files = Files.walk(ROOT.resolve(folder))) {
            for (Path source :
                    files.filter(file -> file.toString().endsWith(".java")).toList()) {
                sources.append(Files.readString(source));
            }
        }
        return sources.toString();
    }
}
