package org.larkspur.site.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.Release;
import org.larkspur.site.store.Declarations;
import org.larkspur.site.store.LenderVersions;
import org.larkspur.site.store.OrphanedFiles;
import org.larkspur.site.store.People;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.PublishRequest;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StoreSettings;
import org.larkspur.site.store.Traces;
import org.larkspur.site.store.WantedView;

/** On stores of format 7, as its release wrote them: see {@code WriteLinkedStores.java} among the resources. */
class CountErasuresTest implements Declarations {
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final DatasetName BUREAU = new DatasetName("bureau");
    private static final SiteId NORTH = new SiteId("north");

    @TempDir
    Path root;

    private List<DataVersion> versions;
    private LenderVersions lent;

    @BeforeEach
    void unpack() throws IOException {
        StoreMigrationTest.unpack(7, root);
        versions = Files.readAllLines(root.resolve("versions.txt")).stream()
                .map(DataVersion::new)
                .toList();
        lent = new LenderVersions(versions.subList(0, 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLenderKeepsItsVersionsItsViewsAndItsWaitingRowsAfterAnErasure(boolean losesItsStateDisk) throws IOException {
        if (losesItsStateDisk) {
            OrphanedFiles.delete(root.resolve("north/state"), Set.of());
        }
        open("north").close();
        try (SiteStore store = open("north")) {
            store.upkeep(0);
            assertThat(store.linking().toLend()).isEqualTo(lent);
            assertThat(rowsByTerm(store)).isEqualTo(599);
            assertThat(root.resolve("north/marks/last-erasure")).doesNotExist();

            assertThat(store.append(loans(810, 1000)).summary()).contains("809 rows before", "whole book: serving");
            assertThat(rowsByTerm(store)).isEqualTo(599);
            assertThat(store.publish(PublishRequest.of(loans(2, 1000), PublishRequest.Mode.ERASE))
                            .version()
                            .erasures())
                    .isOne();
        }
    }

    @Test
    void goingBackToOneOfItsVersionsWithdrawsTheLaterRows() throws IOException {
        try (SiteStore store = open("north")) {
            store.keepOldVersions(2);
            Path wrong = loans(1, 1200);
            Files.writeString(
                    wrong.resolve("loans.csv"),
                    Files.readString(wrong.resolve("loans.csv")).replaceAll("(?m)^(11..,\\d+),0$", "$1,2"));
            store.publish(wrong);
            assertThat(rowsByTerm(store)).isEqualTo(1199);

            store.publish(PublishRequest.of(loans(1, 800), PublishRequest.Mode.REPLACE_WITH_DROPS));
            assertThat(rowsByTerm(store)).isEqualTo(599);
        }
    }

    @Test
    void aLenderFindsInItsLogThePartnersThatItMustTellOfAWithdrawal() throws IOException {
        try (BoundaryLog log = BoundaryLog.open(NORTH, root.resolve("north/log"), root.resolve("north/log-copy"))) {
            log.append(List.of(
                            Release.control("credit", Release.LINK_OPT_IN, new byte[0]),
                            Release.control("phones", "keep-alive", new byte[0])))
                    .join();
        }
        try (SiteStore store = open("north")) {
            assertThat(store.linking().keepers().has(new SiteId("credit"))).isTrue();
            assertThat(store.linking().keepers().has(new SiteId("phones"))).isFalse();
        }
    }

    @Test
    void aPartnerKeepsItsVersionAndTheRangeOfEachView() throws IOException {
        try (SiteStore store = open("credit")) {
            store.linking().follow(NORTH, lent);

            assertThat(store.current().version()).isEqualTo(versions.getLast());
            assertThat(store.linking().lacking(BUREAU, NORTH, LOANS, lent)).isEmpty();
            try (Pin pin = store.pin(store.current().versionAmong(Set.of(NORTH), Map.of(NORTH, versions.getFirst())))
                    .orElseThrow()) {
                assertThat(pin.snapshot().tables().get(BUREAU).rows()).isEqualTo(599);
            }
            assertThat(root.resolve("credit/state/links")).doesNotExist();

            store.linking().follow(NORTH, LenderVersions.only(new DataVersion("later")));
            assertThat(store.current().version().erasures())
                    .as("an ordinary publication is no erasure")
                    .isZero();
        }
    }

    @Test
    void aPartnerThatWasDownForAnErasureStillMakesIt() throws IOException {
        assertThat(Traces.in(List.of(root.resolve("late")), Traces.hashOf(0), _ -> true))
                .isNotEmpty();
        try (SiteStore store = open("late")) {
            store.linking().follow(NORTH, lent);
            assertThat(store.current().isLinked(BUREAU)).isFalse();
        }
        try (SiteStore store = open("late");
                SiteStore lender = open("north")) {
            store.keepOldVersions(2);
            for (DataVersion version : store.linking().lacking(BUREAU, NORTH, LOANS, lent)) {
                try (Pin pin = lender.pin(version).orElseThrow()) {
                    var keys = pin.snapshot().tables().get(LOANS).holding().keys();
                    store.linking()
                            .link(
                                    BUREAU,
                                    new People.Lent(NORTH, LOANS, version, keys, ""),
                                    lender.linking().borrowersOf(pin, LOANS),
                                    lent);
                }
            }
            assertThat(store.current().tables().get(BUREAU).rows()).isEqualTo(799);
            assertThat(Traces.in(List.of(root.resolve("late")), Traces.hashOf(0), _ -> true))
                    .isEmpty();
        }
    }

    private static long rowsByTerm(SiteStore store) {
        try (Pin pin = store.pinAnswering(_ -> Set.of(WantedView.allOf("loans.term")), Set.of(LOANS))) {
            return pin.snapshot().tables().get(LOANS).rows();
        }
    }

    private Path loans(int first, int end) throws IOException {
        Stream<String> rows = IntStream.range(first, end)
                .mapToObj(key -> "%d,%d,%d".formatted(key, key * 7919 % 10007, key < 610 ? key % 2 * 2 : 0));
        return Files.write(
                        Files.createTempDirectory(root, "export").resolve("loans.csv"),
                        Stream.concat(Stream.of("key,amount,term"), rows).toList())
                .getParent();
    }

    private SiteStore open(String site) throws IOException {
        Secret secret = new Secret(root.resolve("secret"));
        Path own = root.resolve(site);
        return StoreMigration.open(
                new StoreSettings(
                        new SiteId(site),
                        own.resolve("state"),
                        own.resolve("marks"),
                        secret,
                        secret,
                        () -> 50,
                        Duration.ZERO,
                        Stream.of(own.resolve("log")).filter(Files::exists).toList(),
                        () -> true,
                        "",
                        true,
                        BUREAU::equals,
                        () -> this),
                Files.createDirectories(root.resolve("no-source")));
    }

    @Override
    public Optional<List<Double>> cutsOf(DatasetName dataset, String column) {
        return Optional.of(List.of(1.0)).filter(_ -> column.equals("term"));
    }

    @Override
    public Set<String> outcomesOf(DatasetName dataset) {
        return Set.of();
    }

    @Override
    public int bins() {
        return 8;
    }
}
