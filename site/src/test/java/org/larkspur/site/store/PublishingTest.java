package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.site.store.Disks.LOANS;
import static org.larkspur.site.store.Disks.firstCell;
import static org.larkspur.site.store.Disks.rows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;

class PublishingTest {
    private Disks disks;

    @BeforeEach
    void makeDisks(@TempDir Path root) {
        disks = new Disks(root);
    }

    @Test
    void aVersionIsNamedAfterItsContentAndTheSitesSecret() throws Exception {
        try (SiteStore store = disks.open(all(1));
                SiteStore other = new Disks(disks.root().resolve("other")).open(all(1))) {
            DataVersion first = store.current().version();
            assertThat(other.current().version()).isNotEqualTo(first);
            assertThat(store.publish(Map.of(LOANS, all(2)))).isNotEqualTo(first);
            assertThat(store.publish(Map.of(LOANS, rows(LongStream.range(0, 200).map(i -> 199 - i), key -> 1))))
                    .isEqualTo(first);
            assertThat(store.current().version()).isEqualTo(first);
        }
    }

    @Test
    void anOldVersionStaysUntilItsLastPinGoes() throws Exception {
        try (SiteStore store = disks.open(all(1))) {
            List<DataVersion> heard = new ArrayList<>();
            store.onPublish(() -> heard.add(store.current().version()));
            Pin one = store.pinCurrent();
            DataVersion old = one.snapshot().version();
            assertThat(List.of(store.publish(Map.of(LOANS, all(2))))).isEqualTo(heard);
            Pin two = store.pin(old).orElseThrow();
            one.close();
            one.close();
            store.upkeep(0);
            assertThat(firstCell(two.snapshot(), "loans")).isEqualTo(1);
            assertThat(disks.files(disks.state()))
                    .as("a segment and a list for each table, and the list of versions")
                    .hasSize(5);

            two.close();
            store.upkeep(0);
            assertThat(store.pin(old)).isEmpty();
            assertThat(disks.files(disks.state().resolve("remembered")))
                    .hasSize(2)
                    .allMatch(file -> file.toString().matches(".*\\.(rows|segments)"));
            assertThat(disks.files(disks.state())).hasSize(3 + 2);
            assertThat(store.intact()).isTrue();
            assertThat(firstCell(store.current(), "loans")).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1,0,0,false",
        "49,0,0,false",
        "0,49,0,false",
        "0,0,49,false",
        "17,16,16,false",
        "0,0,0,true",
        "50,0,0,true",
        "0,50,0,true",
        "0,0,50,true",
        "17,17,16,true"
    })
    void aVersionDiffersInNoRowsOrAtLeastFifty(int changed, int added, int removed, boolean lawful) throws Exception {
        try (SiteStore store = disks.open(all(1))) {
            DataVersion before = store.current().version();
            var next = Map.of(
                    LOANS,
                    rows(
                            LongStream.range(removed, 200 + added),
                            key -> key >= 100 && key < 100 + changed ? Math.nextUp(1.0) : 1));
            if (lawful) {
                assertThat(store.publish(next).equals(before)).isEqualTo(changed + added + removed == 0);
            } else {
                assertThatThrownBy(() -> store.publish(next))
                        .hasMessageContaining("in " + (changed + added + removed) + " rows");
                assertThat(store.current().version()).isEqualTo(before);
            }
        }
    }

    @Test
    void aFewRowsCannotBeChangedByWayOfAThirdVersionEvenAfterARestart() throws Exception {
        try (SiteStore store = disks.open(all(1))) {
            store.publish(Map.of(LOANS, all(2)));
            store.publishAndReport(disks.csv("third", "loans", 3), DroppedRows.ALLOW);
        }
        try (SiteStore store = disks.open(all(3))) {
            var nearTheFirst = Map.of(LOANS, rows(LongStream.range(0, 200), key -> key == 7 ? 5 : 1));
            assertThatThrownBy(() -> store.publish(nearTheFirst)).hasMessageContaining("in 1 rows");
            assertThat(firstCell(
                            store.pin(store.publish(Map.of(LOANS, all(1))))
                                    .orElseThrow()
                                    .snapshot(),
                            "loans"))
                    .isEqualTo(1);
        }
    }

    @Test
    void manyChangesInOneDatasetDoNotHideAFewInAnother() throws Exception {
        DatasetName margins = new DatasetName("margins");
        try (SiteStore store = disks.open(all(1))) {
            store.publish(Map.of(margins, all(5)));
            var next = Map.of(LOANS, all(2), margins, rows(LongStream.range(0, 201), key -> 5));
            assertThatThrownBy(() -> store.publish(next)).hasMessageContaining("'margins'");
        }
    }

    @Test
    void oneBadFileLeavesNothingOfThePublicationBehind() throws Exception {
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), disks.csv("first", "loans", 1))) {
            Snapshot before = store.current();
            Path next = disks.csv("next", "loans", 2);
            Files.writeString(next.resolve("margins.csv"), "key,rate\n1,high\n");
            List<Path> files = disks.files(disks.root());

            assertThatThrownBy(() -> store.publish(next))
                    .isInstanceOf(ImportException.class)
                    .hasMessageStartingWith(next.resolve("margins.csv") + ": column 'rate' is not a number in line 2");
            assertThat(store.current()).isSameAs(before);
            assertThat(disks.files(disks.root())).isEqualTo(files);
        }
    }

    /** The history's draft is a pipe. That holds the publisher once the list is written, and then cannot be flushed. */
    @Test
    @Timeout(120)
    void aPublicationThatCannotBeTakenOffTheListAgainStands() throws Exception {
        Path pipe = disks.marks().resolve(".history.json.draft");
        Path obstacle = disks.marks().resolve(".publications.json.draft");
        try (SiteStore store = disks.open(all(1))) {
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();
            FutureTask<?> publishing = new FutureTask<>(() -> store.publish(Map.of(LOANS, all(2))));
            Thread.ofPlatform().daemon().start(publishing);
            Files.readAllBytes(pipe);
            Files.createDirectory(obstacle);
            Files.newOutputStream(pipe, StandardOpenOption.WRITE).close();

            publishing.get();
            assertThat(firstCell(store.current(), "loans")).isEqualTo(2);

            Files.delete(pipe);
            Files.delete(obstacle);
            store.publish(Map.of(LOANS, all(3)));
            assertThat(SiteStore.tablesPublished(disks.marks())).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".publications.json.draft", ".history.json.draft"})
    void aPublicationThatCannotBeRecordedCountsForNothing(String draft) throws Exception {
        try (SiteStore store = disks.open(all(1))) {
            Path obstacle = Files.createDirectory(disks.marks().resolve(draft));
            assertThatThrownBy(() -> store.publish(Map.of(LOANS, all(2)))).isInstanceOf(IOException.class);
            Files.delete(obstacle);
        }
        try (SiteStore store = disks.open(all(1))) {
            assertThat(firstCell(store.current(), "loans")).isEqualTo(1);
            store.publish(Map.of(LOANS, rows(LongStream.range(0, 200), key -> key == 7 ? 5 : 2)));
            assertThat(firstCell(store.current(), "loans")).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"loans.txt", "LOANS", "loans.schema.json"})
    void aFileWithTheNameOfADatasetThatWouldStayAsItIsIsRefused(String name) throws Exception {
        try (SiteStore store = disks.open(all(1))) {
            Path next = disks.csv("next", "labels", 2);
            Files.writeString(next.resolve(name), "{}");
            assertThatThrownBy(() -> store.publish(next)).hasMessageContaining(name + ": it would be passed over");
        }
    }

    @Test
    void aColumnUnderSkipStaysOutOfLaterVersions() throws Exception {
        Path first = Files.createDirectories(disks.root().resolve("first"));
        Files.writeString(first.resolve("loans.csv"), "a,id\n" + "1,7\n".repeat(60));
        Files.writeString(first.resolve("loans.schema.json"), "{\"skip\": [\"id\"]}");
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), first)) {
            Files.delete(first.resolve("loans.schema.json"));
            for (String rows : List.of("a\n" + "2\n".repeat(60), "id,a\n" + "7,3\n".repeat(60))) {
                Files.writeString(first.resolve("loans.csv"), rows);
                store.publishAndReport(first, DroppedRows.ALLOW);
                assertThat(store.current()
                                .tables()
                                .get(LOANS)
                                .holding()
                                .schema()
                                .names())
                        .containsExactly("a");
            }
        }
    }

    @Test
    void aPublicationSaysWhatBecameOfEachDataset() throws Exception {
        disks.csv("first", "ages", 1);
        disks.csv("first", "labels", 1);
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), disks.csv("first", "loans", 1))) {
            disks.csv("next", "labels", 1);
            disks.csv("next", "loans", 2);
            Path next = disks.csv("next", "margins", 1);
            Files.writeString(next.resolve("notes.txt"), "");
            assertThat(store.publishAndReport(next, DroppedRows.REFUSE).summary())
                    .isEqualTo("""
                    Not in the folder, and served as before: ages (100 rows before, 100 now)
                    The same rows as before: labels (100 rows before, 100 now), 100 rows read
                    Replaced: loans (100 rows before, 100 now: 0 dropped, 0 added, 100 changed), 100 rows read
                    Added: margins (0 rows before, 100 now: 0 dropped, 100 added, 0 changed), 100 rows read
                    Not read: notes.txt""");
        }
    }

    private static RowSource all(double value) {
        return rows(LongStream.range(0, 200), key -> value);
    }
}
