package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.site.store.Disks.flip;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;

/** What a running site reads from its mark disk is checked before it is believed. */
class DamagedArchiveTest {
    private Disks disks;

    @BeforeEach
    void publishLoans(@TempDir Path root) throws IOException {
        disks = new Disks(root);
        open().close();
    }

    @Test
    void aRottenTableDoesNotReplaceItsCopy() throws Exception {
        VersionArchive archive = disks.archive();
        SegmentId loans =
                Disks.firstSegment(archive, archive.history().getFirst()).id();
        Path table = disks.state().resolve("tables").resolve(loans.hex() + ".table");
        flip(table, 7);

        assertThatThrownBy(() -> archive.keepCopy(loans, table)).hasMessageContaining("did not read back");
        assertThat(archive.holds(loans)).isTrue();
    }

    @Test
    void damagedFingerprintsHideNoSmallChangeAndNoDroppedRows() throws Exception {
        Path fingerprints = fingerprintsOfLoans();
        Path next = disks.csv("next", "loans", 1);
        String rows = Files.readString(next.resolve("loans.csv"));
        try (SiteStore store = open()) {
            flip(fingerprints, 0);
            Files.writeString(next.resolve("loans.csv"), rows.replace("\n7,1.0", "\n7,5.0"));
            assertThatThrownBy(() -> store.publish(next)).hasMessageContaining("version in 1 rows");

            Files.write(fingerprints, new byte[0]);
            Files.writeString(next.resolve("loans.csv"), rows.substring(0, rows.indexOf("50,")));
            assertThatThrownBy(() -> store.publish(next)).hasMessageContaining("50 dropped");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoThoseOfAVersionThatIsNoLongerServed(boolean lost) throws Exception {
        Path retired = fingerprintsOfLoans();
        VersionArchive archive = disks.archive();
        Path waiver = archive.waiver(archive.history().getFirst().table());
        Path next = disks.csv("next", "loans", 1).resolve("loans.csv");
        Files.writeString(next, Files.readString(next).replace("\n7,1.0", "\n7,5.0"));
        try (SiteStore store = open()) {
            DataVersion between = store.publish(disks.csv("between", "loans", 2));
            store.upkeep(1);
            flip(retired, 0);
            assertThatThrownBy(() -> store.publish(next.getParent())).hasMessageContaining("version in 1 rows");
            for (Path copy :
                    List.of(retired, disks.state().resolve("remembered").resolve(retired.getFileName()))) {
                if (lost) {
                    Files.delete(copy);
                } else {
                    flip(copy, 0);
                }
            }
            assertThatThrownBy(() -> store.publish(next.getParent()))
                    .hasMessageContaining("make an empty file " + waiver);

            Files.createFile(waiver);
            assertThat(store.publish(disks.csv("third", "loans", 3))).isNotEqualTo(between);
            assertThat(store.publish(disks.csv("between", "loans", 2))).isEqualTo(between);
        }
    }

    /** As the manual has an owner do, to erase a borrower. */
    @Test
    void theFingerprintsOfAllEarlierVersionsCanBeGivenUpAtOnce() throws Exception {
        Path retired = fingerprintsOfLoans();
        try (SiteStore store = open()) {
            store.publish(disks.csv("next", "loans", 2));
            store.upkeep(0);
        }
        String listed = Files.readString(disks.marks().resolve(VersionFiles.LIST));
        for (Path file : disks.files(retired.getParent())) {
            String name = file.getFileName().toString();
            if (name.endsWith(".rows")) {
                Files.delete(file);
            } else if (name.endsWith(".segments") && !listed.contains(name.replace(".segments", ""))) {
                Files.createFile(Path.of(file + ".lost"));
                Files.delete(file);
            }
        }
        try (SiteStore store = open()) {
            assertThat(disks.files(disks.root()))
                    .filteredOn(file -> file.toString().matches(".*\\.(rows|table)"))
                    .hasSize(3)
                    .doesNotContain(retired);
            DataVersion served = store.current().version();
            assertThat(store.publish(disks.csv("third", "loans", 3))).isNotEqualTo(served);
        }
    }

    /** In a key, and in a row's hash. */
    @ParameterizedTest
    @ValueSource(ints = {7, -1})
    void damagedFingerprintsAreMendedWhileTheSiteRuns(int offset) throws Exception {
        byte[] sound = Files.readAllBytes(fingerprintsOfLoans());
        try (SiteStore store = open()) {
            List<Path> files = disks.files(disks.state());
            flip(fingerprintsOfLoans(), offset);
            store.upkeep(1 << 20);
            assertThat(fingerprintsOfLoans()).hasBinaryContent(sound);
            assertThat(disks.files(disks.state())).isEqualTo(files);
            assertThat(store.intact()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLostOrDamagedSchemaLetsNoSkippedColumnThrough(boolean lost) throws Exception {
        Path next = Files.createDirectory(disks.root().resolve("next"));
        Files.writeString(next.resolve("cards.csv"), "a,phone\n" + "1,5550100\n".repeat(100));
        Path own = Files.writeString(next.resolve("cards.schema.json"), "{\"skip\": [\"phone\"]}");
        String schema = Files.readString(own);
        try (SiteStore store = open()) {
            DataVersion published = store.publish(next);
            VersionArchive archive = disks.archive();
            String name = archive.history().getFirst().schema();
            for (Path kept : List.of(archive.schema(name), disks.state().resolve("lists/" + name + ".schema"))) {
                if (lost) {
                    Files.delete(kept);
                } else {
                    flip(kept, 0);
                }
            }
            Files.delete(own);
            assertThatThrownBy(() -> store.publish(next)).hasMessageContaining("Put cards.schema.json in the folder");

            Files.writeString(own, schema);
            assertThat(store.publish(next)).isEqualTo(published);
        }
    }

    @Test
    void aFlippedBitInAKeyChangesNoDigestOfKeys() throws Exception {
        try (SiteStore store = open()) {
            DataVersion version = store.current().version();
            KeyDigest sound = store.keysOf(version, Disks.LOANS, 0, 60);
            flip(fingerprintsOfLoans(), 7);
            assertThat(store.keysOf(version, Disks.LOANS, 0, 60)).isEqualTo(sound);
        }
    }

    private Path fingerprintsOfLoans() throws IOException {
        VersionArchive archive = disks.archive();
        return archive.fingerprints(
                Disks.firstSegment(archive, archive.history().getFirst()).id());
    }

    private SiteStore open() throws IOException {
        return SiteStore.open(disks.settings(Duration.ZERO), disks.csv("source", "loans", 1));
    }
}
