package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.RowSource;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.testing.KnownIssue;
import org.larkspur.testing.Syncs;

/** Versions in which every row differs, though only a few borrowers' values do. */
class VersionRuleTest {
    private static final int ROWS = 3000;
    private static final DatasetName CLEAN = new DatasetName("clean");
    private static final LongUnaryOperator SAME_KEYS = LongUnaryOperator.identity();

    private static long newKey(long row) {
        return 7919 * row % ROWS + 10_000;
    }

    @TempDir
    Path root;

    @Test
    void anotherColumnHidesNoCorrection() throws Exception {
        try (SiteStore store = new Disks(root).open(table("a b", SAME_KEYS, 0))) {
            for (String columns : List.of("a b c", "c a", "a", "b a")) {
                assertRefused(store, table(columns, SAME_KEYS, 1), "1 rows of the columns that both have");
                assertRefused(store, table(columns, SAME_KEYS, 49), "49 rows");
            }
            publish(store, table("a b c", SAME_KEYS, 0));
            publish(store, table("c a", SAME_KEYS, 50));
        }
    }

    @Test
    void otherCodesForTheLevelsHideNoCorrection() throws Exception {
        try (SiteStore store = SiteStore.open(new Disks(root).settings(Duration.ZERO), homes("own rent", 0))) {
            for (String levels : List.of("boat own rent", "rent own")) {
                Path folder = homes(levels, 1);
                assertThatThrownBy(() -> store.publish(folder)).hasMessageContainingAll("TOO_FEW_ROWS", "1 rows");
            }
            store.publish(homes("boat own rent", 0));
            store.publish(homes("rent own", 50));
        }
    }

    /** Half of the borrowers rent, and of the others a few have moved. */
    private Path homes(String levels, int moved) throws IOException {
        Path folder = Files.createTempDirectory(root, "homes");
        Files.writeString(
                folder.resolve("loans.csv"),
                IntStream.range(0, ROWS)
                        .mapToObj(row -> row + "," + (row < ROWS / 2 + moved ? "rent" : "own") + "," + row + "\n")
                        .collect(Collectors.joining("", "key,home,income\n", "")));
        List<Column> columns =
                List.of(new Column("home", Column.Kind.TEXT, List.of(levels.split(" "))), Column.number("income"));
        new SchemaFile(columns, null, null, null).saveIn(folder, "loans");
        return folder;
    }

    @Test
    void newKeysHideNoCorrection() throws Exception {
        try (SiteStore store = new Disks(root).open(table("a b", SAME_KEYS, 0))) {
            assertRefused(store, table("a b", VersionRuleTest::newKey, 1), "1 rows, keys aside");
            assertRefused(
                    store,
                    table("a b c", VersionRuleTest::newKey, 49),
                    "49 rows of the columns that both have, keys aside");
            publish(store, table("a b", VersionRuleTest::newKey, 0));
            publish(store, table("a b", SAME_KEYS, 60));
        }
    }

    @Test
    void freshLabelsWithNearlyTheSameTotalAreNoCorrection() throws Exception {
        try (SiteStore store = new Disks(root).open(Disks.rows(LongStream.range(0, ROWS), key -> key % 2))) {
            DataVersion before = store.current().version();
            publish(store, Disks.rows(LongStream.range(0, ROWS), key -> key < 9 ? 1 : 1 - key % 2));
            assertThat(store.current().version()).isNotEqualTo(before);
        }
    }

    @Test
    void underApprovalsANewNameHidesNoCorrection() throws Exception {
        try (SiteStore store = SiteStore.open(underApprovals(), Map.of(Disks.LOANS, table("a b", SAME_KEYS, 0)))) {
            for (RowSource copy : List.of(
                    table("a b", SAME_KEYS, 1),
                    table("c a", VersionRuleTest::newKey, 49),
                    Disks.rows(LongStream.range(1, ROWS), row -> Math.sin((double) (row * 'a' + 1))))) {
                assertThatThrownBy(() -> store.publish(Map.of(CLEAN, copy)))
                        .hasMessageContainingAll("TOO_FEW_ROWS", "column 'a' of dataset 'clean'", "'loans'");
            }
            store.publish(
                    Map.of(CLEAN, table("a b", SAME_KEYS, 50), new DatasetName("same"), table("a", SAME_KEYS, 0)));
            assertThat(store.current().tables()).hasSize(3);
        }
    }

    @Test
    void aSmallChangeToAColumnThatTwoDatasetsOfOneBookShareWaits() throws Exception {
        RowSource book = Disks.rows(LongStream.range(0, ROWS), Math::sin);
        RowSource longer = Disks.rows(LongStream.range(0, ROWS + 20), Math::sin);
        try (SiteStore store = SiteStore.open(underApprovals(), Map.of(Disks.LOANS, book, CLEAN, book))) {
            assertThatThrownBy(() -> store.publish(Map.of(CLEAN, longer))).hasMessageContaining("TOO_FEW_ROWS");

            store.publish(Map.of(Disks.LOANS, longer, CLEAN, longer));

            assertThat(store.current().tables().values()).allMatch(table -> table.rows() == ROWS);
        }
    }

    @Test
    void aPublicationSyncsTheFolderOfItsTables() throws Exception {
        Disks disks = new Disks(root);
        try (SiteStore store = disks.open(table("a", SAME_KEYS, 0))) {
            assertThat(Syncs.during(() -> publish(store, table("a", SAME_KEYS, 60))))
                    .contains(disks.state().resolve("tables"));
        }
    }

    @Test
    void norDoesItInTheFirstVersion() {
        assertThatThrownBy(() -> SiteStore.open(
                                underApprovals(),
                                Map.of(Disks.LOANS, table("a", SAME_KEYS, 0), CLEAN, table("a", SAME_KEYS, 1)))
                        .close())
                .hasMessageContaining("TOO_FEW_ROWS");
    }

    @Test
    void twoLabelsWithNearlyTheSameTotalAreNoCopies() throws Exception {
        try (SiteStore store = SiteStore.open(
                underApprovals(), Map.of(Disks.LOANS, Disks.rows(LongStream.range(0, ROWS), key -> key % 2)))) {
            store.publish(Map.of(CLEAN, Disks.rows(LongStream.range(0, ROWS), key -> key < 2 ? 1 : 1 - key % 2)));
            assertThat(store.current().tables()).hasSize(2);
        }
    }

    @Test
    @KnownIssue(
            value = "K32: a near copy of a dataset passes if its columns are renamed too",
            symptom = "to raise a throwable")
    void newNamesForTheColumnsHideNoCopy() throws Exception {
        RowSource renamed = Disks.rows(LongStream.range(1, ROWS), row -> Math.sin((double) (row * 'c' + 1)));
        try (SiteStore store = SiteStore.open(underApprovals(), Map.of(Disks.LOANS, table("c", SAME_KEYS, 0)))) {
            assertThatThrownBy(() -> store.publish(Map.of(CLEAN, renamed))).hasMessageContaining("TOO_FEW_ROWS");
        }
    }

    /** The rows in which {@code b} is positive stand for a declared segment. The copy lacks the first of them. */
    @Test
    @KnownIssue(value = "K32: a near copy of only one segment of a dataset passes", symptom = "to raise a throwable")
    void norDoesACopyOfOneSegment() throws Exception {
        RowSource segment = Disks.rows(
                LongStream.range(1, ROWS).filter(row -> Math.sin((double) (row * 'b' + 1)) > 0),
                row -> Math.sin((double) (row * 'a' + 1)));
        try (SiteStore store = SiteStore.open(underApprovals(), Map.of(Disks.LOANS, table("a b", SAME_KEYS, 0)))) {
            assertThatThrownBy(() -> store.publish(Map.of(CLEAN, segment))).hasMessageContaining("TOO_FEW_ROWS");
        }
    }

    private StoreSettings underApprovals() throws IOException {
        Disks disks = new Disks(root);
        StoreSettings open = disks.settings(Duration.ZERO);
        return new StoreSettings(
                open.site(),
                disks.state(),
                disks.marks(),
                open.siteSecret(),
                open.siteSecret(),
                open.threshold(),
                Duration.ZERO,
                List.of(),
                () -> true,
                "",
                true);
    }

    private static void publish(SiteStore store, RowSource loans) throws IOException {
        store.publish(Map.of(Disks.LOANS, loans));
    }

    private static void assertRefused(SiteStore store, RowSource loans, String count) {
        assertThatThrownBy(() -> publish(store, loans)).hasMessageContainingAll("TOO_FEW_ROWS", count);
    }

    /** The first rows have another value in column a. */
    private static RowSource table(String names, LongUnaryOperator keys, int corrected) {
        return new RowSource() {
            @Override
            public List<String> columns() {
                return List.of(names.split(" "));
            }

            @Override
            public void sendTo(Sink sink) throws IOException {
                for (int row = 0; row < ROWS; row++) {
                    double[] cells = new double[columns().size()];
                    for (int col = 0; col < cells.length; col++) {
                        char name = columns().get(col).charAt(0);
                        cells[col] = Math.sin(row * name + 1) + (name == 'a' && row < corrected ? 1 : 0);
                    }
                    sink.accept(keys.applyAsLong(row), cells, 0);
                }
            }
        };
    }
}
