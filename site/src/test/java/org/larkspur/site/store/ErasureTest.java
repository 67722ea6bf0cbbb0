package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.site.store.PublishRequest.Mode.ERASE;
import static org.larkspur.site.store.PublishRequest.Mode.REPLACE_WITH_DROPS;
import static org.larkspur.site.store.RollingSite.SEX;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.codec.NumberedVersion;

/** The book starts with 2,000 loans, of which the first is the one to be erased. */
class ErasureTest {
    private static final long FIRST = 777_000_000_000L;
    private static final DatasetName CARDS = new DatasetName("cards");

    private final Random random = new Random(73);
    private final SortedMap<Long, double[]> book = new TreeMap<>();
    private RollingSite site;

    @TempDir
    Path root;

    @BeforeEach
    void drawTheBook() {
        add(2000);
        site = new RollingSite(new Disks(root.resolve("site")), 50);
    }

    @AfterEach
    void close() {
        site.close();
    }

    @Test
    void anotherDatasetKeepsItsHistoryItsViewsAndItsWaitingRows() throws IOException {
        site.start(book).store.publish(cards(0));
        SortedMap<Long, double[]> nearCopy = new TreeMap<>(book);
        nearCopy.put(FIRST, new double[] {1, 2, 0, 1});
        add(1000).values().stream().skip(10).forEach(row -> row[SEX] = 0);
        site.publish(book);
        add(10);
        site.publish(book);

        assertThat(site.store.erase(cards(1)).erasures()).isOne();
        site.close();
        site.start(book);

        assertThat(List.of(site.rowsFor(), site.rowsFor("sex"))).containsExactly(3000L, 2000L);
        assertThat(site.versionFor("sex").tables().get(CARDS).rows()).isEqualTo(99);
        assertThat(site.state()).contains("3,010 now", "loans, whole book: still serving");
        assertThat(tracesOf(2 * FIRST)).isEmpty();
        site.publish(nearCopy);
        assertThat(site.rowsFor()).isEqualTo(3000);
    }

    @Test
    void aWithdrawnExportLessOneLoanClosesTheBookAndItsLoansAreNotNew() throws IOException {
        site.start(book);
        add(1000);
        site.publish(book);
        site.publish(book.headMap(FIRST + 2000));

        book.remove(FIRST + 2500);
        site.store.erase(Map.of(Disks.LOANS, RollingSite.sourceOf(book)));
        add(60).values().forEach(row -> row[RollingSite.BAD] = 0);
        site.publish(book);
        assertThat(site.state()).contains("whole book: closed");

        add(1000);
        site.publish(book);
        assertThat(site.state()).contains("whole book: serving");
    }

    /** The loan has left before, so the erasure changes no row. */
    @ParameterizedTest
    @ValueSource(strings = {"marks", "state"})
    void anOldDiskBringsNothingBack(String disk) throws IOException {
        DataVersion first = site.startFromFile(book).store.current().version();
        site.store.keepOldVersions(2);
        book.headMap(FIRST + 500).clear();
        add(1000);
        site.publish(book, REPLACE_WITH_DROPS, 1);
        deriveAFile();
        site.disks.copy(site.disks.root().resolve(disk), root.resolve("old"));
        site.publish(book, ERASE, 1);
        assertThat(tracesOf(FIRST)).isEmpty();

        site.close();
        site.disks.copy(root.resolve("old"), site.disks.root().resolve(disk));
        assertThat(tracesOf(FIRST)).isNotEmpty();
        site.start(book);

        assertThat(site.store.pin(first)).isEmpty();
        assertThat(tracesOf(FIRST)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theLossOfAnErasureIsAcceptedOnlyOnceItIsMadeAgain(boolean hasTheSameRows) throws IOException {
        site.start(book);
        Disks old = new Disks(root.resolve("old"));
        old.copy(site.disks.root(), old.root());
        book.remove(FIRST);
        site.store.erase(Map.of(Disks.LOANS, RollingSite.sourceOf(book)));
        SiteStore.Current told = site.store.toAnnounce();
        site.close();
        old.copy(old.root(), site.disks.root());

        DataVersion lost = told.snapshot().version();
        site.start(book)
                .store
                .compareWith(new NumberedVersion(told.publication().number(), lost, Map.of()));
        Files.createFile(site.disks.marks().resolve("accept-loss-of-" + lost));
        site.store.upkeep(0);
        assertThat(site.store.behind()).get().asString().contains("first erase again");

        if (hasTheSameRows) {
            site.publish(book);
            assertThat(site.store.current().version()).isEqualTo(lost);
        } else {
            add(300);
            site.store.erase(Map.of(Disks.LOANS, RollingSite.sourceOf(book)));
        }
        assertThat(site.store.behind()).isEmpty();
        assertThat(tracesOf(FIRST)).isEmpty();
    }

    /** Not even root can delete a file whose path is too long to name. */
    @Test
    void theCommandFailsIfADeletionFailsAndTheSiteKeepsTrying() throws IOException {
        Path near = site.start(book)
                .store
                .derivedFrom(site.store.current().version())
                .resolve("a");
        Path deep = near;
        while (deep.toString().length() < 3900) {
            deep = deep.resolve("b".repeat(100));
        }
        Files.createDirectories(deep);
        Path far = Files.move(near, near.resolveSibling("a".repeat(250)));
        deriveAFile();
        book.remove(FIRST);

        try {
            assertThatThrownBy(() -> site.store.erase(Map.of(Disks.LOANS, RollingSite.sourceOf(book))))
                    .hasMessageContaining("some are still on disk");
            assertThat(site.store.versions()).singleElement().returns(1L, DataVersion::erasures);
        } finally {
            Files.move(far, near);
        }
        site.store.upkeep(0);
        assertThat(near).doesNotExist();
        assertThat(tracesOf(FIRST)).isEmpty();
    }

    @Test
    void aStartAfterAKillFinishesTheErasure() throws IOException {
        site.start(book);
        deriveAFile();
        Disks killed = new Disks(root.resolve("killed"));
        site.store.onErase(forget -> {
            assertThatCode(() -> killed.copy(site.disks.root(), killed.root())).doesNotThrowAnyException();
            forget.run();
        });
        book.remove(FIRST);
        site.store.erase(Map.of(Disks.LOANS, RollingSite.sourceOf(book)));
        site.close();
        killed.copy(killed.root(), site.disks.root());
        assertThat(tracesOf(FIRST)).anyMatch(file -> file.endsWith("sorted"));

        site.start(book);
        assertThat(tracesOf(FIRST)).isEmpty();
    }

    private void deriveAFile() throws IOException {
        Path folder = Files.createDirectories(
                site.store.derivedFrom(site.store.current().version()));
        Files.write(
                folder.resolve("sorted"),
                ByteBuffer.allocate(Long.BYTES).putLong(FIRST).array());
    }

    private List<Path> tracesOf(long key) throws IOException {
        return Traces.in(List.of(site.disks.state(), site.disks.marks()), Set.of(key), _ -> true);
    }

    private static Map<DatasetName, RowSource> cards(int first) {
        return Map.of(CARDS, Disks.rows(LongStream.range(2 * FIRST + first, 2 * FIRST + 100), key -> key % 1009));
    }

    private SortedMap<Long, double[]> add(int loans) {
        long first = book.isEmpty() ? FIRST : book.lastKey() + 1;
        LongStream.range(first, first + loans)
                .forEach(key -> book.put(
                        key, new double[] {random.nextInt(1_000_000), 2, 2 * random.nextInt(2), key % 5 == 0 ? 1 : 0}));
        return book.tailMap(first);
    }
}
