package org.larkspur.protocol.codec;

import static org.larkspur.protocol.codec.Messages.require;

import com.google.protobuf.ByteString;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.CohortTerms;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.LinkState;
import org.larkspur.algebra.catalog.LinkTerms;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.catalog.RowAlignment;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.catalog.Withheld;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;

/**
 * What a site holds at one version.
 *
 * @param logSeq how long its boundary log was then, which puts its announcements in order
 * @param masked empty unless the site opts in to masked exchange
 * @param needsApprovals whether it answers only what an approved script asks
 */
public record Announcement(
        DataVersion version,
        List<Holding> holdings,
        List<Withheld> withheld,
        long logSeq,
        Optional<MaskedTerms> masked,
        boolean needsApprovals,
        CohortTerms cohorts,
        PublicationState publication,
        LinkTerms links) {
    /** The most that a coordinator keeps of one, encoded. It fits in one entry of the ledger. */
    public static final int MAX_BYTES = 46 << 16;

    /** The most that a site may publish, by {@link #bytesOf}. It leaves room for the rest of an announcement. */
    public static final int MAX_BYTES_OF_HOLDINGS = 44 << 16;

    public Announcement {
        holdings = List.copyOf(holdings);
        withheld = List.copyOf(withheld);
        require(
                namesOf(holdings, withheld).distinct().count() == holdings.size() + withheld.size(),
                "a dataset listed twice");
    }

    /** @param site whom the link's certificate names */
    public static Announcement decode(SiteId site, Wire.Announcement announcement) {
        List<Holding> holdings = new ArrayList<>();
        for (Wire.Holding holding : announcement.getHoldingsList()) {
            require(holding.getRows() >= 0 && holding.getColumnsCount() > 0, "a dataset of an impossible shape");
            holdings.add(new Holding(
                    site,
                    new DatasetName(holding.getDataset()),
                    schemaOf(holding),
                    holding.getRows(),
                    holding.getMeanKey(),
                    holding.getMeanKeyRest(),
                    new KeyDigest(holding.getKeysHigh(), holding.getKeysLow()),
                    holding.getCurrenciesMap(),
                    Links.rangesOf(holding),
                    freshnessOf(holding)));
        }
        List<Withheld> withheld = announcement.getWithheldList().stream()
                .map(part -> new Withheld(site, new DatasetName(part.getDataset()), Refusal.valueOf(part.getReason())))
                .toList();
        Optional<MaskedTerms> masked = Optional.of(announcement.getMasked())
                .filter(_ -> announcement.hasMasked())
                .map(terms -> new MaskedTerms(
                        Set.copyOf(terms.getPeersList()),
                        terms.getListens(),
                        terms.getThreshold(),
                        terms.getDealersList().stream().map(SiteId::new).collect(Collectors.toSet())));
        return new Announcement(
                new DataVersion(announcement.getVersion()),
                holdings,
                withheld,
                announcement.getLogSeq(),
                masked,
                announcement.getNeedsApprovals(),
                DeclaredSegments.decode(announcement),
                new PublicationState(
                        announcement.getPublication(),
                        announcement.getSchemas(),
                        announcement.getProposal(),
                        announcement.getProposedList().stream()
                                .map(DatasetName::new)
                                .toList()),
                Links.decode(announcement.getLinks()));
    }

    public Wire.Announcement encode() {
        Wire.Announcement.Builder announcement = Wire.Announcement.newBuilder()
                .setVersion(version.name())
                .setLogSeq(logSeq)
                .setNeedsApprovals(needsApprovals)
                .setLeastLenders(cohorts.leastLenders())
                .addAllSegments(DeclaredSegments.encode(cohorts))
                .setPublication(publication.number())
                .setSchemas(publication.schemas())
                .setProposal(publication.proposal());
        publication.proposed().forEach(dataset -> announcement.addProposed(dataset.name()));
        holdings.forEach(holding -> announcement.addHoldings(encode(holding)));
        withheld.forEach(part -> announcement.addWithheld(Wire.Withheld.newBuilder()
                .setDataset(part.dataset().name())
                .setReason(part.reason().name())));
        masked.ifPresent(terms -> announcement.setMasked(Wire.MaskedTerms.newBuilder()
                .addAllPeers(new TreeSet<>(terms.peers()))
                .setListens(terms.listens())
                .addAllDealers(
                        terms.dealers().stream().map(SiteId::name).sorted().toList())
                .setThreshold(terms.threshold())));
        if (!links.equals(LinkTerms.NONE)) {
            announcement.setLinks(Links.encode(links));
        }
        return announcement.build();
    }

    /** What one dataset adds to an encoded announcement. */
    public static int bytesOf(Holding holding) {
        return Wire.Announcement.newBuilder()
                .addHoldings(encode(holding))
                .build()
                .getSerializedSize();
    }

    /**
     * The same within {@link #MAX_BYTES}, with its largest datasets withheld if need be. Their names stay, so that no job
     * runs on the other sites' parts of them alone.
     *
     * @throws IllegalArgumentException if the names alone are too many
     */
    public Announcement bounded() {
        Announcement kept = encode().getSerializedSize() <= MAX_BYTES ? this : withholdingTheLargest();
        ByteString stored = kept.encode().toByteString();
        require(stored.size() <= MAX_BYTES, "an announcement that is too large to keep");
        // Every later leader must read it, and it may have more fields as it is stored than it had as it was sent.
        var _ = Messages.parse(Wire.Announcement.getDefaultInstance(), stored);
        return kept;
    }

    private Announcement withholdingTheLargest() {
        List<Map.Entry<Holding, Integer>> smallestFirst = holdings.stream()
                .map(holding -> Map.entry(holding, bytesOf(holding)))
                .sorted(Map.Entry.comparingByValue())
                .toList();
        List<Holding> kept = new ArrayList<>();
        List<Withheld> named = new ArrayList<>(withheld);
        long bytes = 0;
        for (Map.Entry<Holding, Integer> sized : smallestFirst) {
            Holding holding = sized.getKey();
            bytes += sized.getValue();
            if (bytes <= MAX_BYTES_OF_HOLDINGS) {
                kept.add(holding);
            } else {
                named.add(new Withheld(holding.site(), holding.dataset(), Refusal.LARGE_CATALOG));
            }
        }
        return new Announcement(version, kept, named, logSeq, masked, needsApprovals, cohorts, publication, links);
    }

    /** As a job that includes only these sites sees it: a linked dataset has their ranges and no others. */
    public Announcement among(Predicate<SiteId> included) {
        if (holdings.stream().noneMatch(Holding::isLinked)) {
            return this;
        }
        List<Holding> kept = new ArrayList<>();
        List<Withheld> named = new ArrayList<>(withheld);
        for (Holding holding : holdings) {
            List<RowAlignment.Linked> ranges = holding.links().stream()
                    .filter(range -> included.test(range.caller()))
                    .toList();
            if (!holding.isLinked()) {
                kept.add(holding);
            } else if (ranges.isEmpty()) {
                named.add(new Withheld(holding.site(), holding.dataset(), Refusal.NOT_LINKED));
            } else {
                kept.add(holding.linkedTo(ranges));
            }
        }
        return new Announcement(version, kept, named, logSeq, masked, needsApprovals, cohorts, publication, links);
    }

    /** Empty if it names no dataset. */
    Optional<SiteId> site() {
        return Stream.concat(
                        holdings.stream().map(Holding::site), withheld.stream().map(Withheld::site))
                .findAny();
    }

    Optional<Holding> holding(DatasetName dataset) {
        return holdings.stream()
                .filter(holding -> holding.dataset().equals(dataset))
                .findAny();
    }

    /** What some sites' announcements say of the wanted datasets. */
    public static Catalog catalogOf(Collection<Announcement> announcements, Predicate<DatasetName> wanted) {
        Map<SiteId, CohortTerms> terms = new HashMap<>();
        announcements.forEach(one -> one.site().ifPresent(site -> terms.put(site, one.cohorts)));
        return new Catalog(
                        announcements.stream()
                                .flatMap(announcement -> announcement.holdings.stream())
                                .filter(holding -> wanted.test(holding.dataset()))
                                .toList(),
                        announcements.stream()
                                .flatMap(announcement -> announcement.withheld.stream())
                                .filter(part -> wanted.test(part.dataset()))
                                .toList(),
                        Links.statesAmong(announcements).stream()
                                .filter(link -> wanted.test(link.dataset()))
                                .toList(),
                        optIns(announcements),
                        announcements.stream()
                                .filter(Announcement::needsApprovals)
                                .flatMap(announcement ->
                                        announcement.holdings.stream().map(Holding::site))
                                .collect(Collectors.toSet()))
                .withCohortTerms(terms);
    }

    /** How far these sites are linked with each other. */
    public static List<LinkState> linksAmong(Collection<Announcement> announcements) {
        return Links.statesAmong(announcements);
    }

    /** The opt-ins among some sites' announcements. */
    public static Map<SiteId, MaskedTerms> optIns(Collection<Announcement> announcements) {
        Map<SiteId, MaskedTerms> optIns = new HashMap<>();
        for (Announcement announcement : announcements) {
            announcement.masked.ifPresent(
                    terms -> announcement.holdings.forEach(holding -> optIns.put(holding.site(), terms)));
        }
        return optIns;
    }

    public boolean namesAnyOf(Set<DatasetName> datasets) {
        return namesOf(holdings, withheld).anyMatch(datasets::contains);
    }

    /** Those that it holds, withholds or proposes. */
    public Stream<DatasetName> datasets() {
        return Stream.concat(namesOf(holdings, withheld), publication.proposed().stream());
    }

    public NumberedVersion numbered() {
        return NumberedVersion.of(publication.number(), version, publication.schemas(), holdings);
    }

    private static Stream<DatasetName> namesOf(List<Holding> holdings, List<Withheld> withheld) {
        return Stream.concat(
                holdings.stream().map(Holding::dataset), withheld.stream().map(Withheld::dataset));
    }

    private static Wire.Holding.Builder encode(Holding holding) {
        return Wire.Holding.newBuilder()
                .setDataset(holding.dataset().name())
                .addAllColumns(holding.schema().names())
                .putAllTypes(typesOf(holding.schema()))
                .putAllCurrencies(new TreeMap<>(holding.currencies()))
                .addAllLinks(holding.links().stream().map(Links::encode).toList())
                .addAllEarlierVersions(holding.freshness().earlier().stream()
                        .map(DataVersion::name)
                        .toList())
                .addAllClosedViews(holding.freshness().closed())
                .setSuperseded(holding.freshness().superseded())
                .putAllAsOf(daysOf(holding.freshness()))
                .setRows(holding.rows())
                .setMeanKey(holding.meanKey())
                .setMeanKeyRest(holding.meanKeyRest())
                .setKeysHigh(holding.keys().high())
                .setKeysLow(holding.keys().low());
    }

    private static Freshness freshnessOf(Wire.Holding holding) {
        Map<String, LocalDate> dates = new HashMap<>();
        holding.getAsOfMap().forEach((view, day) -> dates.put(view, LocalDate.ofEpochDay(day)));
        return new Freshness(
                dates,
                holding.getEarlierVersionsList().stream().map(DataVersion::new).toList(),
                holding.getClosedViewsList(),
                holding.getSuperseded());
    }

    private static Map<String, Integer> daysOf(Freshness freshness) {
        Map<String, Integer> days = new TreeMap<>();
        freshness.byView().forEach((view, day) -> days.put(view, Math.toIntExact(day.toEpochDay())));
        return days;
    }

    private static Schema schemaOf(Wire.Holding holding) {
        List<Column> columns = new ArrayList<>();
        for (String name : holding.getColumnsList()) {
            Wire.Holding.ColumnType type = holding.getTypesMap().get(columns.size());
            columns.add(
                    type == null
                            ? Column.number(name)
                            : new Column(name, Column.Kind.valueOf(type.getKind()), type.getLevelsList()));
        }
        return new Schema(columns);
    }

    private static Map<Integer, Wire.Holding.ColumnType> typesOf(Schema schema) {
        Map<Integer, Wire.Holding.ColumnType> types = new TreeMap<>();
        for (int i = 0; i < schema.size(); i++) {
            Column column = schema.columns().get(i);
            if (column.kind() != Column.Kind.NUMBER) {
                types.put(
                        i,
                        Wire.Holding.ColumnType.newBuilder()
                                .setKind(column.kind().name())
                                .addAllLevels(column.levels())
                                .build());
            }
        }
        return types;
    }
}
