package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.protocol.codec.NumberedVersion;
import org.larkspur.site.source.RowSource;
import org.larkspur.testing.KnownIssue;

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
    @KnownIssue(
            value = "G2: what a site took in while it was behind outranks the newer disk that is put back",
            symptom = "still behind")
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

    @Test
    @KnownIssue(
            value = "G2: with both disks old, a format that changed no row is lost in silence",
            symptom = "format lost")
    void aPublicationOfAFormatAloneIsMissedToo() throws IOException {
        Disks disks = new Disks(root);
        Path first = disks.csv("first", "loans", 1);
        Path next = disks.csv("next", "loans", 1);
        Files.writeString(next.resolve("loans.format.json"), "{\"missing\": [\"-999\"]}");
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
        }
    }

    @Test
    @KnownIssue(
            value = "G2: after catching up from state_dir, a site asks for a waiver for each remembered table",
            symptom = "cannot be compared")
    void aSiteThatCaughtUpFromItsStateDiskCanPublish() throws IOException {
        Disks disks = new Disks(root);
        try (SiteStore store = disks.open(all(1))) {
            store.publish(Map.of(Disks.LOANS, all(2)));
            store.upkeep(0);
        }
        Files.move(disks.marks(), root.resolve("lost"));
        try (SiteStore store = disks.open(all(1))) {
            assertThatCode(() -> store.publish(Map.of(Disks.LOANS, all(3)))).doesNotThrowAnyException();
        }
    }

    private static RowSource all(double value) {
        return Disks.rows(LongStream.range(0, 200), _ -> value);
    }
}
