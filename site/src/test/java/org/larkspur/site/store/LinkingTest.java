package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.site.store.Borrowers.BUREAU;
import static org.larkspur.site.store.Borrowers.link;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Checksum;
import org.larkspur.algebra.catalog.RowAlignment;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.LinkWire;
import org.larkspur.testing.KnownIssue;

class LinkingTest {
    private static final int[] NORTH = new Random(1).ints(2500, 0, 6000).toArray();
    private static final int[] SOUTH = new Random(2).ints(700, 0, 6000).toArray();
    private static final int[] WEST = new Random(3).ints(1300, 0, 6000).toArray();
    private static final IntPredicate KNOWN = person -> person % 7 > 0;

    @TempDir
    Path root;

    private boolean needsApprovals;

    @Test
    void aLinkedDatasetIsALeftJoinOfTheLendersThatAJobNames() throws IOException {
        try (SiteStore store = linked()) {
            Snapshot all = store.current();
            assertThat(all.tables()).containsOnlyKeys(BUREAU);
            assertThat(all.tables().get(BUREAU).holding().schema().names()).containsExactly("x", "found");
            assertThat(cellsOf(all)).containsExactly(leftJoin(KNOWN, NORTH, SOUTH, WEST));

            DataVersion some =
                    all.versionAmong(Set.of(new SiteId("west"), new SiteId("north"), new SiteId("other")), Map.of());
            try (Pin pin = store.pin(some).orElseThrow()) {
                Table table = pin.snapshot().tables().get(BUREAU);
                assertThat(pin.snapshot().version()).isEqualTo(some).isNotEqualTo(all.version());
                assertThat(cellsOf(pin.snapshot())).containsExactly(leftJoin(KNOWN, NORTH, WEST));
                assertThat(table.holding().links())
                        .extracting(RowAlignment::firstRow)
                        .containsExactly(0L, 2500L);
                assertThat(table.statistics(0).nonFinite())
                        .isEqualTo(IntStream.concat(IntStream.of(NORTH), IntStream.of(WEST))
                                .filter(KNOWN.negate())
                                .count());
                assertThat(store.isPinned(all.version())).isTrue();
            }
            for (String lenders : List.of("7", "8", "05", "x")) {
                assertThat(store.pin(all.version().narrowedTo(lenders)))
                        .as(lenders)
                        .isEmpty();
            }
        }
    }

    @Test
    void theRangesOutlastTheStateDisk() throws IOException {
        DataVersion version;
        try (SiteStore store = linked()) {
            version = store.current().version();
        }
        OrphanedFiles.delete(new Disks(root).state(), Set.of());

        try (SiteStore store = open()) {
            assertThat(store.current().version()).isEqualTo(version);
            assertThat(cellsOf(store.current())).containsExactly(leftJoin(KNOWN, NORTH, SOUTH, WEST));
        }
    }

    @Test
    @KnownIssue(value = "HA19: a partner that has lost one lender's range does not start", symptom = "without south")
    void aRangeThatBothDisksHaveLostIsLinkedAgain() throws IOException {
        Disks disks = new Disks(root);
        List<Path> before;
        try (SiteStore store = open()) {
            link(store, "north", IntStream.of(NORTH));
            before = disks.files(root);
            link(store, "south", IntStream.of(SOUTH));
        }
        List<Path> ofSouth = disks.files(root).stream()
                .filter(file -> !before.contains(file) && file.toString().endsWith(".table"))
                .toList();
        assertThat(ofSouth).isNotEmpty();
        for (Path file : ofSouth) {
            Files.delete(file);
        }

        assertThatCode(() -> open().close()).as("a start without south").doesNotThrowAnyException();
        try (SiteStore store = open()) {
            link(store, "south", IntStream.of(SOUTH));
            assertThat(cellsOf(store.current())).containsExactly(leftJoin(KNOWN, NORTH, SOUTH));
        }
    }

    @Test
    void thePartnersAppendAndErasureReachEveryRangeAtOnce() throws IOException {
        IntPredicate added = person -> !KNOWN.test(person);
        IntPredicate kept = person -> person % 5 > 0;
        try (SiteStore store = linked()) {
            store.append(export("more", added));
            assertThat(cellsOf(store.current())).containsExactly(leftJoin(_ -> true, NORTH, SOUTH, WEST));

            Published erasure = store.publishAndReport(export("fewer", kept), DroppedRows.ALLOW);
            assertThat(cellsOf(store.current())).containsExactly(leftJoin(kept, NORTH, SOUTH, WEST));
            assertThat(erasure.summary()).contains("1,600 dropped").doesNotContain("@");
            assertThat(new Disks(root).files(store.derivedFrom(store.current().version())))
                    .hasSize(1);
        }
    }

    @Test
    void oneLendersLinkLeavesTheOthersContentAsItWas() throws IOException {
        try (SiteStore store = linked()) {
            List<RowAlignment.Linked> before =
                    store.current().tables().get(BUREAU).holding().links();
            link(store, "south", IntStream.concat(IntStream.of(SOUTH), IntStream.range(6000, 6100)));
            List<RowAlignment.Linked> after =
                    store.current().tables().get(BUREAU).holding().links();

            assertThat(after.get(0).content()).isEqualTo(before.get(0).content());
            assertThat(after.get(1).content()).isNotEqualTo(before.get(1).content());
            assertThat(after.get(2).content()).isEqualTo(before.get(2).content());
        }
    }

    @Test
    void aRangeThatWouldSingleOutAFewPeopleIsRefused() throws IOException {
        try (SiteStore store = linked()) {
            Snapshot before = store.current();

            assertThatThrownBy(() ->
                            link(store, "east", IntStream.range(0, 500).map(row -> row < 49 ? 7 * row + 1 : 7 * row)))
                    .hasMessageContaining("has only 49 people of east");
            assertThatThrownBy(() -> link(store, "east", IntStream.range(0, 100).map(row -> 1 + row % 2)))
                    .hasMessageContaining("has only 2 people of east");
            assertThatThrownBy(() -> link(store, "east", IntStream.concat(IntStream.of(SOUTH), IntStream.of(6001))))
                    .hasMessageContaining("differs in only 1 people between east and south");
            // Misses and further loans of the same people hide nobody.
            IntStream padded = IntStream.range(0, 600).map(row -> row < 98 ? 6007 + 7 * (row / 2) : 7 * row);
            assertThatThrownBy(() -> link(store, "south", IntStream.concat(IntStream.of(SOUTH), padded)))
                    .hasMessageContainingAll("bureau@south@people", "49 rows");
            assertThat(store.current()).isSameAs(before);

            link(store, "east", IntStream.range(0, 500).map(row -> 7 * row));
            link(store, "twin", IntStream.of(SOUTH));
        }
    }

    @Test
    void soIsThePartnersPublicationThatChangesAFewPeopleOfOneRange() throws IOException {
        Set<Integer> borrowing = IntStream.concat(
                        IntStream.of(NORTH), IntStream.concat(IntStream.of(SOUTH), IntStream.of(WEST)))
                .boxed()
                .collect(Collectors.toSet());
        int one = IntStream.of(SOUTH).filter(KNOWN).findFirst().orElseThrow();
        try (SiteStore store = linked()) {
            Path without = export("without", KNOWN.and(person -> borrowing.contains(person) && person != one));

            assertThatThrownBy(() -> store.publishAndReport(without, DroppedRows.ALLOW))
                    .hasMessageContaining("TOO_FEW_ROWS");

            store.publishAndReport(export("strangers", KNOWN.and(borrowing::contains)), DroppedRows.ALLOW);
            assertThat(cellsOf(store.current())).containsExactly(leftJoin(KNOWN, NORTH, SOUTH, WEST));
        }
    }

    @Test
    void underApprovalsAChangeThatNoPrivateMatchCouldPassIsRefusedAtOnce() throws IOException {
        needsApprovals = true;
        try (SiteStore store = SiteStore.open(settings(), Map.of(BUREAU, withFlag(3000, 0)))) {
            try (Pin pin = store.pinCurrent()) {
                link(store, "north", IntStream.range(0, 1000), store.linking().peopleOf(pin, BUREAU));
            }
            Snapshot before = store.current();

            // No row changes in both columns, so neither column's change hides the other's.
            RowSource changed = table(
                    3500, person -> person + person % 2, person -> person < 500 && person % 2 == 0 ? 1 : person % 2);
            assertThatThrownBy(() -> store.publish(Map.of(BUREAU, changed)))
                    .hasMessageContainingAll("bureau@north", "has 0 of 50");
            assertThat(store.current()).isSameAs(before);

            store.publish(Map.of(BUREAU, withFlag(3500, 0)));
            assertThat(store.current().isLinked(BUREAU)).isFalse();
        }
    }

    @Test
    void rowsThatALenderAddsAmongItsOldOnesAreAllNew() throws IOException {
        needsApprovals = true;
        try (SiteStore store = SiteStore.open(settings(), Map.of(BUREAU, withFlag(3000, 0)))) {
            link(store, "north", IntStream.range(0, 1000).filter(person -> person % 5 > 0));
            link(store, "north", IntStream.range(0, 1000));

            assertThat(store.current().tables().get(BUREAU).history().arrivals())
                    .isEqualTo(
                            LongStream.range(0, 200).map(row -> 5 * row).boxed().toList());
        }
    }

    @Test
    void newScoresForTheSamePeopleNeedNoNewRowsButKeepOnlyTheEdgesThatManyHaveCrossed() throws IOException {
        needsApprovals = true;
        try (SiteStore store = SiteStore.open(settings(), Map.of(BUREAU, withFlag(3000, 0)))) {
            link(store, "north", IntStream.range(0, 1000));

            store.publish(Map.of(BUREAU, withFlag(3000, 60)));
            assertThat(historyIn(store))
                    .isEqualTo(RowHistory.FIRST.withEdges(Map.of("score", new Crossings.Span(49, 1010))));

            store.publish(Map.of(BUREAU, withFlag(3000, 61)));
            assertThat(historyIn(store).edges()).containsEntry("score", Crossings.Span.NONE);
        }
        try (SiteStore store = open()) {
            assertThat(historyIn(store).edges()).containsEntry("score", Crossings.Span.NONE);
        }
    }

    @Test
    void onlyThePeopleWithNewScoresHideThemAndTheyHideNoEarlierChange() throws IOException {
        needsApprovals = true;
        try (SiteStore store = SiteStore.open(settings(), Map.of(BUREAU, withFlag(3000, 0)))) {
            link(store, "north", IntStream.range(0, 1000));
            link(store, "north", IntStream.range(0, 1200));

            store.publish(Map.of(BUREAU, table(3000, person -> person + 100 * (person % 2), person -> person % 2)));
            assertThat(historyIn(store).arrivals())
                    .isEqualTo(LongStream.range(500, 600)
                            .map(half -> 2 * half + 1)
                            .boxed()
                            .toList());
        }
    }

    @Test
    void newScoresDoNotHideAFewPeopleWhoComeWithThem() throws IOException {
        needsApprovals = true;
        try (SiteStore store = SiteStore.open(settings(), Map.of(BUREAU, withFlag(3000, 0)))) {
            link(store, "north", IntStream.range(2000, 3003));

            assertThatThrownBy(() -> store.publish(Map.of(BUREAU, withFlag(3500, 60))))
                    .hasMessageContainingAll("TOO_FEW_ROWS", "bureau@north");
        }
    }

    @Test
    void aRangeStaysForAsLongAsItsLenderServesThatVersion() throws IOException {
        SiteId south = new SiteId("south");
        DataVersion first = new DataVersion("v" + SOUTH.length);
        int[] more = IntStream.concat(IntStream.of(SOUTH), IntStream.range(6000, 6100))
                .toArray();
        IntPredicate kept = person -> person % 5 > 0;
        try (SiteStore store = linked()) {
            link(store, "south", IntStream.of(more), "", first);
            store.publishAndReport(export("fewer", kept), DroppedRows.ALLOW);
        }
        OrphanedFiles.delete(new Disks(root).state(), Set.of());

        try (SiteStore store = open()) {
            Set<SiteId> included = Set.of(south, new SiteId("west"));
            assertThat(cellsOf(store.current())).containsExactly(leftJoin(kept, NORTH, more, WEST));
            try (Pin pin = store.pin(store.current().versionAmong(included, Map.of(south, first)))
                    .orElseThrow()) {
                assertThat(cellsOf(pin.snapshot())).containsExactly(leftJoin(kept, SOUTH, WEST));
                assertThat(cellsOf(pin.snapshot().byLender().get(south))).containsExactly(leftJoin(kept, SOUTH));
            }
            assertThat(store.pin(store.current().version().narrowedTo("a")))
                    .as("both of one lender's")
                    .isEmpty();

            store.linking().follow(south, LenderVersions.only(new DataVersion("v" + more.length)));
            assertThat(store.current().versionAmong(included, Map.of(south, first)))
                    .isEqualTo(store.current().versionAmong(included, Map.of()));
        }
    }

    @Test
    void versionsAreLinkedOldestFirstAndOneThatWasPassedOverStaysSo() throws IOException {
        List<DataVersion> served = Stream.of("v1", "v" + SOUTH.length, "v2", "v3")
                .map(DataVersion::new)
                .toList();
        try (SiteStore store = linked()) {
            assertThat(store.linking().lacking(BUREAU, new SiteId("south"), Disks.LOANS, new LenderVersions(served)))
                    .isEqualTo(served.subList(2, 4));
        }
    }

    @Test
    void aLendersErasureTakesItsRangeOutOfEveryVersionBeforeItIsLinkedAgain() throws IOException {
        try (SiteStore store = linked()) {
            store.keepOldVersions(2);
            store.linking()
                    .follow(new SiteId("south"), LenderVersions.only(new DataVersion("0".repeat(24)).afterErasures(1)));

            assertThat(store.versions()).hasSize(1);
            assertThat(cellsOf(store.current())).containsExactly(leftJoin(KNOWN, NORTH, WEST));
            assertThat(store.current().links().lacksRangeFor(Set.of(new SiteId("south")), Set.of(BUREAU)))
                    .isTrue();
        }
    }

    @Test
    void anErasureThatLeavesARangeTooFewPeopleGoesThroughAndKeepsThatRangeFromJobs() throws IOException {
        SiteId east = new SiteId("east");
        int[] fifty = IntStream.range(6100, 7000).filter(KNOWN).limit(50).toArray();
        IntPredicate kept = KNOWN.and(person -> person != fifty[0]);
        try (SiteStore store = linked()) {
            link(store, "east", IntStream.of(fifty));
            store.publish(PublishRequest.of(export("fewer", kept), PublishRequest.Mode.ERASE));

            assertThat(cellsOf(store.current())).containsExactly(leftJoin(kept, NORTH, SOUTH, WEST));
            assertThat(store.current().links().lacksRangeFor(Set.of(east), Set.of(BUREAU)))
                    .isTrue();
            assertThatThrownBy(() -> link(store, "east", IntStream.of(fifty))).hasMessageContaining("only 49 people");
        }
    }

    /** The person has left the partner's rows before, and the range waits for a private match with its earlier rows. */
    @Test
    void aPartnersErasureLeavesAPrivateRangeNeitherThePersonsCellsNorItsHash() throws IOException {
        Disks disks = new Disks(root);
        List<Path> both = List.of(disks.state(), disks.marks());
        Set<Long> traces = new HashSet<>(Traces.hashOf(7));
        traces.add(Double.doubleToLongBits(7.123));
        try (SiteStore store = SiteStore.open(
                settings(), Map.of(BUREAU, Borrowers.rows(IntStream.range(0, 900), person -> person + 0.123)))) {
            try (Pin pin = store.pinCurrent()) {
                link(store, "north", IntStream.range(0, 500), store.linking().peopleOf(pin, BUREAU));
            }
            Map<DatasetName, RowSource> fewer =
                    Map.of(BUREAU, Borrowers.rows(IntStream.range(100, 900), person -> person + 0.123));
            store.publish(fewer);
            store.upkeep(0);
            assertThat(Traces.in(both, traces, _ -> true)).isNotEmpty();

            store.erase(fewer);
            assertThat(Traces.in(both, traces, _ -> true)).isEmpty();
        }
    }

    @Test
    void afterAWithdrawalOnlyTheSameRangeIsServedAtOnce() throws IOException {
        needsApprovals = true;
        SiteId north = new SiteId("north");
        try (SiteStore store = SiteStore.open(settings(), Map.of(BUREAU, withFlag(3000, 0)))) {
            link(store, "north", IntStream.range(0, 1000));
            link(store, "north", IntStream.range(0, 1200));
            store.linking().deleteRangesOf(north);
            link(store, "north", IntStream.range(0, 1200));
            assertThat(isServedIn(store)).isTrue();
            assertThat(historyIn(store).batches()).containsExactly(0L, 1000L);

            for (int times = 0; times < 2; times++) {
                store.linking().deleteRangesOf(north);
                link(store, "north", IntStream.range(1, 1200));
                assertThat(isServedIn(store)).isFalse();
            }
            link(store, "north", IntStream.range(1, 1400));
            assertThat(isServedIn(store)).isTrue();
        }
    }

    @Test
    void goingBackToARangeThatAnErasureClosedLeavesItClosed() throws IOException {
        needsApprovals = true;
        try (SiteStore store = SiteStore.open(
                settings(), Map.of(BUREAU, Borrowers.rows(IntStream.range(0, 3000), person -> person)))) {
            link(store, "north", IntStream.range(0, 1000));
            store.erase(Map.of(BUREAU, Borrowers.rows(IntStream.range(1, 3000), person -> person)));
            link(store, "north", IntStream.range(200, 1300));
            assertThat(isServedIn(store)).isTrue();

            link(store, "north", IntStream.range(0, 1000));
            assertThat(isServedIn(store)).isFalse();
        }
    }

    @Test
    @KnownIssue(
            value = "LK30: an erasure forgets the earlier versions of its own dataset and ranges",
            symptom = "the first range less one person is served")
    void goingBackBeyondAnErasureDoesNotGiveTheErasedRow() throws IOException {
        needsApprovals = true;
        try (SiteStore store = SiteStore.open(
                settings(), Map.of(BUREAU, Borrowers.rows(IntStream.range(0, 3000), person -> person)))) {
            link(store, "north", IntStream.range(0, 1000));
            link(store, "north", IntStream.range(200, 1300));
            store.erase(Map.of(BUREAU, Borrowers.rows(IntStream.range(1, 3000), person -> person)));

            link(store, "north", IntStream.range(0, 1000));
            assertThat(isServedIn(store))
                    .as("the first range less one person is served")
                    .isFalse();
        }
    }

    private static boolean isServedIn(SiteStore store) {
        return store.current().tables().get(BUREAU).changes(Changes.WHOLE).isServed();
    }

    @Test
    void aLendersErasureLeavesThePartnerTheHistoryOfEveryOtherRange() throws IOException {
        try (SiteStore store = linked()) {
            link(store, "north", IntStream.concat(IntStream.of(NORTH), IntStream.range(6000, 6100)));
            store.linking()
                    .follow(new SiteId("south"), LenderVersions.only(new DataVersion("0".repeat(24)).afterErasures(1)));

            assertThatThrownBy(() -> link(store, "north", IntStream.concat(IntStream.of(NORTH), IntStream.of(7001))))
                    .hasMessageContaining("differs from an earlier version in 1 rows");
        }
    }

    @Test
    void aLendersThresholdBindsItsRangeAndItsTermsCountOnlyWhileBothDisksAgree() throws IOException {
        SiteId east = new SiteId("east");
        Disks disks = new Disks(root);
        try (SiteStore store = open()) {
            store.linking()
                    .adopt(east, LinkWire.Terms.newBuilder().setThreshold(60).build());
            disks.copy(disks.marks(), root.resolve("old"));
            store.linking()
                    .adopt(
                            east,
                            LinkWire.Terms.newBuilder()
                                    .setThreshold(500)
                                    .addAnalysts("*")
                                    .addDatasets("*")
                                    .build());
            assertThatThrownBy(() -> link(store, "east", IntStream.range(0, 400)))
                    .hasMessageContaining("at least 500");
            link(store, "east", IntStream.range(0, 700));
        }
        try (SiteStore store = open()) {
            assertThat(objectionIn(store)).isEmpty();
        }
        disks.copy(root.resolve("old"), disks.marks());
        try (SiteStore store = open()) {
            assertThat(objectionIn(store)).contains(Refusal.LINK_PENDING);
        }
    }

    private static Optional<Refusal> objectionIn(SiteStore store) {
        return store.linking().terms().objectionTo(new AnalystId("ada"), Set.of(), store.current(), Set.of(BUREAU));
    }

    private static RowHistory historyIn(SiteStore store) {
        return store.current().tables().get(BUREAU).history();
    }

    private static RowSource withFlag(int people, double shift) {
        return table(people, person -> person + shift, person -> person % 2);
    }

    /** The keys are the borrowers. */
    private static RowSource table(int people, IntToDoubleFunction score, IntToDoubleFunction flag) {
        return RowSource.of(Schema.numeric(List.of("score", "flag")), sink -> {
            for (int person = 0; person < people; person++) {
                sink.accept(person, new double[] {score.applyAsDouble(person), flag.applyAsDouble(person)}, 0);
            }
        });
    }

    @Test
    void aPersonsRowsAreCountedOverAllTheRangesOfAJob() throws IOException {
        try (SiteStore store = open()) {
            link(store, "north", IntStream.concat(IntStream.range(0, 100), IntStream.of(1)));
            link(store, "south", IntStream.concat(IntStream.range(100, 200), IntStream.of(1)));

            assertThat(store.current().withEachLender())
                    .extracting(rows -> rows.rowsPerPerson(List.of(BUREAU)))
                    .containsExactly(4, 2, 1);
            assertThatThrownBy(() ->
                            link(store, "west", IntStream.range(200, 500).map(row -> row < 326 ? 1 : row)))
                    .hasMessageContaining("one borrower has 129 rows");
        }
    }

    /** Whole numbers are stored by columns, and random ones by rows. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noWayOfReadingALendersTableGivesItsBorrowers(boolean compresses) throws IOException {
        int cols = 40;
        int width = cols + BorrowerColumns.COUNT;
        double[] cells = new Random(4)
                .doubles(1500L * width)
                .map(cell -> compresses ? Math.rint(9 * cell) : cell)
                .toArray();
        IntStream.range(0, 1500)
                .forEach(row -> Arrays.fill(cells, row * width + cols, (row + 1) * width, 1e9 + row * 4096));
        Schema visible = Schema.numeric(
                IntStream.range(0, cols).mapToObj(col -> "c" + col).toList());
        RowSource rows = RowSource.of(BorrowerColumns.after(visible), sink -> {
            for (int row = 0; row < 1500; row++) {
                sink.accept(row, cells, row * width);
            }
        });
        try (SiteStore store = new Disks(root).open(rows);
                BlockBuffer buffer = new BlockBuffer()) {
            StoredTable table = (StoredTable) store.current().tables().get(Disks.LOANS);
            assertThat(table.holding().schema()).isEqualTo(visible);
            assertThat(table.block(1).toArray(ValueLayout.JAVA_DOUBLE))
                    .containsExactly(IntStream.range(1024 * width, cells.length)
                            .filter(at -> at % width < cols)
                            .mapToDouble(at -> cells[at])
                            .toArray());
            assertThat(table.checksum(1))
                    .isEqualTo(Checksum.of(table.read(1, buffer).asByteBuffer()));

            BlockReader reader = table.open(0, ColumnSets.of(3), buffer);
            reader.rows(ColumnSets.of(3), 100, 50, MemorySegment.NULL);
            MemorySegment tile = reader.rows(ColumnSets.of(39), 100, 50, MemorySegment.NULL);
            assertThat(tile.getAtIndex(ValueLayout.JAVA_DOUBLE, 7 * cols + 3)).isEqualTo(cells[107 * width + 3]);
            assertThat(tile.getAtIndex(ValueLayout.JAVA_DOUBLE, 7 * cols + 39)).isEqualTo(cells[107 * width + 39]);
        }
    }

    @Test
    void withoutAColumnOfBorrowersTheKeysAreLinked() throws IOException {
        RowSource keyed = RowSource.of(Schema.numeric(List.of("x")), sink -> {
            for (int person : IntStream.range(0, 6000).filter(KNOWN).toArray()) {
                sink.accept(person, new double[] {valueOf(person)}, 0);
            }
        });
        try (SiteStore store = SiteStore.open(new Disks(root).settings(Duration.ZERO), Map.of(BUREAU, keyed))) {
            link(store, "north", IntStream.of(NORTH));

            assertThat(cellsOf(store.current())).containsExactly(leftJoin(KNOWN, NORTH));
        }
    }

    private SiteStore linked() throws IOException {
        SiteStore store = open();
        link(store, "west", IntStream.of(WEST));
        link(store, "north", IntStream.of(NORTH));
        link(store, "south", IntStream.of(SOUTH));
        return store;
    }

    private SiteStore open() throws IOException {
        return SiteStore.open(settings(), export("first", KNOWN));
    }

    private StoreSettings settings() throws IOException {
        StoreSettings plain = new Disks(root).settings(Duration.ZERO);
        return new StoreSettings(
                plain.site(),
                plain.folder(),
                plain.archiveFolder(),
                plain.keyDigestSecret(),
                plain.siteSecret(),
                plain.threshold(),
                plain.grace(),
                List.of(),
                () -> needsApprovals,
                "",
                true,
                BUREAU::equals);
    }

    private Path export(String name, IntPredicate people) throws IOException {
        Path folder = Files.createDirectories(root.resolve(name));
        Files.writeString(folder.resolve("bureau.schema.json"), "{\"borrower\": \"id\"}");
        Files.writeString(
                folder.resolve("bureau.csv"),
                IntStream.range(0, 8000)
                        .filter(people)
                        .mapToObj(person -> person + "," + valueOf(person) + "\n")
                        .collect(Collectors.joining("", "id,x\n", "")));
        return folder;
    }

    private static double valueOf(int person) {
        return person * 37 % 1009 + 0.5;
    }

    private static double[] leftJoin(IntPredicate known, int[]... lenders) {
        return Arrays.stream(lenders)
                .flatMapToInt(IntStream::of)
                .boxed()
                .flatMapToDouble(
                        person -> known.test(person) ? DoubleStream.of(valueOf(person), 1) : DoubleStream.of(-1, 0))
                .toArray();
    }

    /** With -1 for a missing cell. */
    private static double[] cellsOf(Snapshot snapshot) {
        Table table = snapshot.tables().get(BUREAU);
        return IntStream.range(0, table.blocks())
                .boxed()
                .flatMapToDouble(block -> DoubleStream.of(table.block(block).toArray(ValueLayout.JAVA_DOUBLE)))
                .map(cell -> Double.isNaN(cell) ? -1 : cell)
                .toArray();
    }
}
