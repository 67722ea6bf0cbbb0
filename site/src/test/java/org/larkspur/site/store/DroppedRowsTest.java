package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.ingest.SchemaFile;

class DroppedRowsTest {
    @TempDir
    Path root;

    /** The month's new rows alone, other keys, a longer file that lacks the oldest rows or just one, and files without keys. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            key | 1000 | 1060 | 1,000 rows before, 60 now: 1,000 dropped, 60 added
            key | 1000 | 2000 | 1,000 rows before, 1,000 now: 1,000 dropped, 1,000 added
            key | 101  | 1500 | 1,000 rows before, 1,399 now: 101 dropped, 500 added
            key | 1    | 1100 | 1,000 rows before, 1,099 now: 1 dropped, 100 added
            n   | 0    | 899  | 1,000 rows before, 899 now: 101 dropped, 0 added
            n   | 1    | 1100 | 1,000 rows before, 1,099 now: 1 dropped, 100 added
            n   | 1000 | 2000 | 1,000 rows before, 1,000 now: 1,000 dropped, 1,000 added
            """)
    void droppingRowsNeedsTheFlag(String first, int from, int to, String counts) throws IOException {
        try (SiteStore store = open(loans(first + ",a", 0, 1000, "1"))) {
            Snapshot before = store.current();
            Path next = loans(first + ",a", from, to, "1");
            List<Path> files = new Disks(root).files(root);

            assertThatThrownBy(() -> store.publish(next))
                    .hasMessageContainingAll("'loans'", counts, "--allow-dropped-rows");
            assertThat(store.current()).isSameAs(before);
            assertThat(new Disks(root).files(root)).isEqualTo(files);

            assertThat(store.publishAndReport(next, DroppedRows.ALLOW).summary())
                    .isEqualTo(String.format(
                            Locale.ROOT, "Replaced: loans (%s, 0 changed), %,d rows read", counts, to - from));
        }
    }

    @Test
    void aColumnThatIsGoneOrBlankNeedsTheFlag() throws IOException {
        try (SiteStore store = open(loans("key,a,b,c", 0, 1000, "1,1,1"))) {
            assertThatThrownBy(() -> store.publish(loans("key,a,b", 0, 1000, "2,1")))
                    .hasMessageContainingAll("column 'c' is gone", DroppedRows.FLAG);
            assertThatThrownBy(() -> store.publish(loans("key,a,b,c", 0, 1000, "2,,1")))
                    .hasMessageContainingAll("column 'b' is missing", DroppedRows.FLAG);
            assertThat(store.publishAndReport(loans("key,a,b", 100, 1000, "2,"), DroppedRows.ALLOW)
                            .summary())
                    .isEqualTo("""
                            Replaced: loans (1,000 rows before, 900 now: 100 dropped, 0 added, 900 changed), 900 rows read
                              Warning: column 'b' is missing or infinite in 900 rows, and was in 0
                              Warning: column 'c' is gone""");
        }
    }

    @Test
    void aNewColumnNewKeysAndNewRowsWithGapsDropNothing() throws IOException {
        try (SiteStore store = open(loans("n,a", 100, 1000, "1"))) {
            assertThat(store.publishAndReport(loans("n,a,b", 0, 1000, "1,2"), DroppedRows.REFUSE)
                            .summary())
                    .contains("0 dropped, 100 added, 0 changed");
            Path file = loans("n,a,b", 0, 1000, "1,2").resolve("loans.csv");
            Files.writeString(file, "key," + Files.readString(file).replaceAll("\n(\\d+)", "\n$1,$1"));
            assertThat(store.publishAndReport(file.getParent(), DroppedRows.REFUSE)
                            .summary())
                    .contains("0 dropped, 0 added");
            assertThat(store.append(loans("key,n,a,b", 1000, 2000, "1,1,")).summary())
                    .contains("1,000 added", "Warning: column 'b'");
        }
    }

    @Test
    void aRareValueGoesWithTheLastRowThatHasIt() throws IOException {
        Path folder = loans("key,employer", 1, 100, "Corner  Bakery");
        Files.writeString(folder.resolve("loans.csv"), "0,Quillfeather\n", StandardOpenOption.APPEND);
        Column employer = new Column("employer", Column.Kind.TEXT, List.of("Rail", "(other)"));
        new SchemaFile(List.of(employer), null, Map.of("EMPLOYER", Set.of("Quillfeather", "Corner Bakery")), null)
                .saveIn(folder, "loans");
        try (SiteStore store = open(folder)) {
            store.publishAndReport(loans("key,employer", 1, 200, "Corner  Bakery"), DroppedRows.ALLOW);
            Files.delete(folder.resolve("loans.rare.json"));
            store.append(loans("key,employer", 200, 300, "Corner Bakery"));
            VersionArchive archive = new Disks(root).archive();
            assertThat(archive.schema(archive.history().getFirst().schema()))
                    .content()
                    .contains("Corner Bakery")
                    .doesNotContain("Quillfeather");
        }
    }

    @Test
    void neitherAnEmptyFileNorARestartOnAShorterOneDropsRows() throws IOException {
        try (SiteStore store = open(loans("key,a", 0, 1000, "1"))) {
            assertThatThrownBy(() -> store.publishAndReport(loans("key,a", 0, 0, ""), DroppedRows.ALLOW))
                    .hasMessageContaining("it has no rows");
        }
        try (SiteStore store = open(loans("key,a", 0, 60, "1"))) {
            assertThat(store.current().tables().get(Disks.LOANS).rows()).isEqualTo(1000);
        }
    }

    @Test
    void aSiteThatStartsAnewOnAnOldExportSaysSoUntilItsStateIsDeleted() throws IOException {
        Disks disks = new Disks(root);
        open(loans("key,a", 0, 1000, "1")).close();
        loseEveryRecord();
        Path old = loans("key,a", 0, 800, "1");
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> open(old)).hasMessageContaining("'loans' 800 rows, but the site last had 1,000");
        }
        OrphanedFiles.delete(disks.state(), Set.of());
        open(old).close();
    }

    @Test
    void aVersionThatIsKeptForRepeatsDoesNotVouchForTheFirstExport() throws IOException {
        try (SiteStore store = open(loans("key,a", 0, 800, "1"))) {
            store.keepOldVersions(2);
            store.append(loans("key,a", 800, 1000, "1"));
            store.upkeep(0);
        }
        loseEveryRecord();

        assertThatThrownBy(() -> open(loans("key,a", 0, 800, "1")))
                .hasMessageContaining("'loans' 800 rows, but the site last had 1,000");
        Path sample = Files.copy(root.resolve("export/loans.csv"), root.resolve("export/sample.csv"));
        try (SiteStore store = open(loans("key,a", 0, 1000, "1"))) {
            assertThat(store.current().tables()).as("with %s", sample).hasSize(2);
        }
    }

    @Test
    void aTableThatAKilledStartLeftDoesNotVouchForItsOwnExport() throws IOException {
        Disks disks = new Disks(root);
        open(loans("key,a", 0, 1000, "1")).close();
        loseEveryRecord();
        Path old = loans("key,a", 0, 800, "1");
        Secret secret = disks.settings(Duration.ZERO).keyDigestSecret();
        try (TableDirectory directory = new TableDirectory(disks.state(), secret)) {
            new TableImporter(directory, disks.archive(), disks.settings(Duration.ZERO)).first(old, Set.of());
        }
        assertThatThrownBy(() -> open(old)).hasMessageContaining("'loans' 800 rows, but the site last had 1,000");
    }

    private void loseEveryRecord() throws IOException {
        Disks disks = new Disks(root);
        OrphanedFiles.delete(disks.marks(), Set.of());
        Files.delete(TableDirectory.recordIn(disks.state()));
    }

    private SiteStore open(Path folder) throws IOException {
        return SiteStore.open(new Disks(root).settings(Duration.ZERO), folder);
    }

    private Path loans(String header, int from, int to, String cells) throws IOException {
        Path folder = Files.createDirectories(root.resolve("export"));
        Files.writeString(
                folder.resolve("loans.csv"),
                IntStream.range(from, to)
                        .mapToObj(key -> key + "," + cells + "\n")
                        .collect(Collectors.joining("", header + "\n", "")));
        return folder;
    }
}
