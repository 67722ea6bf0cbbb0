package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.store.PublishRequest.Mode.APPEND;
import static org.larkspur.site.store.PublishRequest.Mode.ERASE;
import static org.larkspur.site.store.PublishRequest.Mode.REPLACE_WITH_DROPS;
import static org.larkspur.site.store.RollingSite.BAD;
import static org.larkspur.site.store.RollingSite.SEX;
import static org.larkspur.site.store.RollingSite.dayOf;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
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
import org.larkspur.protocol.codec.NumberedVersion;
import org.larkspur.testing.KnownIssue;

/** The book starts with 4,000 loans. Every fifth has defaulted, and the first half are of a past year. */
class RollingBookTest {
    private final Random random = new Random(60);
    private final SortedMap<Long, double[]> book = new TreeMap<>();
    private RollingSite site;

    @TempDir
    Path root;

    @BeforeEach
    void drawTheBook() {
        add(4000);
        site = new RollingSite(new Disks(root.resolve("site")), 50);
    }

    @AfterEach
    void close() {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSmallAppendWaitsForTheNextAndOutlastsTheStateDisk(boolean isDeclared) throws IOException {
        site.declaresOutcome = isDeclared;
        site.startFromFile(book);
        long number = site.store.toAnnounce().publication().number();

        assertThat(site.publish(add(200), APPEND, 1))
                .contains("whole book: still serving", "40 of 50 new rows where bad is 1");
        assertThat(site.store.toAnnounce().publication().number()).isEqualTo(number + 1);
        site.close();
        OrphanedFiles.delete(site.disks.state(), Set.of());
        site.start(book);
        assertThat(site.rowsFor()).isEqualTo(4000);

        assertThat(site.publish(add(200), APPEND, 2)).contains("4,200 rows before", "whole book: serving 2025-02-28");
        assertThat(site.store.current().tables().get(Disks.LOANS).history().batches())
                .containsExactly(0L, 4000L);
    }

    @Test
    void disksThatLackAWaitingPublicationAreKnownToBeOld() throws IOException {
        site.start(book);
        Disks old = copyOfTheDisks("old");
        add(10);
        site.publish(book);
        SiteStore.Current announced = site.store.toAnnounce();

        try (RollingSite restored = new RollingSite(old, 50).start(book)) {
            restored.store.compareWith(NumberedVersion.of(
                    announced.publication().number(),
                    announced.snapshot().version(),
                    announced.publication().schemas(),
                    announced.snapshot().holdings()));
            assertThat(restored.store.behind()).isPresent();
            restored.publish(book);
            assertThat(restored.store.behind()).isEmpty();
        }
    }

    @Test
    void aThinSegmentHoldsBackOnlyItsOwnViewAndKeepsItsVersionMeanwhile() throws IOException {
        site.startFromFile(book).store.publish(PublishRequest.dating(dayOf(1)));
        add(1000).forEach((key, row) -> row[SEX] = key < 4010 ? 2 : 0);
        assertThat(site.publish(book, REPLACE_WITH_DROPS, 2))
                .contains("whole book: serving 2025-02-28", "by year: serving 2025-02-28")
                .contains("by sex: still serving 2025-01-28; 2 of 50 new rows where sex is from 1 and bad is 1");
        add(300).values().forEach(row -> row[SEX] = 0);
        site.publish(book);
        site.store.upkeep(0);
        site.close();
        site.start(book).store.upkeep(0);

        assertThat(List.of(site.rowsFor(), site.rowsFor("year"), site.rowsFor("sex"), site.rowsFor("sex", "year")))
                .containsExactly(5300L, 5300L, 4000L, 4000L);
        assertThat(site.store.versions()).hasSize(2);

        add(2000);
        site.publish(book, REPLACE_WITH_DROPS, 4);
        site.store.upkeep(0);
        assertThat(site.store.versions()).hasSize(1);
        assertThat(site.store
                        .freshnessOf(site.store.current().version())
                        .get(Disks.LOANS)
                        .byView())
                .isEqualTo(Map.of("all", dayOf(4), "year", dayOf(4), "sex", dayOf(4)));
        assertThat(site.store
                        .current()
                        .tables()
                        .get(Disks.LOANS)
                        .changes("loans.sex")
                        .history()
                        .batches())
                .containsExactly(0L, 4000L);
    }

    @Test
    void everyViewOfABusyBookFollowsEveryMonth() throws IOException {
        add(26_000).forEach((key, row) -> row[RollingSite.YEAR] = key < 15_000 ? 0 : 2);
        site.start(book);
        for (int month = 0; month < 6; month++) {
            book.keySet().removeIf(_ -> random.nextInt(30) == 0);
            book.values().stream().filter(_ -> random.nextInt(100) == 0).forEach(row -> row[BAD] = 1);
            add(1000).values().forEach(row -> row[BAD] = 0);
            site.publish(book);

            assertThat(site.state()).doesNotContain("still");
        }
    }

    /** Each month about 50 loans default and 20 defaults leave, so hardly a part has 50 of them in one. */
    @Test
    void aViewGathersItsCoverOverTheMonthsInWhichTheWholeBookMovesOn() throws IOException {
        site.start(book);
        List<Integer> byYear = new ArrayList<>();
        List<Integer> bySex = new ArrayList<>();
        for (int month = 1; month <= 12; month++) {
            book.keySet().removeIf(_ -> random.nextInt(50) == 0);
            book.values().stream().filter(_ -> random.nextInt(60) == 0).forEach(row -> row[BAD] = 1);
            add(100).values().forEach(row -> row[BAD] = 0);
            site.publish(book);
            byYear.addAll(site.state().contains("by year: serving") ? List.of(month) : List.of());
            bySex.addAll(site.state().contains("by sex: serving") ? List.of(month) : List.of());
        }

        assertThat(List.of(byYear, bySex))
                .allSatisfy(months -> assertThat(months).hasSizeBetween(3, 8));
    }

    /** Each step changes hundreds of rows. But the third version less the first would be the one loan that stayed, and the new year. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBatchThatLeavesButForOneLoanIsNoCover(boolean hadClasses) throws IOException {
        site.declaresOutcome = false;
        site.needsApprovals = hadClasses;
        book.values().forEach(row -> row[RollingSite.YEAR] = 0);
        site.start(book);
        add(500).values().forEach(row -> row[RollingSite.YEAR] = 0);
        site.publish(book);
        site.needsApprovals = true;
        book.subMap(4001L, 4500L).clear();
        add(500);
        site.publish(book);

        assertThat(site.rowsFor()).isEqualTo(4501);
        assertThat(site.rowsFor("year")).isEqualTo(4500);
    }

    @Test
    void aSegmentOfTwoLevelsIsNoFlagThatHoldsBackTheWholeBook() throws IOException {
        site.declaresOutcome = false;
        book.values().forEach(row -> row[SEX] /= 2);
        site.start(book);
        add(1500).forEach((key, row) -> row[SEX] = key < 4018 ? 1 : 0);
        site.publish(book);

        assertThat(site.state()).contains("whole book: serving", "by sex: still serving");
    }

    /** The past year has 20 changed defaults a month. */
    @Test
    void aViewThatAnErasureHasClosedGathersItsCoverOverSeveralMonths() throws IOException {
        site.start(book);
        book.remove(5L);
        add(1000);
        assertThat(site.publish(book, ERASE, 1)).contains("whole book: serving", "by year: closed");
        assertThat(site.store
                        .freshnessOf(site.store.current().version())
                        .get(Disks.LOANS)
                        .closed())
                .containsExactly("year");
        for (long month = 1; month <= 3; month++) {
            assertThat(site.state()).contains("by year: closed");
            book.headMap(100 + 100 * month).tailMap(100L).clear();
            book.headMap(2100 + 100 * month).tailMap(2100L).clear();
            add(1000);
            site.publish(book);
            site.store.upkeep(0);
        }

        assertThat(site.state()).contains("by year: serving");
        assertThat(site.store.versions()).hasSize(1);
    }

    @Test
    @KnownIssue(
            value = "K76: an erasure takes the cover of all loans that left, and each segment's older rows",
            symptom = "by year: closed")
    void anErasureAmongAnOrdinaryMonthsChangesClosesNothing() throws IOException {
        site.start(book);
        book.headMap(500L).clear();
        book.remove(3000L);
        add(1000);

        assertThat(site.publish(book, ERASE, 1)).doesNotContain("closed");
    }

    @Test
    void aVersionThatWasServedServesAgainAtOnce() throws IOException {
        DataVersion first = site.start(book).store.current().version();
        add(500);
        site.publish(book);
        book.tailMap(4000L).clear();
        site.publish(book);

        assertThat(site.store.current().version()).isEqualTo(first);
    }

    /** Without kept versions the one that answered in January is gone, and the view closes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void goingBackWithdrawsTheLaterExportFromEveryViewAlsoAfterARestart(int kept) throws IOException {
        site.start(book).store.keepOldVersions(kept);
        add(1000).forEach((key, row) -> row[SEX] = key < 4010 ? 2 : 0);
        site.publish(book);
        add(2000);
        site.publish(book);
        site.store.upkeep(0);
        assertThat(site.rowsFor("sex")).isEqualTo(7000);

        site.publish(book.headMap(5000L));
        site.close();
        site.start(book);

        assertThat(site.rowsFor("sex")).isEqualTo(kept > 0 ? 4000 : 5000);
        assertThat(site.state()).contains(kept > 0 ? "by sex: still serving" : "by sex: closed");
    }

    @Test
    void aViewThatWaitsIsDatedByTheVersionThatAnswersItBesideTheOthers() throws IOException {
        site.startFromFile(book).store.publish(PublishRequest.dating(dayOf(1)));
        add(1000).forEach((key, row) -> row[SEX] = key < 4010 ? 2 : 0);
        site.publish(book, REPLACE_WITH_DROPS, 2);
        add(1000).forEach((key, row) -> row[RollingSite.YEAR] = key < 5010 ? 0 : 2);
        assertThat(site.publish(book, REPLACE_WITH_DROPS, 3)).contains("by year: still serving 2025-02-28");

        assertThat(site.rowsFor("year", "sex")).isEqualTo(4000);
        assertThat(site.store
                        .freshnessOf(site.store.current().version())
                        .get(Disks.LOANS)
                        .byView())
                .isEqualTo(Map.of("all", dayOf(3), "year", dayOf(1), "sex", dayOf(3)));
    }

    /** The next month's loans lie in another segment, and make the export no near copy of the withdrawn one. */
    @Test
    void theLoansOfAWithdrawnExportAreNotNewWhenTheyComeAgain() throws IOException {
        site.declaresOutcome = false;
        site.yearCuts = List.of(1.0, 3.0, 5.0);
        site.start(book).store.keepOldVersions(2);
        add(1000).values().forEach(row -> row[RollingSite.YEAR] = 4);
        site.publish(book);
        site.publish(book.headMap(4000L));

        book.remove(4007L);
        add(1000).values().forEach(row -> row[RollingSite.YEAR] = 6);
        site.publish(book);

        assertThat(List.of(site.rowsFor(), site.rowsFor("year"))).containsExactly(5999L, 4000L);
    }

    @Test
    void aSiteThatAdmitsAnyScriptServesAtOnce() throws IOException {
        site.needsApprovals = false;
        site.start(book);
        add(50);
        site.publish(book);

        assertThat(site.rowsFor("sex")).isEqualTo(4050);
    }

    /** One of the two left the book before. Of the other, a version that waits has a copy too. */
    @Test
    void erasedRowsAreOnNoDiskWheneverTheSiteCrashes() throws IOException {
        site.startFromFile(book).store.keepOldVersions(5);
        book.headMap(300L).clear();
        add(1000);
        site.publish(book, REPLACE_WITH_DROPS, 1);
        add(10);
        site.publish(book, REPLACE_WITH_DROPS, 2);
        assertThat(keysOn(site.disks)).contains(7L, 777L);
        List<Disks> before = new ArrayList<>();
        List<Disks> after = new ArrayList<>();
        site.whileJudging = () -> before.add(copyOfTheDisks("before" + before.size()));
        site.store.onErase(forget -> {
            after.add(copyOfTheDisks("after"));
            forget.run();
        });
        book.remove(777L);

        try (Pin running = site.store.pinCurrent()) {
            assertThat(site.publish(book, ERASE, 2)).contains("whole book: closed", "by sex: closed");
            assertThat(site.store.pin(running.snapshot().version())).isEmpty();
        }
        assertThat(keysOn(site.disks)).isEqualTo(book.keySet());
        try (RollingSite crashed = new RollingSite(before.getLast(), 50).start(book)) {
            assertThat(crashed.state()).contains("4,710 now", "whole book: still serving 2025-01-28");
        }
        try (RollingSite crashed = new RollingSite(after.getFirst(), 50).start(book)) {
            assertThat(keysOn(crashed.disks)).isEqualTo(book.keySet());
            assertThat(crashed.state()).contains("whole book: closed");
        }
    }

    @Test
    void theLoansThatCameWithAnErasureCountTowardsOpeningTheBookAgain() throws IOException {
        site.start(book);
        book.remove(5L);
        add(150);
        assertThat(site.publish(book, ERASE, 1)).contains("whole book: closed", "30 of 50");
        assertThat(site.store
                        .current()
                        .tables()
                        .get(Disks.LOANS)
                        .changes(Changes.WHOLE)
                        .isServed())
                .isFalse();
        add(150);
        site.publish(book);

        assertThat(site.state()).contains("whole book: serving", "by year: closed");
        assertThat(site.store.current().tables().get(Disks.LOANS).history().arrivals())
                .hasSize(300);
    }

    /** The keys of the new loans follow all the earlier ones. */
    private SortedMap<Long, double[]> add(int loans) {
        long first =
                book.isEmpty() ? 0 : Math.ceilDiv(book.lastKey() + 1, 10) * 10 + (book.lastKey() == 4000 ? 500 : 0);
        LongStream.range(first, first + loans)
                .forEach(key -> book.put(key, new double[] {
                    random.nextInt(1_000_000), key < 2000 ? 0 : 2, 2 * random.nextInt(2), key % 5 == 0 ? 1 : 0
                }));
        return book.tailMap(first);
    }

    private Disks copyOfTheDisks(String name) {
        Disks copy = new Disks(root.resolve(name));
        try {
            for (Path file : site.disks.files(site.disks.root())) {
                Path target = copy.root().resolve(site.disks.root().relativize(file));
                Files.createDirectories(target.getParent());
                Files.copy(file, target);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return copy;
    }

    /** In any table or any file of fingerprints. Every other file must be one that has no rows. */
    private static Set<Long> keysOn(Disks disks) throws IOException {
        Set<Long> keys = new HashSet<>();
        for (Path folder : List.of(disks.state(), disks.marks())) {
            for (Path file : disks.files(folder)) {
                if (file.toString().endsWith(".table")) {
                    try (TableFile table = TableFile.map(file).orElseThrow()) {
                        new StoredRows(List.of(table)).sendTo((key, _, _) -> keys.add(key));
                    }
                } else if (file.toString().endsWith(".rows")) {
                    for (ByteBuffer rows = ByteBuffer.wrap(Files.readAllBytes(file));
                            rows.hasRemaining();
                            rows.getLong()) {
                        keys.add(rows.getLong());
                    }
                } else {
                    assertThat(file.toString()).matches(".*\\.(json|segments|schema)");
                }
            }
        }
        return keys;
    }
}
