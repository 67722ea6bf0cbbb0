package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start that reads no block, as it reads hardly any of a large store. */
class UnreadSegmentsTest {
    private static final int ROWS = 6000;

    private Disks disks;
    private Path source;
    private List<Path> segments;
    private StartChecks checks = new StartChecks(Set.of(), 0);

    @BeforeEach
    void publishTwoSegments(@TempDir Path root) throws IOException {
        disks = new Disks(root);
        source = Book.folder(root, LongStream.range(0, ROWS));
        try (SiteStore store = open()) {
            segments = ((StoredTable) loansOf(store))
                    .segments().stream()
                            .map(run -> disks.state().resolve("tables/" + run.digest() + ".table"))
                            .toList();
        }
    }

    @Test
    void aDamagedBlockIsFoundByItsFirstReaderAndTheNextStartReadsOnlyItsSegment() throws IOException {
        for (Path segment : segments) {
            Disks.flip(segment, 1000);
        }
        try (SiteStore store = open()) {
            assertThat(store.intact()).isTrue();
            assertThatThrownBy(() -> loansOf(store).block(0)).isInstanceOf(UncheckedIOException.class);
            assertThat(store.intact()).isFalse();
            checks = store.checksForNextStart();
        }
        try (SiteStore store = open()) {
            assertThat(Disks.firstCell(store.current(), "loans")).isZero();
            assertThatThrownBy(() -> loansOf(store).uncheckedRow(4096, new int[] {0}))
                    .isInstanceOf(UncheckedIOException.class);
            checks = store.checksForNextStart();
        }
        assertThat(checks.coverAll()).isTrue();
        assertServes(ROWS);
    }

    @Test
    void aSegmentWithoutItsOtherCopyIsReadAtOnce() throws IOException {
        Disks.flip(segments.getFirst(), 1000);
        Files.delete(copyOf(segments.getFirst()));
        assertServes(ROWS);
    }

    @Test
    void rowsThatArePublishedAgainAreNotDroppedForUnreadCopies() throws IOException {
        Disks.flip(segments.getFirst(), 1000);
        Disks.flip(copyOf(segments.getFirst()), 1000);
        try (SiteStore store = open()) {
            assertThatThrownBy(() -> store.publish(source)).hasMessageContaining("has been replaced");
            checks = store.checksForNextStart();
        }
        OrphanedFiles.delete(source, Set.of());
        assertServes(ROWS);
    }

    @Test
    void anAppendThatMeetsDamageCopiesNoneOfIt() throws IOException {
        Path month = Book.folder(disks.root(), LongStream.range(ROWS, 3 * ROWS));
        Disks.flip(segments.getLast(), 1000);
        try (SiteStore store = open()) {
            assertThatThrownBy(() -> store.append(month)).hasMessageContaining("will be rebuilt");
            assertThat(store.intact()).isFalse();
            checks = store.checksForNextStart();
        }
        try (SiteStore store = open()) {
            store.append(month);
        }
        assertServes(3 * ROWS);
    }

    @Test
    void damageThatTheStartItselfMeetsCostsNoVersion() throws IOException {
        try (SiteStore store = open()) {
            store.append(Book.folder(disks.root(), LongStream.range(ROWS, ROWS + 100)));
            store.append(Book.folder(disks.root(), LongStream.range(ROWS + 100, ROWS + 200)));
        }
        long lastBlock =
                TableCopy.at(segments.getLast()).orElseThrow().footer().blocks().start(1);
        Disks.flip(segments.getLast(), (int) lastBlock + 1000);
        try (SiteStore store = open()) {
            assertThat(store.intact()).isTrue();
            assertThat(store.versions()).hasSize(3);
            assertThat(loansOf(store).beginnings()).hasSize(2);
        }
    }

    private void assertServes(int rows) throws IOException {
        try (SiteStore store = open()) {
            Book.assertHolds(store.current(), LongStream.range(0, rows));
        }
    }

    private Path copyOf(Path segment) {
        return disks.marks().resolve("archive").resolve(segment.getFileName());
    }

    private static Table loansOf(SiteStore store) {
        return store.current().tables().get(Disks.LOANS);
    }

    private SiteStore open() throws IOException {
        return SiteStore.open(disks.settings(Duration.ofHours(1)), source, List.of(), checks);
    }
}
