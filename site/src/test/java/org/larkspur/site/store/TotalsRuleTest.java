package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.ingest.ImportException;

/** A site that is no trial. One that began as a trial stands for a site that has published without totals. */
class TotalsRuleTest {
    private Disks disks;

    @BeforeEach
    void makeDisks(@TempDir Path root) throws IOException {
        disks = new Disks(root);
        Files.createDirectory(root.resolve("log"));
    }

    @Test
    void theFirstImportNamesEveryFileThatItLacks() throws IOException {
        disks.csv("first", "labels", 1);
        Path first = disks.csv("first", "loans", 1);
        assertThatThrownBy(() -> open(first, false))
                .isInstanceOf(ImportException.class)
                .hasMessageContaining(first.resolve("labels.rows") + " and in " + first.resolve("loans.rows"));

        Files.writeString(first.resolve("labels.rows"), "100\n");
        try (SiteStore store = open(stating(first, 100), false)) {
            assertThat(store.current().tables()).hasSize(2);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | loans.rows        | %d
            false | loans.format.json | {"rows": %d}
            true  | loans.rows        | %d
            true  | loans.manifest    | {"entries": [{"url": "s3://b/loans.csv"}], "meta": {"record_count": %d}}
            """)
    void soDoesEachLaterOneWhoseRowsMustThenBeSoMany(boolean append, String file, String text) throws IOException {
        Path first = book(0, 100);
        Files.writeString(first.resolve("loans.format.json"), "{\"rows\": 100}");
        try (SiteStore store = open(first, false)) {
            Path next = book(append ? 100 : 0, 200);
            int rows = append ? 100 : 200;
            assertThatThrownBy(() -> publish(store, next, append))
                    .hasMessageContaining(next.resolve("loans.rows").toString());
            Files.writeString(next.resolve(file), text.formatted(rows - 1));
            assertThatThrownBy(() -> publish(store, next, append)).hasMessageContaining("it has " + rows + " rows");
            Book.assertHolds(store.current(), LongStream.range(0, 100));

            Files.writeString(next.resolve(file), text.formatted(rows));
            assertThat(publish(store, next, append).summary()).doesNotContain("Not read");
            Book.assertHolds(store.current(), LongStream.range(0, 200));
        }
    }

    @ParameterizedTest
    @CsvSource({"''", "state", "state marks/archive", "state marks"})
    void whatWasServedIsRebuiltWithoutATotal(String lost) throws IOException {
        Path first = book(0, 100);
        DataVersion version;
        try (SiteStore store = open(first, true)) {
            version = store.current().version();
        }
        for (String folder : lost.isEmpty() ? List.<String>of() : List.of(lost.split(" "))) {
            PathUtils.cleanDirectory(disks.root().resolve(folder));
        }
        try (SiteStore store = open(first, false)) {
            assertThat(store.current().version()).isEqualTo(version);
            assertThat(store.behind()).isEmpty();
        }
    }

    /** The last borrower's name would stop an import without a total. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            loans.rows        | 100
            loans.format.json | {"rows": 100}
            notes.md          | No total
            """)
    void aLostTableIsRebuiltWhateverTotalIsLeftBesideItsRows(String file, String text) throws IOException {
        DataVersion version;
        try (SiteStore store = open(stating(named(0, 100), 100), false)) {
            version = store.append(stating(named(100, 200), 100)).version();
        }
        PathUtils.cleanDirectory(disks.state());
        for (Path copy : disks.files(disks.marks())) {
            if (copy.toString().endsWith(".table")) {
                Files.delete(copy);
            }
        }
        Path newer = named(0, 200);
        Files.writeString(newer.resolve(file), text);
        try (SiteStore store = open(newer, false)) {
            assertThat(store.current().version()).isEqualTo(version);
        }
    }

    private Path named(int from, int to) throws IOException {
        Path folder = Files.createTempDirectory(disks.root(), "export");
        Files.writeString(folder.resolve("loans.schema.json"), "{\"skip\": [\"name\"]}");
        Files.writeString(
                folder.resolve("loans.csv"),
                IntStream.range(from, to)
                        .mapToObj(key -> "%d,%s,%d\n".formatted(key, key == 199 ? "Max" : "LN-" + key, 7 * key))
                        .collect(Collectors.joining("", "key,name,amount\n", "")));
        return folder;
    }

    @Test
    void otherRowsThanItServedNeedOne() throws IOException {
        open(book(0, 100), true).close();
        PathUtils.cleanDirectory(disks.state());
        PathUtils.cleanDirectory(disks.marks());
        Path other = book(0, 101);
        assertThatThrownBy(() -> open(other, false))
                .hasMessageContaining(other.resolve("loans.rows").toString());
    }

    private static Published publish(SiteStore store, Path folder, boolean append) throws IOException {
        return append ? store.append(folder) : store.publishAndReport(folder, DroppedRows.REFUSE);
    }

    private Path book(int from, int to) throws IOException {
        return Book.folder(disks.root(), LongStream.range(from, to));
    }

    private static Path stating(Path folder, int rows) throws IOException {
        return Files.writeString(folder.resolve("loans.rows"), rows + "\n").getParent();
    }

    private SiteStore open(Path first, boolean trial) throws IOException {
        StoreSettings usual = disks.settings(Duration.ZERO);
        return SiteStore.open(
                new StoreSettings(
                        usual.site(),
                        usual.folder(),
                        usual.archiveFolder(),
                        usual.keyDigestSecret(),
                        usual.siteSecret(),
                        usual.threshold(),
                        usual.grace(),
                        List.of(disks.root().resolve("log")),
                        usual.needsApprovals(),
                        "EUR",
                        trial),
                first);
    }
}
