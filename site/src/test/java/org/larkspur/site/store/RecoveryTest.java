package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.site.store.Disks.firstCell;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DataVersion;

class RecoveryTest {
    private static final Duration LONG_GRACE = Duration.ofHours(1);

    private Disks disks;
    private Path source;
    private DataVersion first;

    @BeforeEach
    void publishTheFirstVersion(@TempDir Path root) throws Exception {
        disks = new Disks(root);
        disks.csv("source", "margins", 9);
        source = disks.csv("source", "loans", 1);
        try (SiteStore store = open(Duration.ZERO)) {
            first = store.current().version();
        }
    }

    @Test
    void aSoundDiskNeedsNoSourceFiles() throws Exception {
        OrphanedFiles.delete(source, Set.of());
        try (SiteStore store = open(Duration.ZERO)) {
            assertThat(store.current().version()).isEqualTo(first);
        }
    }

    @Test
    void randomFoldsOutlastTheDiskAndTheVersionAndAreNoOtherSites() throws Exception {
        double hash;
        try (SiteStore store = open(Duration.ZERO)) {
            hash = firstKeyHash(store);
        }
        publishSecond();
        OrphanedFiles.delete(disks.state(), Set.of());
        try (SiteStore store = open(Duration.ZERO);
                SiteStore other =
                        SiteStore.open(new Disks(disks.root().resolve("other")).settings(Duration.ZERO), source)) {
            assertThat(store.current().version()).isNotEqualTo(first);
            assertThat(firstKeyHash(store)).isEqualTo(hash);
            assertThat(firstKeyHash(other)).isNotEqualTo(hash);
        }
    }

    private static double firstKeyHash(SiteStore store) {
        return store.current().keyHashes().values().iterator().next().block(0).get(ValueLayout.JAVA_DOUBLE, 0);
    }

    @Test
    void onceAllPinsAreBackOnlyThePinnedVersionsStay() throws Exception {
        publishSecond();
        try (SiteStore store = open(LONG_GRACE)) {
            try (Pin _ = store.pin(first).orElseThrow()) {
                store.endGrace();
                store.upkeep(0);
                assertThat(store.versionsHeld()).isEqualTo(2);
            }
            store.upkeep(0);
            assertThat(store.pin(first)).isEmpty();
        }
    }

    @Test
    void anEmptyDiskComesBackWithTheNewestVersionAndThePinnedOne() throws Exception {
        DataVersion second = publishSecond();
        OrphanedFiles.delete(disks.state(), Set.of());
        try (SiteStore store = open(LONG_GRACE)) {
            store.upkeep(0);
            assertThat(store.current().version()).isEqualTo(second);
            assertThat(firstCell(store.current(), "loans")).isEqualTo(2);
            assertThat(firstCell(store.current(), "margins")).isEqualTo(9);
            assertThat(firstCell(store.pin(first).orElseThrow().snapshot(), "loans"))
                    .isEqualTo(1);
        }
        try (SiteStore store = open(Duration.ZERO)) {
            store.upkeep(0);
            assertThat(store.pin(first)).isEmpty();
        }
    }

    @Test
    void anOldDiskIsNotBelieved() throws Exception {
        Set<Path> oldDisk = Set.copyOf(disks.files(disks.state()));
        DataVersion second = publishSecond();
        OrphanedFiles.delete(disks.state().resolve("tables"), oldDisk);
        try (SiteStore store = open(LONG_GRACE)) {
            assertThat(store.current().version()).isEqualTo(second);
            assertThat(firstCell(store.current(), "loans")).isEqualTo(2);
        }
    }

    @Test
    void anOldVersionWhoseSourceHasChangedIsGoneRatherThanWrong() throws Exception {
        DataVersion second = publishSecond();
        disks.csv("source", "loans", 3);
        Files.copy(source.resolve("loans.csv"), retainedLoans(0), StandardCopyOption.REPLACE_EXISTING);
        OrphanedFiles.delete(disks.state(), Set.of());
        try (SiteStore store = open(LONG_GRACE)) {
            assertThat(store.current().version()).isEqualTo(second);
            assertThat(store.pin(first)).isEmpty();
        }
    }

    @Test
    void losingADiskIsNoWayRoundTheRuleOfFiftyChanges() throws Exception {
        Path file = source.resolve("loans.csv");
        Files.writeString(file, Files.readString(file).replace("\n7,1.0", "\n7,5.0"));
        OrphanedFiles.delete(disks.state(), Set.of());
        assertServesTheFirstVersion();
        try (SiteStore store = open(LONG_GRACE)) {
            assertThatThrownBy(() -> store.publish(source)).hasMessageContaining("in 1 rows");
        }
    }

    @Test
    void anExportThatNobodyPublishedIsNotServedAfterALostDisk() throws Exception {
        disks.csv("source", "loans", 3);
        OrphanedFiles.delete(disks.state(), Set.of());
        assertServesTheFirstVersion();
    }

    @Test
    void aRebuildThatGivesOtherRowsStopsByNameUntilThePublishedFileIsBack() throws Exception {
        disks.csv("source", "loans", 3);
        Files.copy(source.resolve("loans.csv"), retainedLoans(0), StandardCopyOption.REPLACE_EXISTING);
        OrphanedFiles.delete(disks.state(), Set.of());
        List<Path> marks = disks.files(disks.marks());
        assertThatThrownBy(() -> open(LONG_GRACE))
                .hasMessageContainingAll("version " + first + " cannot be rebuilt", "'loans'", "source_dir");
        assertThat(disks.files(disks.marks())).isEqualTo(marks);

        disks.csv("source", "loans", 1);
        assertServesTheFirstVersion();
        OrphanedFiles.delete(source, Set.of());
        OrphanedFiles.delete(disks.state(), Set.of());
        assertServesTheFirstVersion();
    }

    @Test
    void aFirstVersionThatAnEarlierReleaseLeftInSourceDirIsRebuiltOnlyFromTheSameRows() throws Exception {
        leaveLoansInSourceDir();
        OrphanedFiles.delete(disks.state(), Set.of());
        assertServesTheFirstVersion();

        disks.csv("source", "loans", 3);
        for (Path table : disks.files(disks.state())) {
            flip(table, 7);
        }
        assertThatThrownBy(() -> open(LONG_GRACE)).hasMessageContaining("cannot be rebuilt");
        TableId loans = new VersionArchive(disks.marks()).history().getFirst().table();
        assertThat(disks.state().resolve("tables/" + loans.hex() + ".table")).isNotEmptyFile();
    }

    @Test
    void contentThatIsPublishedAgainRestsOnTheFilesThatWereNamedLast() throws Exception {
        leaveLoansInSourceDir();
        try (SiteStore store = open(Duration.ZERO);
                Pin _ = store.pinCurrent()) {
            store.publish(disks.csv("source", "loans", 2));
            assertThat(store.publish(disks.csv("backup", "loans", 1))).isEqualTo(first);
            store.upkeep(0);
        }
        OrphanedFiles.delete(disks.state(), Set.of());
        assertServesTheFirstVersion();
    }

    @Test
    void aSoundTableIsNotEmptiedForAWrongSecret() throws Exception {
        Files.writeString(retainedLoans(0), "damaged");
        disks.csv("source", "loans", 3);
        StoreSettings settings = disks.settings(Duration.ZERO);
        Files.writeString(settings.keyDigestSecret().file(), "another consortium's secret");
        assertThatThrownBy(() -> SiteStore.open(settings, source)).isInstanceOf(IOException.class);
        assertServesTheFirstVersion();
    }

    @Test
    void aLostListOfVersionsIsNoReasonToGoBackToTheFirst() throws Exception {
        publishSecond();
        Files.delete(disks.marks().resolve("publications.json"));
        List<Path> files = disks.files(disks.root());
        assertThatThrownBy(() -> open(Duration.ZERO)).hasMessageContaining("publications.json is lost");
        assertThat(disks.files(disks.root())).isEqualTo(files);
    }

    /** That release took 7.0 for no level, as it misread endless dates, nanoseconds, bytes and wide decimals. */
    @Test
    void aTableThatAnEarlierReleaseMisreadIsRebuiltAsItWasPublished() throws Exception {
        Path folder = Files.createDirectory(disks.root().resolve("codes"));
        Files.writeString(folder.resolve("codes.schema.json"), """
                {"columns": [{"name": "zip", "kind": "text", "levels": ["7", "(other)"]}]}""");
        Files.writeString(folder.resolve("codes.rare.json"), "{\"zip\": [\"*\"]}");
        Files.writeString(folder.resolve("codes.csv"), "zip\n" + "unlisted\n".repeat(100));
        DataVersion published;
        try (SiteStore store = open(Duration.ZERO)) {
            published = store.publish(folder);
        }
        for (Path copy : disks.files(disks.marks())) {
            if (copy.toString().endsWith("codes.csv")) {
                Files.writeString(copy, Files.readString(copy).replace("unlisted", "7.0"));
            }
        }

        OrphanedFiles.delete(disks.state(), Set.of());
        try (SiteStore store = open(Duration.ZERO)) {
            assertThat(store.current().version()).isEqualTo(published);
        }
    }

    /** A dataset's name, and the name of the archive's copy of its file. */
    @ParameterizedTest
    @ValueSource(strings = {"\"loans\"", "-loans.csv"})
    void aFlippedBitInTheListOfVersionsIsMendedFromTheHistory(String text) throws Exception {
        DataVersion second = publishSecond();
        damage("publications.json", text);
        open(Duration.ZERO).close();

        OrphanedFiles.delete(disks.state(), Set.of());
        try (SiteStore store = open(Duration.ZERO)) {
            assertThat(store.current().version()).isEqualTo(second);
            assertThat(store.current().tables()).containsKey(Disks.LOANS);
        }
    }

    @Test
    void aDamagedListThatTheHistoryCannotMendStopsTheSite() throws Exception {
        damage("publications.json", "\"loans\"");
        Files.delete(disks.marks().resolve("history.json"));
        assertThatThrownBy(() -> open(Duration.ZERO)).hasMessageContaining("publications.json is damaged");
    }

    private void damage(String name, String text) throws IOException {
        Path file = disks.marks().resolve(name);
        StringBuilder content = new StringBuilder(Files.readString(file));
        content.setCharAt(content.lastIndexOf(text) + text.indexOf("loans") + 4, 'r');
        Files.writeString(file, content);
    }

    /** In the cells, in the footer, and in the footer's length. */
    @ParameterizedTest
    @ValueSource(ints = {7, 880, -6})
    void aFlippedBitIsHealedAtStart(int offset) throws Exception {
        for (Path table : disks.files(disks.state())) {
            flip(table, offset);
        }
        assertServesTheFirstVersion();
    }

    @Test
    void whatACrashLeavesIsClearedAway() throws Exception {
        List<Path> files = disks.files(disks.root());
        Files.write(disks.files(disks.state()).getFirst(), new byte[0]);
        Files.write(disks.state().resolve("drafts/loans.table"), new byte[100]);
        Files.write(disks.state().resolve("drafts/loans.runs"), new byte[100]);
        Files.write(disks.marks().resolve("archive/half-copied.csv"), new byte[100]);
        assertServesTheFirstVersion();
        assertThat(disks.files(disks.root())).isEqualTo(files);
    }

    @Test
    void aWriteWhileRunningShowsAtOnceAndSilentCorruptionAtTheNextScrub() throws Exception {
        Path table = disks.files(disks.state()).getFirst();
        FileTime longAgo = FileTime.fromMillis(1000);
        Files.setLastModifiedTime(table, longAgo);
        try (SiteStore store = open(Duration.ZERO)) {
            store.upkeep(1 << 20);
            assertThat(store.intact()).isTrue();
            flip(table, 7);
            assertThat(store.intact()).isFalse();

            Files.setLastModifiedTime(table, longAgo);
            store.upkeep(1 << 20);
            assertThat(store.intact()).isFalse();
        }
        assertServesTheFirstVersion();
    }

    private Path retainedLoans(int version) throws IOException {
        VersionArchive archive = new VersionArchive(disks.marks());
        return archive.locate(archive.publications()
                .get(version)
                .part(Disks.LOANS)
                .orElseThrow()
                .source());
    }

    /** As releases did that kept no copy of the first version. */
    private void leaveLoansInSourceDir() throws IOException {
        for (String name : List.of("publications.json", "history.json")) {
            Path list = disks.marks().resolve(name);
            Files.writeString(
                    list,
                    Files.readString(list)
                            .replaceFirst("\"[^\"]*loans\\.csv\"", "\"" + source.resolve("loans.csv") + "\""));
        }
    }

    private SiteStore open(Duration grace) throws IOException {
        return SiteStore.open(disks.settings(grace), source);
    }

    /** The owner's folder is emptied afterwards: only the archive can bring this version back. */
    private DataVersion publishSecond() throws IOException {
        try (SiteStore store = open(Duration.ZERO)) {
            Path folder = disks.csv("next", "loans", 2);
            DataVersion second = store.publish(folder);
            OrphanedFiles.delete(folder, Set.of());
            return second;
        }
    }

    private void assertServesTheFirstVersion() throws IOException {
        try (SiteStore store = open(Duration.ZERO)) {
            assertThat(store.current().version()).isEqualTo(first);
            assertThat(firstCell(store.current(), "loans")).isEqualTo(1);
            assertThat(firstCell(store.current(), "margins")).isEqualTo(9);
            assertThat(store.current().tables().get(Disks.LOANS).holding().meanKey())
                    .isEqualTo(32);
        }
    }

    private static void flip(Path path, int offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            long position = Math.floorMod(offset, file.length());
            file.seek(position);
            int value = file.read();
            file.seek(position);
            file.write(value ^ 1);
        }
    }
}
