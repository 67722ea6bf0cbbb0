package org.larkspur.site.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.NumberedVersion;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.store.DroppedRows;
import org.larkspur.site.store.Publication;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StoreSettings;
import org.larkspur.site.store.Table;

/** On stores that the releases themselves wrote: see {@code WriteOldStore.java} among the resources. */
class StoreMigrationTest {
    private static final DatasetName LOANS = new DatasetName("loans");

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aSoundStoreNeedsNoSourceFileAndThenOutlastsItsStateDisk(int format) throws IOException {
        unpack(format);
        delete("source/.*|marks/.*\\.(csv|parquet)");
        assertServesBothVersions();

        delete("state/.*");
        assertServesBothVersions();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aLostStoreIsImportedAsItsReleaseReadIt(int format) throws IOException {
        unpack(format);
        delete("state/.*");
        if (format == 3) {
            delete("source/.*");
        } else {
            moveFirstLoansToTheirOwner();
        }
        assertServesBothVersions();
        assertThat(files("marks/.*\\.(csv|parquet)")).isEmpty();
    }

    @Test
    void damagedTablesAndKeysAreNotBelieved() throws IOException {
        unpack(3);
        for (Path file : files("state/.*\\.table|marks/.*/[0-7].*\\.rows")) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[7] ^= 1;
            Files.write(file, bytes);
        }
        assertServesBothVersions();
    }

    @Test
    void aStoreThatNothingGivesIsLeftAsItWasUntilTheFileIsBack() throws IOException {
        unpack(2);
        delete("state/.*");
        Path homes = root.resolve("source/homes.csv");
        String published = Files.readString(homes);
        String list = Files.readString(root.resolve("marks/publications.json"));
        Files.writeString(homes, published.replace("rent", "own"));

        assertThatThrownBy(this::open).hasMessageContainingAll("cannot be rebuilt", "'homes'", "source_dir");
        assertThat(root.resolve("marks/publications.json")).hasContent(list);

        Files.writeString(homes, published);
        open().close();
    }

    @ParameterizedTest
    @ValueSource(strings = {".publications.json.draft", ".history.json.draft"})
    void aMigrationThatWasStoppedGoesOn(String draft) throws IOException {
        unpack(3);
        stopAt(draft);

        assertServesBothVersions();
    }

    /** A folder in the place of a draft stops the migration at that write, as a kill would. */
    private void stopAt(String draft) throws IOException {
        Path obstacle =
                Files.createDirectories(root.resolve("marks").resolve(draft).resolve("obstacle"));
        assertThatThrownBy(this::open).isInstanceOf(IOException.class);
        Files.delete(obstacle);
        Files.delete(obstacle.getParent());
        Files.writeString(obstacle.getParent(), "half written");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"homes\"", "-homes.csv", "\"hex\" : \".."})
    void aDamagedListIsMendedAndTheSchemasAndTheHistoryHoldForTheNextVersion(String text) throws IOException {
        unpack(3);
        delete("state/.*");
        Path list = root.resolve("marks/publications.json");
        Files.writeString(
                list,
                Files.readString(list).replaceFirst("(?s)(.*" + text.substring(0, text.length() - 2) + ").", "$1x"));
        Path next = Files.createDirectory(root.resolve("next"));
        String homes = Files.readString(root.resolve("source/homes.csv"));
        delete("source/.*");
        try (SiteStore store = open()) {
            assertThat(store.current().version()).isEqualTo(versions().getLast());

            Files.writeString(next.resolve("homes.csv"), homes.replaceFirst("rent", "own"));
            assertThatThrownBy(() -> store.publish(next)).hasMessageContaining("TOO_FEW_ROWS");
            Files.writeString(next.resolve("homes.csv"), homes + "own,secret,2020-01-31,true,1\n".repeat(60));
            store.publish(next);
            assertThat(store.current()
                            .tables()
                            .get(new DatasetName("homes"))
                            .holding()
                            .schema()
                            .names())
                    .containsExactly("home", "issued", "paid", "amount");
        }
        assertThat(SiteStore.tablesPublished(root.resolve("marks"))).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"state", "marks"})
    void eitherCopyOfATableOfPlainRowsWillDo(String damaged) throws IOException {
        unpack(4);
        for (Path file : files(damaged + "/.*\\.table")) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[7] ^= 1;
            Files.write(file, bytes);
        }
        delete("source/.*");

        assertServesBothVersions();
    }

    @ParameterizedTest
    @ValueSource(strings = {".publications.json.draft", ".history.json.draft"})
    void aCompressionThatWasStoppedGoesOn(String draft) throws IOException {
        unpack(4);
        delete("source/.*");
        stopAt(draft);

        assertServesBothVersions();
        assertThat(StoreMigration.formatOf(root.resolve("marks/history.json"))).isEqualTo(8);
    }

    /** The store that this leaves has some tables of each format, as a kill between two of them would. */
    @Test
    void aTableOfPlainRowsThatComesBackFromABackupIsStillMigrated() throws IOException {
        unpack(4);
        delete("source/.*|state/.*");
        Path lost = files("marks/.*\\.table").stream()
                .filter(file -> RowMajorTable.at(file).orElseThrow().rows() == 200)
                .findAny()
                .orElseThrow();
        Path backup = Files.move(lost, root.resolve("backup"));
        assertThatThrownBy(this::open).hasMessageContaining("cannot be rebuilt");

        Files.move(backup, lost);
        assertServesBothVersions();
    }

    /** The first table is migrated by then, and the one that has the obstacle is written but not noted. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aMigrationThatWasStoppedBetweenTwoTablesGoesOn(int format) throws IOException {
        unpack(format);
        String oldest = JsonFile.read(root.resolve("marks/publications.json"), ObjectNode.class)
                .at("/publications/0/parts")
                .valueStream()
                .filter(part -> part.at("/dataset/name").asText().equals("loans"))
                .findAny()
                .orElseThrow()
                .at("/table/hex")
                .asText();
        stopAt("archive/." + oldest + ".migrated.draft");

        assertServesBothVersions();
    }

    /** A folder of rows like those of the last version. */
    private Path loans(String folder, long firstKey, int rows) throws IOException {
        Path file = Files.createDirectory(root.resolve(folder)).resolve("loans.csv");
        StringBuilder text = new StringBuilder("key,b,a\n");
        for (int row = 0; row < rows; row++) {
            text.append(firstKey + row).append(',').append(row % 3).append(",2.5\n");
        }
        return Files.writeString(file, text).getParent();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void theSameRowsKeepAMigratedVersionsNameEvenAfterAnAppend(int format) throws IOException {
        unpack(format);
        Path same = loans("same", 9_000_000_000_000_000_200L, 200);
        Files.copy(root.resolve("source/homes.csv"), same.resolve("homes.csv"));
        try (SiteStore store = open()) {
            assertThat(store.publish(same)).isEqualTo(versions().getLast());
            assertThat(store.append(loans("more", 0, 60)).version()).isNotIn(versions());
            assertThat(store.publishAndReport(same, DroppedRows.ALLOW).version())
                    .isEqualTo(versions().getLast());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ruleSevenStillComparesWithATableThatHadOnlyItsFingerprintsLeft(boolean sound) throws IOException {
        unpack(4);
        for (Path table : files(".*\\.table")) {
            if (RowMajorTable.at(table).orElseThrow().rows() == 1100) {
                Files.delete(table);
            }
        }
        for (Path seal : sound ? List.<Path>of() : files(".*\\.sum")) {
            Files.writeString(seal, "1 17600\n");
        }
        Path next = Files.createDirectory(root.resolve("next"));
        Files.write(
                next.resolve("loans.csv"),
                Files.readAllLines(root.resolve("source/loans.csv")).subList(0, 1100));
        delete("source/.*");
        try (SiteStore store = open()) {
            assertThatThrownBy(() -> store.publish(next))
                    .hasMessageContaining(sound ? "version in 1 rows" : "is lost or damaged");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void withoutItsMarksAnOldStoreStillTellsOfRowsThatAnExportLacks(int format) throws IOException {
        unpack(format);
        delete("marks/.*");
        List<Path> tables = files("state/tables/.*");
        Path loans = root.resolve("source/loans.csv");
        List<String> lines = Files.readAllLines(loans);
        delete("source/.*");
        Files.write(loans, lines.subList(0, 101));
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(this::open).hasMessageContaining("'loans' 100 rows, but the site last had");
            assertThat(files("state/tables/.*")).hasSameElementsAs(tables);
        }

        Files.write(loans, lines);
        try (SiteStore store = open()) {
            assertThat(files("state/tables/.*")).containsAll(tables);
            store.ledger().recorded(store.toAnnounce().publication().number(), 0);
            store.upkeep(0);
        }
        assertThat(files("state/tables/.*")).doesNotContainAnyElementsOf(tables);
    }

    /** A kill while a table is written leaves its draft, and may have moved a segment's fingerprints but not its cells. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aMigrationThatWasStoppedWithinATableGoesOn(int format) throws IOException {
        unpack(format);
        List<Path> old = files("marks/.*");
        stopAt(".publications.json.draft");
        for (Path written : files("marks/archive/.*\\.(table|segments|migrated)")) {
            if (!old.contains(written)) {
                Files.delete(written);
            }
        }
        Path draft = Files.createDirectory(root.resolve("marks/archive/draft"));
        for (String name : List.of("open.rows", "open.table", "list", "runs")) {
            Files.writeString(draft.resolve(name), "half written");
        }

        assertServesBothVersions();
    }

    @Test
    void aMarkDiskFromBeforeTheUpgradeLosesNothingThatWasPublishedSince() throws IOException {
        unpack(5);
        Map<Path, byte[]> old = new HashMap<>();
        for (Path file : files("marks/.*")) {
            old.put(file, Files.readAllBytes(file));
        }
        DataVersion appended;
        try (SiteStore store = open()) {
            appended = store.append(loans("more", 0, 60)).version();
        }
        delete("marks/.*");
        for (Map.Entry<Path, byte[]> file : old.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
        try (SiteStore store = open()) {
            assertThat(store.current().version()).isEqualTo(appended);
        }
        assertThat(SiteStore.tablesPublished(root.resolve("marks"))).isEqualTo(6);
    }

    @Test
    void aMigratedStoreIsNotBehindALedgerThatHasNoNumbers() throws IOException {
        unpack(5);
        try (SiteStore store = open()) {
            store.compareWith(new NumberedVersion(0, versions().getFirst(), Map.of()));
            assertThat(store.behind()).isEmpty();
        }
    }

    /** A version that the old release no longer kept looks just like one that was lost with a disk. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aVersionThatItNoLongerKeptStopsItUntilItsOwnerSaysThatItWasReplaced(int format) throws IOException {
        unpack(format);
        keepOnlyTheLastVersion();
        NumberedVersion replaced = new NumberedVersion(0, versions().getFirst(), Map.of("loans", 1100L));
        try (SiteStore store = open()) {
            store.compareWith(replaced);
            Path consent = root.resolve("marks/accept-loss-of-" + replaced.version());
            assertThat(store.behind().orElseThrow())
                    .contains("if you replaced that version before the upgrade", consent.toString());

            Files.createFile(consent);
            store.upkeep(0);
            store.compareWith(replaced);
            assertThat(store.behind()).isEmpty();
            assertThat(store.current().version()).isEqualTo(versions().getLast());
        }
    }

    private void keepOnlyTheLastVersion() throws IOException {
        Path list = root.resolve("marks/publications.json");
        NumberPublications.Index index = JsonFile.read(list, NumberPublications.Index.class);
        Publication last = index.publications().getLast();
        JsonFile.write(list, new NumberPublications.Index(index.format(), List.of(last)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMarkDiskThatIsOldOrLostAtTheFirstStartCostsNoTable(boolean lost) throws IOException {
        unpack(5);
        if (lost) {
            delete("marks/.*");
            Files.writeString(root.resolve("source/loans.csv"), "other\n" + "1\n".repeat(100));
            delete("source/(?!loans\\.csv).*");
        } else {
            Path list = root.resolve("marks/publications.json");
            List<Publication> first = JsonFile.read(list, NumberPublications.Index.class)
                    .publications()
                    .subList(0, 1);
            JsonFile.write(list, new NumberPublications.Index(5, first));
            JsonFile.write(
                    root.resolve("marks/history.json"),
                    new NumberPublications.History(5, first.getFirst().parts()));
        }
        List<Path> tables = files("state/.*\\.(table|segments)");
        NumberedVersion confirmed = new NumberedVersion(0, versions().getLast(), Map.of());

        open().close();
        try (SiteStore store = open()) {
            store.upkeep(0);
            store.compareWith(confirmed);
            assertThat(store.behind()).isPresent();
            assertThat(tables).allMatch(Files::exists);

            Files.createFile(root.resolve("marks/accept-loss-of-" + confirmed.version()));
            store.upkeep(0);
            store.compareWith(confirmed);
            assertThat(store.behind()).isEmpty();
            store.ledger().recorded(store.toAnnounce().publication().number(), 0);
            store.upkeep(0);
            assertThat(tables).anyMatch(Files::notExists);
        }
    }

    @Test
    void aStoreOfALaterReleaseIsNotTouched() throws IOException {
        unpack(3);
        Files.writeString(root.resolve("marks/publications.json"), "{\"format\": 99}");
        assertThatThrownBy(this::open).hasMessageContaining("has format 99");
    }

    /** A version's name is a hash of every cell, key and level, which the store checks as it writes each table. */
    private void assertServesBothVersions() throws IOException {
        try (SiteStore store = open()) {
            assertThat(store.current().version()).isEqualTo(versions().getLast());
            Table now = store.current().tables().get(LOANS);
            assertThat(now.rows()).isEqualTo(200);
            assertThat((long) now.holding().meanKey() + now.holding().meanKeyRest())
                    .as("formats 1 and 2 did not store the rest")
                    .isEqualTo(9_000_000_000_000_000_256L);

            Table before = store.pin(versions().getFirst())
                    .orElseThrow()
                    .snapshot()
                    .tables()
                    .get(LOANS);
            assertThat(before.rows()).isEqualTo(1100);
            assertThat(before.block(1).get(ValueLayout.JAVA_DOUBLE, 0)).isEqualTo((1099 - 1024) % 7 / 4.0);
        }
    }

    /** Formats 1 and 2 name the first version's files by their absolute paths. */
    private void moveFirstLoansToTheirOwner() throws IOException {
        Path list = root.resolve("marks/publications.json");
        Path owned = Files.move(root.resolve("source/loans.csv"), root.resolve("loans.csv"));
        Files.writeString(list, Files.readString(list).replaceAll("\"/[^\"]*/loans.csv\"", "\"" + owned + "\""));
    }

    private SiteStore open() throws IOException {
        StoreSettings settings = new StoreSettings(
                new SiteId("lender-01"),
                root.resolve("state"),
                root.resolve("marks"),
                new Secret(root.resolve("shared.key")),
                new Secret(root.resolve("own.key")),
                () -> 50,
                Duration.ofHours(1));
        return StoreMigration.open(settings, root.resolve("source"));
    }

    private List<DataVersion> versions() throws IOException {
        return Files.readAllLines(root.resolve("versions.txt")).stream()
                .map(DataVersion::new)
                .toList();
    }

    private void unpack(int format) throws IOException {
        unpack(format, root);
    }

    static void unpack(int format, Path root) throws IOException {
        try (ZipInputStream zip =
                new ZipInputStream(StoreMigrationTest.class.getResourceAsStream("format-" + format + ".zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (entry.isDirectory()) {
                    Files.createDirectories(root.resolve(entry.getName()));
                } else {
                    Files.copy(zip, root.resolve(entry.getName()));
                }
            }
        }
    }

    private List<Path> files(String pattern) throws IOException {
        try (Stream<Path> all = Files.walk(root)) {
            return all.filter(file -> Files.isRegularFile(file)
                            && root.relativize(file).toString().matches(pattern))
                    .toList();
        }
    }

    private void delete(String pattern) throws IOException {
        for (Path file : files(pattern)) {
            Files.delete(file);
        }
    }
}
