package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.DataVersion;

/** A site that is no trial. One that began as a trial stands for a site that has published without a currency. */
class UnitsRuleTest {
    @TempDir
    Path root;

    @Test
    void whatIsStoredServesOnAndTakesTheCurrencyOnceItIsStated() throws IOException {
        Path first = export(0, "7 kr");
        assertThatThrownBy(() -> open(first, "", false)).hasMessageContaining("\"currency\": \"EUR\"");
        DataVersion version;
        try (SiteStore store = open(first, "", true)) {
            version = store.current().version();
        }
        try (SiteStore store = open(first, "", false)) {
            assertThat(unitsOf(store)).isEqualTo(Map.of("a", "kr"));
            assertThatThrownBy(() -> store.append(export(100, "7 kr"))).hasMessageContaining("\"currency\"");
        }
        try (SiteStore store = open(first, "SEK", false)) {
            assertThat(store.current().version()).isEqualTo(version);
            assertThat(unitsOf(store)).isEqualTo(Map.of("a", "SEK", "", "SEK"));
            assertThat(store.append(export(100, "7")).summary()).contains("100 added");
        }
    }

    @Test
    void aVersionKeepsItsCurrencyWhenTheSiteChangesIts() throws IOException {
        Path first = export(0, "7");
        open(first, "DKK", false).close();
        try (SiteStore store = open(first, "EUR", false)) {
            assertThat(unitsOf(store)).isEqualTo(Map.of("", "DKK"));
            assertThatThrownBy(() -> store.append(export(100, "7")))
                    .hasMessageContaining("column 'a' is in EUR at the new rows, but in DKK at the site");

            Files.writeString(first.resolve("loans.schema.json"), "{\"not_amounts\": [\"a\"]}");
            store.publishAndReport(first, DroppedRows.REFUSE);
            assertThat(unitsOf(store)).isEqualTo(Map.of("a", "", "", "EUR"));
            store.append(export(100, "7"));
            assertThat(unitsOf(store)).isEqualTo(Map.of("a", "", "", "EUR"));
        }
    }

    @Test
    void numbersThatMayBeDatesNeedAKind() throws IOException {
        Path first = export(0, "45322");
        assertThatThrownBy(() -> open(first, "EUR", false)).hasMessageContaining("column 'a' needs a stated kind");
        Files.writeString(
                first.resolve("loans.schema.json"), "{\"columns\": [{\"name\": \"a\", \"kind\": \"number\"}]}");
        try (SiteStore store = open(first, "EUR", false)) {
            assertThat(store.append(export(100, "45323")).summary()).contains("100 added");
        }
    }

    @Test
    void aTrialTakesThemForNumbers() throws IOException {
        try (SiteStore store = open(export(0, "45322"), "", true)) {
            assertThat(store.current().tables().get(Disks.LOANS).rows()).isEqualTo(100);
        }
    }

    private static Map<String, String> unitsOf(SiteStore store) {
        return store.current().tables().get(Disks.LOANS).holding().currencies();
    }

    private Path export(int firstKey, String cell) throws IOException {
        Path folder = Files.createTempDirectory(root, "export");
        Files.writeString(
                folder.resolve("loans.csv"),
                IntStream.range(firstKey, firstKey + 100)
                        .mapToObj(key -> key + "," + cell + "\n")
                        .collect(Collectors.joining("", "key,a\n", "")));
        Files.writeString(folder.resolve("loans.rows"), "100\n");
        return folder;
    }

    private SiteStore open(Path first, String currency, boolean trial) throws IOException {
        StoreSettings usual = new Disks(root).settings(Duration.ZERO);
        return SiteStore.open(
                new StoreSettings(
                        usual.site(),
                        usual.folder(),
                        usual.archiveFolder(),
                        usual.keyDigestSecret(),
                        usual.siteSecret(),
                        usual.threshold(),
                        usual.grace(),
                        List.of(),
                        usual.needsApprovals(),
                        currency,
                        trial),
                first);
    }
}
