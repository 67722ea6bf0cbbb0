package org.larkspur.site.store;

import java.io.IOException;
import java.math.BigInteger;
import java.util.Comparator;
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
import java.util.stream.IntStream;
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
 * That name ends in a hexadecimal number, with a bit for each lender in the order of their names, and then one for each earlier version
 * of a lender's that has ranges.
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

    /** The ranges of one lender that one bit stands for: its latest, or those for an earlier version. */
    private record Choice(SiteId lender, Optional<DataVersion> earlier) {
        static Choice of(People.Link link) {
            return new Choice(link.lender(), Optional.of(link.lent().version()).filter(_ -> link.slot() > 0));
        }

        boolean has(Range range) {
            return range.link.lender().equals(lender)
                    && earlier.map(range.link.lent().version()::equals).orElse(range.link.slot() == 0);
        }
    }

    private final Snapshot unlinked;
    private final List<Range> ranges;
    private final List<People.Link> stale;
    private final List<Choice> choices;

    /** Every lender's latest. */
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
        this.choices = ranges.stream()
                .map(range -> Choice.of(range.link))
                .distinct()
                .sorted(Comparator.comparing((Choice choice) ->
                                choice.earlier.map(DataVersion::name).orElse(""))
                        .thenComparing(Choice::lender))
                .toList();
        int latest = (int)
                choices.stream().filter(choice -> choice.earlier.isEmpty()).count();
        this.all = BigInteger.ONE.shiftLeft(latest).subtract(BigInteger.ONE);
    }

    /** Whether a job of these sites would lack the range of one of them. */
    public boolean lacksRangeFor(Set<SiteId> included, Set<DatasetName> datasets) {
        return stale.stream().anyMatch(link -> included.contains(link.lender()) && datasets.contains(link.dataset()));
    }

    /** How many have a range of it, whether or not a job includes them. */
    long lendersOf(DatasetName dataset) {
        return Stream.concat(ranges.stream().map(Range::link), stale.stream())
                .filter(link -> link.dataset().equals(dataset) && link.slot() == 0)
                .count();
    }

    Snapshot whole() {
        return snapshotOf(all);
    }

    /** @param pinned the versions that the job has at some of the lenders. One that has no ranges here gets the latest */
    DataVersion versionAmong(DataVersion version, Set<SiteId> included, Map<SiteId, DataVersion> pinned) {
        BigInteger chosen = BigInteger.ZERO;
        for (SiteId lender : included) {
            int at = choices.indexOf(new Choice(lender, Optional.ofNullable(pinned.get(lender))));
            at = at < 0 ? choices.indexOf(new Choice(lender, Optional.empty())) : at;
            chosen = at < 0 ? chosen : chosen.setBit(at);
        }
        return choices.isEmpty() ? version : nameOf(chosen);
    }

    Optional<Snapshot> snapshotOf(DataVersion name) {
        return Optional.of(name)
                .filter(_ -> !choices.isEmpty() && name.narrowing().matches("[0-9a-f]+"))
                .map(this::chosenIn)
                .filter(chosen ->
                        nameOf(chosen).equals(name) && choicesIn(chosen).size() == chosen.bitCount())
                .map(this::snapshotOf);
    }

    SortedMap<SiteId, Snapshot> byLender(DataVersion version) {
        SortedMap<SiteId, Snapshot> alone = new TreeMap<>();
        choicesIn(chosenIn(version))
                .forEach((lender, choice) ->
                        alone.put(lender, snapshotOf(BigInteger.ZERO.setBit(choices.indexOf(choice)))));
        return alone;
    }

    private SortedMap<SiteId, Choice> choicesIn(BigInteger chosen) {
        SortedMap<SiteId, Choice> own = new TreeMap<>();
        IntStream.range(0, choices.size())
                .filter(chosen::testBit)
                .mapToObj(choices::get)
                .forEach(choice -> own.put(choice.lender, choice));
        return own;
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
        List<Range> taken = choicesIn(chosen).values().stream()
                .flatMap(choice -> ranges.stream().filter(choice::has))
                .toList();
        Map<DatasetName, List<Range>> byDataset = taken.stream()
                .collect(Collectors.groupingBy(range -> range.link.dataset(), TreeMap::new, Collectors.toList()));
        byDataset.forEach((dataset, own) -> {
            Holding holding = own.getFirst()
                    .cells
                    .holding()
                    .linkedTo(
                            own.stream().map(range -> alignmentOf(range, taken)).toList());
            Holding hashes =
                    new Holding(holding.site(), KeyHashes.NAME, List.of("hash"), holding.rows(), 0, holding.keys());
            int most = (int) Math.min(
                    own.getFirst().link.rowsPerPersonInAll(),
                    own.stream().mapToLong(range -> range.cells.rowsPerPerson()).sum());
            tables.put(dataset, stacked(holding, own, Range::cells, most));
            keyHashes.putIfAbsent(holding.keys(), stacked(hashes, own, range -> foldsOf(range, taken), 1));
        });
        return new Snapshot(nameOf(chosen), tables, keyHashes, this);
    }

    /**
     * All the ranges of the same loans take their folds from the first, by name. That depends on no other lender's, so
     * {@link #alignmentOf} names it.
     */
    private static NarrowedTable foldsOf(Range range, List<Range> taken) {
        People.Lent lent = range.link.lent();
        return taken.stream()
                .filter(other -> other.link.lender().equals(lent.lender())
                        && other.link.lent().follows().equals(lent.follows())
                        && other.link.lent().version().equals(lent.version()))
                .min(Comparator.comparing(other -> other.link.dataset()))
                .orElseThrow()
                .foldHashes;
    }

    private static Table stacked(Holding holding, List<Range> own, Function<Range, NarrowedTable> columns, int most) {
        return new StackedTable(holding, own.stream().map(columns).toList(), most);
    }

    /** A product may read any dataset beside this one, so the content is that of all the lender's ranges. */
    private static RowAlignment.Linked alignmentOf(Range range, List<Range> taken) {
        List<String> contents = taken.stream()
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
