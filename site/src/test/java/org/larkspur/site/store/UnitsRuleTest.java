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
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.testing.KnownIssue;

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

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void soDoesOneThatWasStoredBeforeTheSiteStatedAny(int disksLost) throws IOException {
        Path first = export(0, "7");
        open(first, "", true).close();
        open(first, "DKK", false).close();
        if (disksLost == 1) {
            PathUtils.cleanDirectory(new Disks(root).state());
        } else if (disksLost == 2) {
            loseBothDisks();
        }
        try (SiteStore store = open(first, "EUR", false)) {
            assertThat(store.behind()).isEmpty();
            assertThat(unitsOf(store)).isEqualTo(Map.of("", "DKK"));
            assertThatThrownBy(() -> store.append(export(100, "7"))).hasMessageContaining("in DKK at the site");

            store.publishAndReport(first, DroppedRows.REFUSE);
            assertThat(unitsOf(store)).isEqualTo(Map.of("", "EUR"));
        }
    }

    @Test
    void soDoesAStoredDatasetThatTheNextPublicationLeavesAlone() throws IOException {
        Path first = export(0, "7");
        Files.copy(first.resolve("loans.csv"), first.resolve("labels.csv"));
        open(first, "", true).close();
        try (SiteStore store = open(first, "DKK", false)) {
            Path labels = new Disks(root).csv("next", "labels", 2);
            Files.writeString(labels.resolve("labels.rows"), "100");
            store.publish(labels);
        }
        try (SiteStore store = open(first, "EUR", false)) {
            assertThat(unitsOf(store)).isEqualTo(Map.of("", "DKK"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"7 EUR", "45322"})
    void aVersionWithoutACurrencyComesBackAfterBothDisksAreLost(String cell) throws IOException {
        Path first = export(0, cell);
        DataVersion version;
        try (SiteStore store = open(first, "", true)) {
            store.append(export(100, cell));
            version = store.current().version();
        }
        loseBothDisks();
        try (SiteStore store = open(first, "EUR", false)) {
            assertThat(store.behind()).isPresent();
            store.append(export(100, cell));
            assertThat(store.behind()).isEmpty();
            assertThat(store.current().version()).isEqualTo(version);
            assertThat(unitsOf(store)).containsEntry("", "EUR");
        }
    }

    @Test
    void oneInAnotherCurrencyDoesNot() throws IOException {
        Path first = export(0, "7");
        open(first, "DKK", false).close();
        loseBothDisks();
        try (SiteStore store = open(first, "EUR", false)) {
            assertThat(store.behind()).isPresent();
        }
    }

    @Test
    @KnownIssue(value = "AD12: a $ that was stored before the site stated CAD counts as USD", symptom = "USD")
    void aStoredDollarSignIsNoUsDollarAtACanadianSite() throws IOException {
        Path first = export(0, "$7");
        open(first, "", true).close();

        try (SiteStore store = open(first, "CAD", false)) {
            assertThat(unitsOf(store).get("a")).isNotEqualTo("USD");
        }
    }

    private void loseBothDisks() throws IOException {
        PathUtils.cleanDirectory(new Disks(root).state());
        PathUtils.cleanDirectory(new Disks(root).marks());
    }

    @Test
    void aSchemaOfOnlyNotAmountsKeepsTheKindsAndTheOrder() throws IOException {
        Path first = export(0, "a,b", "45322,7");
        open(first, "", true).close();
        Path next = export(0, "b,a", "7,45322");
        Files.writeString(next.resolve("loans.schema.json"), "{\"not_amounts\": [\"b\"]}");
        try (SiteStore store = open(first, "EUR", false)) {
            store.publish(next);
            assertThat(unitsOf(store)).isEqualTo(Map.of("b", "", "", "EUR"));
            assertThat(Disks.firstCell(store.current(), "loans")).isEqualTo(45_322);
        }
    }

    @Test
    void aColumnThatWasEmptyNeedsAKindOnceItMayHaveDates() throws IOException {
        try (SiteStore store = open(export(0, "a,closed", "7,"), "EUR", false)) {
            Path next = export(100, "a,closed", "45322,45322");
            assertThatThrownBy(() -> store.append(next)).hasMessageContaining("column 'closed' needs a stated kind");
            assertThat(store.append(export(100, "a,closed", "45322,")).summary())
                    .contains("100 added");
        }
    }

    @Test
    void soDoesAColumnOfDatesWhoseSchemaNoLongerSaysSo() throws IOException {
        Path first = export(0, "20240131");
        Path schema = first.resolve("loans.schema.json");
        Files.writeString(schema, "{\"columns\": [{\"name\": \"a\", \"kind\": \"date\"}]}");
        try (SiteStore store = open(first, "EUR", false)) {
            Files.writeString(schema, "{}");
            assertThatThrownBy(() -> store.publish(first)).hasMessageContaining("column 'a' needs a stated kind");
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
        return export(firstKey, "a", cell);
    }

    private Path export(int firstKey, String columns, String cells) throws IOException {
        Path folder = Files.createTempDirectory(root, "export");
        Files.writeString(
                folder.resolve("loans.csv"),
                IntStream.range(firstKey, firstKey + 100)
                        .mapToObj(key -> key + "," + cells + "\n")
                        .collect(Collectors.joining("", "key," + columns + "\n", "")));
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
                        List.of(Files.createDirectories(root.resolve("log"))),
                        usual.needsApprovals(),
                        currency,
                        trial),
                first);
    }
}
