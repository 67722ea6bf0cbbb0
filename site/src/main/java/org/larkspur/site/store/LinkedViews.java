package org.larkspur.site.store;

import java.io.IOException;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.RowAlignment;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.site.store.Publication.Part;

/**
 * One publication of a partner, as jobs see it that include different lenders. A linked dataset has the ranges of the job's lenders and
 * no others. Each choice of lenders is a snapshot with a version's name of its own, so nothing that is kept by version can mix two.
 * That name ends in a hexadecimal number, with a bit for each lender in the order of their names.
 */
public final class LinkedViews {
    static final LinkedViews NONE = new LinkedViews(null, List.of(), List.of());

    private static final int MOST_KEPT = 64;
    private static final int HEXADECIMAL = 16;

    /**
     * One lender's range of one dataset.
     *
     * @param content names its cells, and tells nothing of them
     */
    record Range(People.Link link, NarrowedTable cells, NarrowedTable foldHashes, String content) {
        static Range of(Part source, Part part, MappedTable stored, Secret siteSecret) throws IOException {
            Holding own = stored.holding();
            Holding hashes = new Holding(own.site(), KeyHashes.NAME, List.of("hash"), own.rows(), 0, own.keys());
            return new Range(
                    part.people().link().orElseThrow(),
                    NarrowedTable.hidingBorrowers(stored, part.people().rowsPerPerson()),
                    new NarrowedTable(stored, stored.cols() - 1, hashes, 1),
                    HexFormat.of()
                            .formatHex(siteSecret.derive("range " + source.dataset() + " "
                                    + part.table().hex())));
        }
    }

    private final Snapshot unlinked;
    private final List<Range> ranges;
    private final List<People.Link> stale;
    private final List<SiteId> lenders;
    private final BigInteger all;

    /** Rules remember what they have found by table, so the snapshots that every step needs are made only once. */
    private final Map<BigInteger, Snapshot> lasting = new HashMap<>();

    private final SequencedMap<BigInteger, Snapshot> recent = new LinkedHashMap<>();

    /**
     * @param unlinked the publication's other datasets
     * @param stale the ranges that wait for a private match
     */
    LinkedViews(Snapshot unlinked, List<Range> ranges, List<People.Link> stale) {
        this.stale = List.copyOf(stale);
        this.unlinked = unlinked;
        this.ranges = List.copyOf(ranges);
        this.lenders = ranges.stream()
                .map(range -> range.link.lender())
                .distinct()
                .sorted()
                .toList();
        this.all = BigInteger.ONE.shiftLeft(lenders.size()).subtract(BigInteger.ONE);
    }

    /** Whether a job of these sites would lack the range of one of them. */
    public boolean lacksRangeFor(Set<SiteId> included, Set<DatasetName> datasets) {
        return stale.stream().anyMatch(link -> included.contains(link.lender()) && datasets.contains(link.dataset()));
    }

    /** How many have a range of it, whether or not a job includes them. */
    long lendersOf(DatasetName dataset) {
        return Stream.concat(ranges.stream().map(Range::link), stale.stream())
                .filter(link -> link.dataset().equals(dataset))
                .count();
    }

    Snapshot whole() {
        return snapshotOf(all);
    }

    DataVersion versionAmong(DataVersion version, Set<SiteId> included) {
        BigInteger chosen = BigInteger.ZERO;
        for (int at = 0; at < lenders.size(); at++) {
            chosen = included.contains(lenders.get(at)) ? chosen.setBit(at) : chosen;
        }
        return lenders.isEmpty() ? version : nameOf(chosen);
    }

    Optional<Snapshot> snapshotOf(DataVersion name) {
        return Optional.of(name)
                .filter(_ -> !lenders.isEmpty() && name.narrowing().matches("[0-9a-f]+"))
                .map(this::chosenIn)
                .filter(chosen -> nameOf(chosen.and(all)).equals(name))
                .map(this::snapshotOf);
    }

    SortedMap<SiteId, Snapshot> byLender(DataVersion version) {
        SortedMap<SiteId, Snapshot> alone = new TreeMap<>();
        for (int at = 0; at < lenders.size(); at++) {
            if (chosenIn(version).testBit(at)) {
                alone.put(lenders.get(at), snapshotOf(BigInteger.ZERO.setBit(at)));
            }
        }
        return alone;
    }

    private BigInteger chosenIn(DataVersion name) {
        return name.narrowing().isEmpty() ? all : new BigInteger(name.narrowing(), HEXADECIMAL);
    }

    private DataVersion nameOf(BigInteger chosen) {
        return chosen.equals(all) ? unlinked.version() : unlinked.version().narrowedTo(chosen.toString(HEXADECIMAL));
    }

    private synchronized Snapshot snapshotOf(BigInteger chosen) {
        if (chosen.equals(all) || chosen.bitCount() == 1) {
            return lasting.computeIfAbsent(chosen, this::make);
        }
        Snapshot snapshot = recent.computeIfAbsent(chosen, this::make);
        recent.putLast(chosen, snapshot);
        if (recent.size() > MOST_KEPT) {
            recent.pollFirstEntry();
        }
        return snapshot;
    }

    /** A dataset that has none of these lenders' ranges is left out. */
    private Snapshot make(BigInteger chosen) {
        Map<DatasetName, Table> tables = new HashMap<>(unlinked.tables());
        Map<KeyDigest, Table> keyHashes = new HashMap<>(unlinked.keyHashes());
        Map<DatasetName, List<Range>> byDataset = lenders.stream()
                .filter(lender -> chosen.testBit(lenders.indexOf(lender)))
                .flatMap(lender ->
                        ranges.stream().filter(range -> range.link.lender().equals(lender)))
                .collect(Collectors.groupingBy(range -> range.link.dataset(), TreeMap::new, Collectors.toList()));
        byDataset.forEach((dataset, own) -> {
            Holding holding = own.getFirst()
                    .cells
                    .holding()
                    .linkedTo(own.stream().map(this::alignmentOf).toList());
            Holding hashes =
                    new Holding(holding.site(), KeyHashes.NAME, List.of("hash"), holding.rows(), 0, holding.keys());
            int most = (int) Math.min(
                    own.getFirst().link.rowsPerPersonInAll(),
                    own.stream().mapToLong(range -> range.cells.rowsPerPerson()).sum());
            tables.put(dataset, stacked(holding, own, Range::cells, most));
            keyHashes.putIfAbsent(holding.keys(), stacked(hashes, own, Range::foldHashes, 1));
        });
        return new Snapshot(nameOf(chosen), tables, keyHashes, this);
    }

    private static Table stacked(Holding holding, List<Range> own, Function<Range, NarrowedTable> columns, int most) {
        return new StackedTable(holding, own.stream().map(columns).toList(), most);
    }

    /** A product may read any dataset beside this one, so the content is that of all the lender's ranges. */
    private RowAlignment.Linked alignmentOf(Range range) {
        List<String> contents = ranges.stream()
                .filter(other -> other.link.lender().equals(range.link.lender()))
                .map(Range::content)
                .toList();
        return new RowAlignment.Linked(
                range.link.lender(),
                0,
                range.cells.rows(),
                range.link.lent().follows(),
                range.link.lent().keys(),
                range.link.lent().version(),
                Sha256.hex(contents.toString()).substring(0, 32));
    }
}
