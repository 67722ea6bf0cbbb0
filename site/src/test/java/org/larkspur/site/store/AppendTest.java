package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.protocol.disk.FileStamp;

class AppendTest {
    private Disks disks;

    @BeforeEach
    void makeDisks(@TempDir Path root) {
        disks = new Disks(root);
    }

    @Test
    void rowsThatAreAppendedAnywhereGiveTheVersionOfAWholePublication() throws IOException {
        Supplier<LongStream> all =
                () -> LongStream.concat(LongStream.range(-60, 10_500), LongStream.range(20_000, 26_000));
        try (SiteStore store =
                open(book(LongStream.concat(LongStream.range(0, 9000), LongStream.range(20_000, 21_000))))) {
            Pin running = store.pinCurrent();
            assertThat(store.append(book(LongStream.range(21_000, 26_000))).summary())
                    .isEqualTo(
                            "Appended to: loans (10,000 rows before, 15,000 now: 0 dropped, 5,000 added, 0 changed), 5,000 rows read");
            store.append(book(LongStream.range(0, 1500).map(i -> 10_499 - i)));
            DataVersion grown = store.append(book(LongStream.range(-60, 0))).version();

            Book.assertHolds(store.current(), all.get());
            Book.assertHolds(running.snapshot(), all.get().filter(key -> (key >= 0 && key < 9000) || key / 1000 == 20));
            assertThat(store.publish(book(all.get()))).isEqualTo(grown);
            assertThat(store.keysOf(grown, Disks.LOANS, 0, 5000).plus(store.keysOf(grown, Disks.LOANS, 5000, 11_560)))
                    .isEqualTo(
                            store.current().tables().get(Disks.LOANS).holding().keys());
        }
    }

    @Test
    void anAppendWritesOnlyTheLastSegmentAndACorrectionOnlyItsOwn() throws IOException {
        try (SiteStore store = open(book(LongStream.range(0, 17_000)))) {
            DataVersion first = store.current().version();
            Map<Path, Optional<FileStamp>> before = segments();
            store.append(book(LongStream.range(17_000, 17_400)));
            assertThat(segments().entrySet())
                    .hasSize(10)
                    .filteredOn(before.entrySet()::contains)
                    .hasSize(8);
            assertThat(store.current().tables().get(Disks.LOANS).beginnings())
                    .containsExactly(new Table.Earlier(first, 17_000));

            before = segments();
            Path corrected = book(LongStream.range(0, 17_400)).resolve("loans.csv");
            Files.writeString(corrected, Files.readString(corrected).replaceAll("\n(170\\d\\d),", "\n$1,7"));
            store.publish(corrected.getParent());
            assertThat(segments().entrySet())
                    .filteredOn(before.entrySet()::contains)
                    .hasSize(8);
            assertThat(store.current().tables().get(Disks.LOANS).beginnings()).isEmpty();
        }
    }

    @Test
    void aRestartDoesNotForgetWhereEachAppendBegan() throws IOException {
        Path first = book(LongStream.range(0, 1000));
        try (SiteStore store = open(first)) {
            store.append(book(LongStream.range(1000, 1060)));
            store.append(book(LongStream.range(1060, 1200)));
        }
        try (SiteStore store = open(first)) {
            assertThat(store.current().tables().get(Disks.LOANS).history().batches())
                    .contains(1000L, 1060L);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, true, 1000", "200, true, 800", "0, false, 1000", "200, false, 0"})
    void aTableWithoutAHistoryTakesNoNetGrowthForABatch(long dropped, boolean keyed, long lastBatch)
            throws IOException {
        List<Path> books = List.of(book(LongStream.range(0, 1000)), book(LongStream.range(dropped, 1260)));
        for (Path folder : keyed ? List.<Path>of() : books) {
            Path file = folder.resolve("loans.csv");
            Files.writeString(file, Files.readString(file).replaceAll("(?m)^[^,]*,", ""));
        }
        try (SiteStore store = open(books.getFirst())) {
            store.publishAndReport(books.getLast(), DroppedRows.ALLOW);
        }

        assertThat(batchesWithoutAHistory()).endsWith(lastBatch);
    }

    /** Forty columns need 90 rows. */
    @ParameterizedTest
    @CsvSource({"89, 0", "90, 1000"})
    void norALastBatchForWhichTheSiteCouldAnswerNothing(int appended, long lastBatch) throws IOException {
        try (SiteStore store = open(wideBook(1000))) {
            store.publish(wideBook(1000 + appended));
        }

        assertThat(batchesWithoutAHistory()).endsWith(lastBatch);
    }

    private Path wideBook(int rows) throws IOException {
        Path folder = Files.createTempDirectory(disks.root(), "wide");
        Files.write(
                folder.resolve("loans.csv"),
                IntStream.range(-1, rows)
                        .mapToObj(row -> IntStream.rangeClosed(0, 40)
                                .mapToObj(col -> row >= 0 ? "" + row * (col + 1) : col == 0 ? "key" : "x" + col)
                                .collect(Collectors.joining(",")))
                        .toList());
        return folder;
    }

    /** Of the table that has over 1,000 rows. */
    private List<Long> batchesWithoutAHistory() throws IOException {
        Secret secret = disks.settings(Duration.ZERO).keyDigestSecret();
        VersionArchive archive = disks.archive();
        try (TableDirectory directory = new TableDirectory(disks.state(), secret)) {
            TableRestorer restorer = new TableRestorer(
                    directory, archive, new TableImporter(directory, archive, disks.settings(Duration.ZERO)), secret);
            Publication.Part part = archive.history().stream()
                    .filter(own -> restorer.listOf(own.table()).orElseThrow().rows() > 1000)
                    .findAny()
                    .orElseThrow()
                    .with(RowHistory.UNRECORDED);
            Publication version = new Publication(new DataVersion("last"), List.of(part));
            restorer.restore(version, Optional.empty());
            return new UnrecordedBatches(disks.settings(Duration.ZERO), directory, restorer)
                    .historyOf(part, version)
                    .batches();
        }
    }

    @Test
    void theFirstExportStillGivesASharedSegmentThatBothDisksHaveLost() throws IOException {
        Path first = book(LongStream.range(0, 4200));
        try (SiteStore store = open(first)) {
            store.append(book(LongStream.range(4200, 4300)));
        }
        VersionArchive archive = disks.archive();
        Path shared = archive.copyOf(
                Disks.firstSegment(archive, archive.history().getFirst()).id());
        Files.delete(shared);
        Files.delete(disks.state().resolve("tables").resolve(shared.getFileName()));

        try (SiteStore store = open(first)) {
            Book.assertHolds(store.current(), LongStream.range(0, 4300));
            assertThat(shared).exists();
        }
    }

    /** The current table's files, on both disks. */
    private Map<Path, Optional<FileStamp>> segments() throws IOException {
        VersionArchive archive = disks.archive();
        return archive.listOf(archive.history().getFirst().table()).orElseThrow().segments().stream()
                .map(segment -> archive.copyOf(segment.id()))
                .flatMap(copy -> Stream.of(copy, disks.state().resolve("tables").resolve(copy.getFileName())))
                .collect(Collectors.toMap(file -> file, FileStamp::of));
    }

    @Test
    void anAppendThatIsRepeatedChangesNothingEvenAfterAnother() throws IOException {
        try (SiteStore store = open(csv("key,a", 0, 100, "%d,1"))) {
            Path january = csv("key,a", 100, 160, "%d,2");
            store.append(january);
            DataVersion february = store.append(csv("key,a", 160, 220, "%d,2")).version();

            Published again = store.append(january);
            assertThat(again.version()).isEqualTo(february);
            assertThat(again.summary()).startsWith("Not appended, since it has these very rows already: loans");
        }
    }

    /** The dataset has the rows 0 to 1,000. */
    @ParameterizedTest
    @CsvSource({"0, 1200", "900, 1900", "999, 1100", "1000, 1100"})
    void nothingIsAppendedWithoutKeys(int from, int to) throws IOException {
        try (SiteStore store = open(csv("a,b", 0, 1000, "1,%d"))) {
            assertRefused(store, csv("a,b", from, to, "1,%d"), "loans.csv: 'loans' has no column 'key'");
            assertRefused(store, csv("key,a,b", from, to, "%d,1,1"), "publish the whole dataset");
        }
    }

    @Test
    void aFolderWithOneRepeatedFileIsAppendedWithoutIt() throws IOException {
        try (SiteStore store = open(withLabels(csv("key,a", 0, 100, "%d,1"), 0, 100))) {
            Path month = csv("key,a", 100, 160, "%d,1");
            store.append(month);
            for (int run = 0; run < 2; run++) {
                store.append(withLabels(month, 100, 160));
                assertThat(store.current().tables().values())
                        .extracting(Table::rows)
                        .containsExactly(160L, 160L);
            }
        }
    }

    /** Ticks were stored as plain numbers, without a unit. */
    @Test
    void daysAreNotAddedToTicksNorTicksToDays() throws IOException {
        Path durations = Files.createDirectory(disks.root().resolve("durations"));
        Files.copy(
                Path.of("../ingest/src/test/resources/parquet/pandas-durations.parquet"),
                durations.resolve("loans.parquet"));
        Path ticks = csv("key,delay", 0, 100, "%d,86400000000000");
        try (SiteStore store = open(ticks)) {
            assertRefused(store, durations, "column 'delay' is in elapsed days at the new rows");
            store.publishAndReport(durations, DroppedRows.ALLOW);
            assertRefused(
                    store, ticks, "'delay' is in no stated unit at the new rows, but in elapsed days at the site");
            Path days = csv("key,delay", 0, 100, "%d,1");
            Files.writeString(days.resolve("loans.format.json"), "{\"units\": {\"delay\": \"elapsed days\"}}");
            assertThat(store.append(days).summary()).contains("100 added");
            assertThat(store.append(csv("key,delay", 300, 400, "%d,30 days")).summary())
                    .contains("100 added");
        }
    }

    @Test
    void anEmptyColumnHasNoUnitToConflictWithDays() throws IOException {
        Path durations = Files.createDirectory(disks.root().resolve("durations"));
        Files.copy(
                Path.of("../ingest/src/test/resources/parquet/pandas-durations.parquet"),
                durations.resolve("loans.parquet"));
        try (SiteStore store = open(csv("key,delay", 0, 100, "%d,"))) {
            store.append(durations);
            assertThat(store.append(csv("key,delay", 300, 400, "%d,")).summary())
                    .contains("100 added");
            assertRefused(store, csv("key,delay", 200, 300, "%d,5"), "but in elapsed days at the site");
        }
    }

    /** The first publisher's listener holds the store, as an earlier import would, while the second's file is written again. */
    @Test
    void aFileThatIsWrittenAgainAfterTheCommandCameIsNotTakenForAWholeOne() throws Exception {
        try (SiteStore store = open(csv("key,a", 0, 100, "%d,1"))) {
            Path month = csv("key,a", 200, 400, "%d,1");
            Path half = csv("key,a", 200, 300, "%d,1");
            FutureTask<Published> append = new FutureTask<>(() -> store.append(month));
            Thread appender = Thread.ofPlatform().daemon().unstarted(append);
            store.onPublish(() -> {
                if (!appender.isAlive()) {
                    appender.start();
                    while (appender.isAlive() && appender.getState() != Thread.State.WAITING) {
                        Thread.onSpinWait();
                    }
                    assertThat(half.resolve("loans.csv")
                                    .toFile()
                                    .renameTo(month.resolve("loans.csv").toFile()))
                            .isTrue();
                }
            });
            store.append(csv("key,a", 100, 200, "%d,1"));

            assertThatThrownBy(append::get).hasMessageContaining("its files changed while they were read");
            assertThat(store.current().tables().get(Disks.LOANS).rows()).isEqualTo(200);
        }
    }

    private Path withLabels(Path folder, int from, int to) throws IOException {
        Files.writeString(
                folder.resolve("labels.csv"),
                Files.readString(csv("key,bad", from, to, "%d,0").resolve("loans.csv")));
        return folder;
    }

    @Test
    void aFolderThatCannotBeAppendedChangesNothing() throws IOException {
        Path first = csv("key,a", 0, 100, "%d,1");
        Files.copy(first.resolve("loans.csv"), first.resolve("labels.csv"));
        try (SiteStore store = open(first)) {
            Path oneOfTwo = csv("key,a", 99, 200, "%d,1");
            Files.copy(csv("key,a", 100, 200, "%d,1").resolve("loans.csv"), oneOfTwo.resolve("labels.csv"));
            assertRefused(
                    store, oneOfTwo, "loans.csv: 1 of its 101 rows have a key that 'loans' has already, 0 of them");
            assertRefused(store, csv("key,a", 0, 60, "%d,2"), "60 of them with other values");
            assertRefused(store, csv("key,a", 0, 60, "500,%d"), "two of the new rows have the same key");
            assertRefused(store, csv("key,a", 100, 140, "%d,1"), "differs from an earlier version in 40 rows");
            assertRefused(store, csv("key,b", 100, 200, "%d,1"), "'a' is missing");
            assertRefused(store, csv("key,a,b", 100, 200, "%d,1,1"), "'b' is new");
            assertRefused(store, csv("a", 100, 200, "%d"), "it has no column 'key'");

            Path misnamed = csv("key,a", 100, 200, "%d,1");
            Files.move(misnamed.resolve("loans.csv"), misnamed.resolve("october.csv"));
            assertRefused(store, misnamed, "no dataset 'october' to add rows to. It has [labels, loans]");
        }
    }

    @Test
    void newLevelsAndOtherCurrenciesNeedAWholePublication() throws IOException {
        Path first = withLevels(csv("key,home,debt", 0, 100, "%d,own,€5"), "own", "rent");
        try (SiteStore store = open(first)) {
            Path boats = csv("key,home,debt", 100, 200, "%d,boat,€5");
            assertRefused(store, boats, "one of the schema's levels");
            assertRefused(store, withLevels(boats, "own", "rent", "boat"), "'home' has other levels");
            assertRefused(store, csv("key,home,debt", 100, 200, "%d,rent,£5"), "column 'debt' is in");

            assertRefused(store, csv("key,home,debt", 100, 200, "%d,rent,5"), "'debt' is in no stated unit");

            store.append(csv("key,home,debt", 100, 200, "%d,rent,5 EUR"));
            Table loans = store.current().tables().get(Disks.LOANS);
            assertThat(loans.block(0).toArray(ValueLayout.JAVA_DOUBLE))
                    .startsWith(1, 5)
                    .endsWith(2, 5);
            assertThat(loans.holding().currencies()).containsKey("debt");
        }
    }

    private static Path withLevels(Path folder, String... levels) throws IOException {
        List<Column> columns = List.of(new Column("home", Column.Kind.TEXT, List.of(levels)), Column.number("debt"));
        new SchemaFile(columns, null, null, null).saveIn(folder, "loans");
        return folder;
    }

    private void assertRefused(SiteStore store, Path folder, String reason) throws IOException {
        DataVersion version = store.current().version();
        List<List<Path>> files = List.of(disks.files(disks.state()), disks.files(disks.marks()));
        assertThatThrownBy(() -> store.append(folder))
                .isInstanceOf(ImportException.class)
                .hasMessageContaining(reason);
        assertThat(store.current().version()).isEqualTo(version);
        assertThat(List.of(disks.files(disks.state()), disks.files(disks.marks())))
                .isEqualTo(files);
    }

    private Path csv(String header, int from, int to, String row) throws IOException {
        Path folder = Files.createTempDirectory(disks.root(), "rows");
        Files.writeString(
                folder.resolve("loans.csv"),
                IntStream.range(from, to)
                        .mapToObj(row::formatted)
                        .collect(Collectors.joining("\n", header + "\n", "\n")));
        return folder;
    }

    private Path book(LongStream keys) throws IOException {
        return Book.folder(disks.root(), keys);
    }

    private SiteStore open(Path first) throws IOException {
        return SiteStore.open(disks.settings(Duration.ZERO), first);
    }
}
