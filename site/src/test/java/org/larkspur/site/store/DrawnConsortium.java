package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.store.Borrowers.BUREAU;
import static org.larkspur.site.store.Disks.LOANS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.larkspur.algebra.catalog.RowAlignment;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;

/**
 * The real stores of two lenders and a partner, all under approvals. A seed draws their publications, erasures, withdrawals, restarts and
 * old disks, and when the sites get to link. After each step, every answer is compared with the exports that an oracle has kept.
 */
final class DrawnConsortium implements AutoCloseable {
    private final Random random;
    private final List<DrawnLender> lenders;
    private final Disks disks;
    private final SortedMap<Long, Double> scores = new TreeMap<>();
    private final Map<Long, Set<Long>> pastScores = new HashMap<>();
    private final Set<Long> erasedScores = new HashSet<>();
    /** The hashes of the borrowers that the lenders have erased or withdrawn, as far as the partner has heard. */
    private final Map<DrawnLender, Set<Long>> unlent = new HashMap<>();

    /** Each as its people's scores. */
    private final Set<Set<Double>> servedRanges = new HashSet<>();

    private final List<String> steps = new ArrayList<>();
    private SiteStore partner;
    private long erasures;

    DrawnConsortium(Path root, int seed) throws IOException {
        random = new Random(1_000_003L * seed);
        boolean hasPeriods = seed % 2 == 1;
        lenders = List.of(
                new DrawnLender(root, "north", 811_000_000_000L, 0, hasPeriods, random),
                new DrawnLender(root, "south", 822_000_000_000L, 2, hasPeriods, random));
        disks = new Disks(root.resolve("credit"));
        lenders.stream()
                .flatMapToLong(
                        lender -> LongStream.range(lender.firstKey, lender.firstKey + DrawnLender.MOST_LOANS / 2))
                .filter(person -> person % 9 > 0)
                .forEach(person -> scores.put(person, scoreOf(person)));
        openPartner();
        for (DrawnLender lender : lenders) {
            link(lender);
            lender.check();
        }
    }

    void step() throws IOException {
        try {
            draw(lenders.get(random.nextInt(lenders.size())));
            for (DrawnLender lender : lenders) {
                lender.check();
                if (random.nextInt(4) > 0) {
                    steps.add("link " + lender.id);
                    link(lender);
                }
            }
            checkPartner();
        } catch (AssertionError | IOException | RuntimeException e) {
            throw new AssertionError("after " + steps + ": " + e.getMessage(), e);
        }
    }

    private interface Action {
        void run() throws IOException;
    }

    private void draw(DrawnLender lender) throws IOException {
        switch (random.nextInt(20)) {
            case 0, 1 -> take(lender.id + " goes back", lender::goBack);
            case 2, 3 ->
                take(lender.id + " erases a loan", () -> {
                    forgetEarlierRanges();
                    lender.eraseALoan();
                });
            case 4 -> take(lender.id + " erases a card", () -> eraseCard(lender));
            case 5 -> take(lender.id + " adds cards", () -> lender.addCards(false));
            case 6 -> take(lender.id + " adds many", lender::addMany);
            case 7 -> take(lender.id + " withdraws", () -> withdraw(lender));
            case 8 -> take("new scores", this::refresh);
            case 10, 11 -> take(lender.id + " takes back a wrong export", lender::publishAndTakeBack);
            case 9 -> take("the partner erases", this::erasePerson);
            default -> take(lender.id + " rolls", lender::roll);
        }
        if (random.nextInt(4) == 0) {
            lender.site.close();
            take(lender.id + " restarts", () -> swapMarks(lender.site.disks));
            lender.restart();
        } else if (random.nextInt(6) == 0) {
            partner.close();
            take("the partner restarts", () -> swapMarks(disks));
            openPartner();
        }
    }

    private void take(String name, Action action) throws IOException {
        steps.add(name);
        action.run();
    }

    /** The site comes back with the mark disk of its first restart. Rows from a program have no copy there, so the other disk stays. */
    private void swapMarks(Disks own) throws IOException {
        Path old = own.root().resolve("old-marks");
        if (Files.notExists(old)) {
            own.copy(own.marks(), old);
        } else if (random.nextBoolean()) {
            steps.add("with old marks");
            own.copy(old, own.marks());
        }
    }

    private void openPartner() throws IOException {
        StoreSettings plain = disks.settings(Duration.ZERO);
        partner = SiteStore.open(
                new StoreSettings(
                        plain.site(),
                        plain.folder(),
                        plain.archiveFolder(),
                        plain.keyDigestSecret(),
                        plain.siteSecret(),
                        () -> DrawnLender.THRESHOLD,
                        Duration.ZERO,
                        List.of(),
                        () -> true,
                        "",
                        true,
                        BUREAU::equals),
                Map.of(BUREAU, rowsOf(scores)));
        partner.keepOldVersions(2);
    }

    private double scoreOf(long person) {
        double score = 300 + 600 * random.nextDouble();
        pastScores.computeIfAbsent(person, _ -> new HashSet<>()).add(Double.doubleToLongBits(score));
        return score;
    }

    private static RowSource rowsOf(SortedMap<Long, Double> people) {
        return RowSource.of(Schema.numeric(List.of("score")), sink -> {
            for (Map.Entry<Long, Double> person : people.entrySet()) {
                sink.accept(person.getKey(), new double[] {person.getValue()}, 0);
            }
        });
    }

    private void refresh() throws IOException {
        SortedMap<Long, Double> fresh = new TreeMap<>(scores);
        fresh.replaceAll((person, _) -> scoreOf(person));
        try {
            partner.publish(Map.of(BUREAU, rowsOf(fresh)));
            scores.putAll(fresh);
        } catch (ImportException refused) {
            assertThat(refused).hasMessageContaining("TOO_FEW_ROWS");
        }
    }

    private void erasePerson() throws IOException {
        long person = scores.tailMap(lenders.get(random.nextInt(2)).firstKey + random.nextInt(200))
                .firstKey();
        forgetEarlierRanges();
        scores.remove(person);
        erasedScores.add(person);
        erasedScores.addAll(pastScores.get(person));
        partner.erase(Map.of(BUREAU, rowsOf(scores)));
    }

    private void eraseCard(DrawnLender lender) throws IOException {
        link(lender);
        Set<DrawnLender.Export> joined = joinedExportsOf(lender);
        forgetEarlierRanges();
        lender.addCards(true);
        link(lender);
        assertThat(joinedExportsOf(lender))
                .as("another dataset's erasure ends no join, and opens none")
                .isEqualTo(joined);
    }

    private Set<DrawnLender.Export> joinedExportsOf(DrawnLender lender) {
        Set<DrawnLender.Export> joined = new HashSet<>();
        for (DataVersion version : lender.site.store.inService()) {
            try (Pin pin = lender.site.store.pin(version).orElseThrow()) {
                if (rangeOf(lender, version)
                        .filter(range -> range.changes(Changes.WHOLE).isServed())
                        .isPresent()) {
                    joined.add(lender.exportIn(pin.snapshot()));
                }
            }
        }
        return joined;
    }

    private void withdraw(DrawnLender lender) throws IOException {
        partner.linking().deleteRangesOf(lender.id);
        Set<Long> hashes = new HashSet<>();
        LongStream.range(lender.firstKey, lender.firstKey + 200).forEach(key -> hashes.addAll(Traces.hashOf(key)));
        assertThat(rangesWith(hashes)).isEmpty();
    }

    /** As the two sites do on a call. */
    private void link(DrawnLender lender) throws IOException {
        Linking own = lender.site.store.linking();
        LenderVersions versions = own.withTables(own.toLend(), _ -> true);
        partner.linking().follow(lender.id, versions);
        Set<DataVersion> refused = new HashSet<>();
        while (true) {
            Optional<DataVersion> next = partner.linking().lacking(BUREAU, lender.id, LOANS, versions).stream()
                    .filter(version -> !refused.contains(version))
                    .findFirst();
            if (next.isEmpty()) {
                break;
            }
            try (Pin pin = lender.site.store.pin(next.get()).orElseThrow()) {
                var keys = pin.snapshot().tables().get(LOANS).holding().keys();
                partner.linking()
                        .link(
                                BUREAU,
                                new People.Lent(lender.id, LOANS, next.get(), keys, ""),
                                own.borrowersOf(pin, LOANS),
                                versions);
            } catch (ImportException tooFew) {
                assertThat(tooFew).hasMessageContaining("TOO_FEW_ROWS");
                refused.add(next.get());
            }
        }
        lender.erased.forEach(
                key -> unlent.computeIfAbsent(lender, _ -> new HashSet<>()).addAll(Traces.hashOf(key)));
        assertThat(refused.contains(versions.current())
                        || rangeOf(lender, versions.current()).isPresent())
                .as("the link is made, or refused")
                .isTrue();
    }

    /** As a job finds it that has pinned that version at the lender. */
    private Optional<Table> rangeOf(DrawnLender lender, DataVersion version) {
        Snapshot all = partner.current();
        try (Pin pin = partner.pin(all.versionAmong(Set.of(lender.id), Map.of(lender.id, version)))
                .orElseThrow()) {
            return Optional.ofNullable(pin.snapshot().tables().get(BUREAU))
                    .filter(table -> table.holding()
                            .linkOf(lender.id)
                            .map(RowAlignment.Linked::version)
                            .equals(Optional.of(version)));
        }
    }

    private void checkPartner() throws IOException {
        partner.upkeep(0);
        assertThat(partner.current().version().erasures())
                .as("counts of erasures never fall")
                .isGreaterThanOrEqualTo(erasures);
        erasures = partner.current().version().erasures();
        for (DrawnLender lender : lenders) {
            for (DataVersion version : lender.site.store.inService()) {
                try (Pin pin = lender.site.store.pin(version).orElseThrow()) {
                    double[] leftJoin = lender.exportIn(pin.snapshot()).rows.keySet().stream()
                            .flatMapToDouble(key -> scores.containsKey(key)
                                    ? DoubleStream.of(scores.get(key), 1)
                                    : DoubleStream.of(Double.NaN, 0))
                            .toArray();
                    rangeOf(lender, version)
                            .ifPresent(range ->
                                    assertThat(DrawnLender.cellsOf(range)).isEqualTo(leftJoin));
                }
            }
            joinedExportsOf(lender).forEach(this::checkFarFromEarlierRanges);
            assertThat(rangesWith(unlent.getOrDefault(lender, Set.of()))).isEmpty();
        }
        assertThat(Traces.in(List.of(disks.state(), disks.marks()), erasedScores, _ -> true))
                .isEmpty();
    }

    /** As the partner does with an erasure: see {@code LinkingTest} for the leak that this leaves. */
    private void forgetEarlierRanges() {
        servedRanges.clear();
        for (DrawnLender lender : lenders) {
            DrawnLender.Export current = lender.exportIn(lender.site.store.current());
            joinedExportsOf(lender).stream().filter(current::equals).forEach(this::checkFarFromEarlierRanges);
        }
    }

    private void checkFarFromEarlierRanges(DrawnLender.Export export) {
        Set<Double> found = export.rows.keySet().stream()
                .filter(scores::containsKey)
                .map(scores::get)
                .collect(Collectors.toSet());
        for (Set<Double> earlier : servedRanges.add(found) ? servedRanges : Set.<Set<Double>>of()) {
            long common = found.stream().filter(earlier::contains).count();
            assertThat(found.size() + earlier.size() - 2 * common)
                    .as("the people in whom two served ranges differ")
                    .isNotIn(1L, 2L);
        }
    }

    /** The sorted copy of the partner's own rows has those people, whoever lends to them. */
    private List<Path> rangesWith(Set<Long> hashes) throws IOException {
        return Traces.in(
                List.of(disks.state(), disks.marks()),
                hashes,
                file -> !file.toString().endsWith(".by-borrower"));
    }

    @Override
    public void close() {
        lenders.forEach(DrawnLender::close);
        partner.close();
    }
}
