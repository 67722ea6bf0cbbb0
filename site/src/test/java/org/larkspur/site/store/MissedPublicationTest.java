package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.codec.NumberedVersion;

class MissedPublicationTest {
    @TempDir
    Path root;

    @Test
    void catchingUpWithOnePublicationDoesNotPassForALaterOne() throws IOException {
        try (SiteStore store = new Disks(root).open(all(1))) {
            store.publish(Map.of(Disks.LOANS, all(2)));
            DataVersion january = store.publish(Map.of(Disks.LOANS, all(3)));
            store.compareWith(new NumberedVersion(2, january, Map.of()));
            assertThat(store.behind()).isEmpty();
            store.compareWith(new NumberedVersion(3, new DataVersion("february"), Map.of()));
            assertThat(store.behind()).isPresent();
        }
    }

    @Test
    void aNewerMarkDiskCountsWhateverWasTakenInMeanwhile() throws IOException {
        Disks disks = new Disks(root);
        NumberedVersion confirmed;
        try (SiteStore store = disks.open(all(1))) {
            confirmed = new NumberedVersion(2, store.publish(Map.of(Disks.LOANS, all(2))), Map.of());
        }
        Files.move(disks.marks(), root.resolve("newer"));
        Files.move(disks.state(), root.resolve("lost"));
        try (SiteStore store = disks.open(all(1))) {
            store.compareWith(confirmed);
            store.publish(Map.of(Disks.LOANS, all(3)));
            store.publish(Map.of(Disks.LOANS, all(4)));
        }
        Files.move(disks.marks(), root.resolve("older"));
        Files.move(root.resolve("newer"), disks.marks());
        assertThat(disks.archive().publications().getLast().version())
                .as("still behind")
                .isEqualTo(confirmed.version());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPublicationOfAFormatOrAFillAloneIsMissedToo(boolean isFill) throws IOException {
        Disks disks = new Disks(root);
        Path first = disks.csv("first", "loans", 1);
        Path next = disks.csv("next", "loans", 1);
        if (isFill) {
            Files.writeString(first.resolve("loans.schema.json"), "{\"fills\": {\"a\": 40}}");
            Files.writeString(next.resolve("loans.schema.json"), "{\"fills\": {\"a\": 45}}");
        } else {
            Files.writeString(next.resolve("loans.format.json"), "{\"missing\": [\"-999\"]}");
        }
        NumberedVersion confirmed;
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), first)) {
            store.publish(next);
            confirmed = new VersionFiles(disks.settings(Duration.ZERO)).record().latest();
        }
        Files.move(disks.marks(), root.resolve("lost-marks"));
        Files.move(disks.state(), root.resolve("lost-state"));
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), first)) {
            store.compareWith(confirmed);
            assertThat(store.behind()).as("format lost").isPresent();
            assertThat(store.behind().orElseThrow()).contains("another schema or format");
            store.publish(next);
            assertThat(store.behind()).isEmpty();
        }
    }

    @Test
    void aRecordWithoutAHashOfTheFillsStillMatches() throws IOException {
        Disks disks = new Disks(root);
        Path export = disks.csv("first", "loans", 1);
        Files.writeString(export.resolve("loans.schema.json"), "{\"fills\": {\"a\": 45}}");
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), export)) {
            NumberedVersion own =
                    new VersionFiles(disks.settings(Duration.ZERO)).record().latest();
            store.compareWith(new NumberedVersion(
                    5, own.version(), own.rows(), own.schemas().substring(0, 16)));
            assertThat(store.behind()).isEmpty();
        }
    }

    @Test
    void aSiteThatCaughtUpFromItsStateDiskCanPublish() throws IOException {
        Disks disks = new Disks(root);
        try (SiteStore store = disks.open(all(1))) {
            store.publish(Map.of(Disks.LOANS, all(2)));
            store.upkeep(0);
        }
        Files.move(disks.marks(), root.resolve("lost"));
        try (SiteStore store = disks.open(all(1))) {
            RowSource nearlyTheFirst = Disks.rows(LongStream.range(0, 200), key -> key == 7 ? 9 : 1);
            assertThatThrownBy(() -> store.publish(Map.of(Disks.LOANS, nearlyTheFirst)))
                    .hasMessageContaining("TOO_FEW_ROWS");
            assertThatCode(() -> store.publish(Map.of(Disks.LOANS, all(3)))).doesNotThrowAnyException();
        }
    }

    @Test
    void theLedgersWordOnOnePublicationDoesNotCoverALaterFormat() throws IOException {
        Disks disks = new Disks(root);
        Path next = disks.csv("next", "loans", 1);
        Files.writeString(next.resolve("loans.format.json"), "{\"missing\": [\"-999\"]}");
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), disks.csv("first", "loans", 1))) {
            store.ledger().recorded(store.toAnnounce().publication().number(), 0);
            store.publish(next);
            assertThat(store.ledger().await(store.toAnnounce().publication().number(), Duration.ZERO))
                    .isFalse();
        }
    }

    @Test
    void oneRefusalNamesEveryWaiverThatIsNeeded() throws IOException {
        Disks disks = new Disks(root);
        try (SiteStore store = disks.open(all(1))) {
            store.publish(Map.of(Disks.LOANS, all(2)));
            store.publish(Map.of(Disks.LOANS, all(3)));
            store.upkeep(0);
            for (Path file : disks.files(root)) {
                if (file.toString().endsWith(".rows")) {
                    Files.delete(file);
                }
            }
            String refusal = catchThrowable(() -> store.publish(Map.of(Disks.LOANS, all(4))))
                    .getMessage();
            assertThat(refusal).contains("touch ");
            for (String waiver : refusal.split("touch ", 2)[1].split(" ", -1)) {
                Files.createFile(Path.of(waiver));
            }
            assertThatCode(() -> store.publish(Map.of(Disks.LOANS, all(4)))).doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noListIsLostWhenANewerDiskComesBack(boolean knewItWasBehind) throws IOException {
        Disks disks = new Disks(root);
        StoreSettings settings = disks.settings(Duration.ZERO);
        Path first = disks.csv("first", "loans", 1);
        try (SiteStore store = SiteStore.open(settings, first)) {
            store.publish(disks.csv("second", "loans", 2));
        }
        NumberedVersion confirmed = new VersionFiles(settings).record().latest();
        Files.move(disks.marks(), root.resolve("newer"));
        Files.move(disks.state(), root.resolve("lost"));
        try (SiteStore store = SiteStore.open(settings, first)) {
            if (knewItWasBehind) {
                store.compareWith(confirmed);
            }
            store.publish(Map.of(Disks.LOANS, all(3)));
            store.publish(Map.of(Disks.LOANS, all(4)));
        }
        Files.move(disks.marks(), root.resolve("older"));
        Files.move(root.resolve("newer"), disks.marks());

        if (!knewItWasBehind) {
            try (SiteStore store = SiteStore.open(settings, first)) {
                assertThat(store.behind()).isPresent();
            }
            Path aside = disks.marks().resolve("set-aside-" + confirmed.version() + ".json");
            Files.move(aside, disks.marks().resolve(VersionFiles.HISTORY), StandardCopyOption.REPLACE_EXISTING);
            Files.delete(disks.marks().resolve(VersionFiles.LIST));
            Files.delete(TableDirectory.recordIn(disks.state()));
        }
        try (SiteStore store = SiteStore.open(settings, first)) {
            store.compareWith(confirmed);
            assertThat(store.behind()).isEmpty();
            assertThat(Disks.firstCell(store.current(), "loans")).isEqualTo(2);
        }
    }

    private static RowSource all(double value) {
        return Disks.rows(LongStream.range(0, 200), _ -> value);
    }
}
