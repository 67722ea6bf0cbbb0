package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.site.store.Disks.firstCell;
import static org.larkspur.site.store.Disks.flip;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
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
    void anOldVersionWhoseCopiesAreBothLostIsGoneRatherThanWrong() throws Exception {
        DataVersion second = publishSecond();
        flip(copyOfLoans(), 7);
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
        flip(copyOfLoans(), 7);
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
    void theArchiveHoldsNoSourceFileAndARebuildReadsNone() throws Exception {
        assertThat(disks.files(disks.marks().resolve("archive")))
                .allMatch(file -> file.toString().matches(".*\\.(table|rows|schema|segments)"));
        OrphanedFiles.delete(source, Set.of());
        OrphanedFiles.delete(disks.state(), Set.of());
        assertServesTheFirstVersion();
    }

    @Test
    void aDamagedTableWithoutASoundCopyIsLeftAsItIs() throws Exception {
        OrphanedFiles.delete(source, Set.of());
        Path table = disks.state().resolve("tables").resolve(copyOfLoans().getFileName());
        flip(copyOfLoans(), 7);
        flip(table, 7);
        assertThatThrownBy(() -> open(LONG_GRACE)).hasMessageContaining("cannot be rebuilt");
        assertThat(table).isNotEmptyFile();
    }

    @Test
    void contentThatIsPublishedAgainWhileItIsPinnedKeepsItsCopy() throws Exception {
        try (SiteStore store = open(Duration.ZERO)) {
            try (Pin _ = store.pinCurrent()) {
                store.publish(disks.csv("source", "loans", 2));
                assertThat(store.publish(disks.csv("backup", "loans", 1))).isEqualTo(first);
            }
            store.upkeep(0);
        }
        OrphanedFiles.delete(source, Set.of());
        OrphanedFiles.delete(disks.state(), Set.of());
        assertServesTheFirstVersion();
    }

    /** In the cells, in the keys and in the footer. */
    @ParameterizedTest
    @ValueSource(ints = {7, 880, -20})
    void aDamagedCopyInTheArchiveIsMendedWhileTheSiteRuns(int offset) throws Exception {
        OrphanedFiles.delete(source, Set.of());
        try (SiteStore store = open(Duration.ZERO)) {
            flip(copyOfLoans(), offset);
            store.upkeep(1);
            store.upkeep(1);
        }
        OrphanedFiles.delete(disks.state(), Set.of());
        assertServesTheFirstVersion();
    }

    @Test
    void lostCopiesAndFingerprintsAreMadeAgainFromTheStateDisk() throws Exception {
        OrphanedFiles.delete(source, Set.of());
        OrphanedFiles.delete(disks.marks().resolve("archive"), Set.of());
        assertServesTheFirstVersion();
        OrphanedFiles.delete(disks.state(), Set.of());
        assertServesTheFirstVersion();
    }

    @Test
    void aPublicationWhoseTableCannotBeArchivedChangesNothing() throws Exception {
        Path next = disks.csv("next", "loans", 2);
        Disks other = new Disks(disks.root().resolve("other"));
        SiteStore.open(other.settings(Duration.ZERO), next).close();
        VersionArchive theirs = other.archive();
        String table =
                Disks.firstSegment(theirs, theirs.history().getFirst()).id().hex();
        try (SiteStore store = open(Duration.ZERO)) {
            Files.createDirectories(disks.marks().resolve("archive/." + table + ".table.draft/obstacle"));
            assertThatThrownBy(() -> store.publish(next)).isInstanceOf(IOException.class);
        }
        assertServesTheFirstVersion();
    }

    @Test
    void aSoundTableOutlastsAWrongSecretWithoutItsCopy() throws Exception {
        Files.writeString(copyOfLoans(), "damaged");
        disks.csv("source", "loans", 3);
        StoreSettings settings = disks.settings(Duration.ZERO);
        Files.writeString(settings.keyDigestSecret().file(), "another consortium's secret");
        SiteStore.open(settings, source).close();
        assertServesTheFirstVersion();
    }

    @Test
    void aLostListOfVersionsIsNoReasonToGoBackToTheFirst() throws Exception {
        publishSecond();
        Files.delete(disks.marks().resolve("publications.json"));
        flip(disks.marks().resolve("history.json"), 0);
        Files.delete(TableDirectory.recordIn(disks.state()));
        List<Path> files = disks.files(disks.root());
        assertThatThrownBy(() -> open(Duration.ZERO)).hasMessageContaining("publications.json is lost");
        assertThat(disks.files(disks.root())).isEqualTo(files);
    }

    /** A dataset's name, and the name of its schema. */
    @ParameterizedTest
    @ValueSource(strings = {"\"loans\"", "\"schema\" : \"..."})
    void aFlippedBitInTheListOfVersionsIsMendedFromTheHistory(String text) throws Exception {
        DataVersion second = publishSecond();
        damage("publications.json", text);
        open(Duration.ZERO).close();

        OrphanedFiles.delete(disks.state(), Set.of());
        try (SiteStore store = open(Duration.ZERO)) {
            assertThat(store.current().version()).isEqualTo(second);
            assertThat(store.current().tables()).containsKey(Disks.LOANS);
        }
        VersionArchive archive = disks.archive();
        assertThat(archive.publications().getLast().parts())
                .allMatch(part -> Files.exists(archive.schema(part.schema())));
    }

    @Test
    void aDamagedListThatTheHistoryCannotMendStopsTheSite() throws Exception {
        damage("publications.json", "\"loans\"");
        Files.delete(disks.marks().resolve("history.json"));
        Files.delete(TableDirectory.recordIn(disks.state()));
        assertThatThrownBy(() -> open(Duration.ZERO)).hasMessageContaining("publications.json is damaged");
    }

    private void damage(String name, String text) throws IOException {
        Path file = disks.marks().resolve(name);
        StringBuilder content = new StringBuilder(Files.readString(file));
        int end = Pattern.compile(text)
                .matcher(content)
                .results()
                .toList()
                .getLast()
                .end();
        content.setCharAt(end - 2, 'r');
        Files.writeString(file, content);
    }

    /** In the cells, in the keys, in the footer, and in the footer's length. */
    @ParameterizedTest
    @ValueSource(ints = {7, 880, 1680, -6})
    void aFlippedBitIsHealedAtStart(int offset) throws Exception {
        for (Path table : disks.files(disks.state())) {
            flip(table, offset);
        }
        assertServesTheFirstVersion();
    }

    @Test
    void whatACrashLeavesIsClearedAway() throws Exception {
        List<Path> files = disks.files(disks.root());
        Files.write(disks.files(disks.state().resolve("tables")).getFirst(), new byte[0]);
        Files.write(disks.state().resolve("drafts/loans.table"), new byte[100]);
        Files.write(disks.state().resolve("drafts/loans.runs"), new byte[100]);
        Files.write(disks.marks().resolve("archive/half-copied.csv"), new byte[100]);
        assertServesTheFirstVersion();
        assertThat(disks.files(disks.root())).isEqualTo(files);
    }

    @Test
    void aWriteWhileRunningShowsAtOnceAndSilentCorruptionAtTheNextScrub() throws Exception {
        Path table = disks.files(disks.state().resolve("tables")).getFirst();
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

    private Path copyOfLoans() throws IOException {
        VersionArchive archive = disks.archive();
        Publication.Part loans =
                archive.publications().getFirst().part(Disks.LOANS).orElseThrow();
        return archive.copyOf(Disks.firstSegment(archive, loans).id());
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
}
