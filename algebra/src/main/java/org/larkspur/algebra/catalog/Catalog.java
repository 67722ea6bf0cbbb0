package org.larkspur.algebra.catalog;

import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/** The datasets of some sites, each site at one data version. */
public final class Catalog {
    public static final String NO_SUCH_DATASET = "there is no dataset named";

    private final SortedMap<DatasetName, FederationMap> maps = new TreeMap<>();

    private final Map<SiteId, MaskedTerms> optIns;
    private final Set<SiteId> needApprovals;
    private final Map<SiteId, CohortTerms> cohortTerms = new HashMap<>();
    private final Map<DatasetName, Withheld> withheld = new HashMap<>();

    private final List<LinkState> links;
    private final Consumer<DatasetName> onLookup;

    private Catalog(Catalog same, Consumer<DatasetName> onLookup) {
        maps.putAll(same.maps);
        withheld.putAll(same.withheld);
        cohortTerms.putAll(same.cohortTerms);
        links = same.links;
        optIns = same.optIns;
        needApprovals = same.needApprovals;
        this.onLookup = onLookup;
    }

    public Catalog(Collection<Holding> holdings) {
        this(holdings, Map.of());
    }

    public Catalog(Collection<Holding> holdings, Map<SiteId, MaskedTerms> optIns) {
        this(holdings, List.of(), optIns, Set.of());
    }

    /** Of sites that link nothing. */
    public Catalog(
            Collection<Holding> holdings,
            Collection<Withheld> withheld,
            Map<SiteId, MaskedTerms> optIns,
            Set<SiteId> needApprovals) {
        this(holdings, withheld, List.of(), optIns, needApprovals);
    }

    /** A dataset that one site withholds has no map, whatever the others tell of it. Nor has one that lacks a lender's range. */
    public Catalog(
            Collection<Holding> holdings,
            Collection<Withheld> withheld,
            List<LinkState> links,
            Map<SiteId, MaskedTerms> optIns,
            Set<SiteId> needApprovals) {
        this.needApprovals = Set.copyOf(needApprovals);
        this.links = List.copyOf(links);
        Stream.concat(links.stream().flatMap(link -> link.obstacle().stream()), withheld.stream())
                .forEach(part -> this.withheld.putIfAbsent(part.dataset(), part));
        this.optIns = Map.copyOf(optIns);
        onLookup = _ -> {};
        holdings.stream()
                .filter(holding -> !this.withheld.containsKey(holding.dataset()))
                .collect(Collectors.groupingBy(Holding::dataset))
                .forEach((dataset, parts) -> maps.put(dataset, new FederationMap(dataset, parts)));
    }

    /** The same catalog, which reports each name that {@link #map} is asked for, known or not. */
    public Catalog reportingTo(Consumer<DatasetName> lookups) {
        return new Catalog(this, lookups);
    }

    public Catalog withCohortTerms(Map<SiteId, CohortTerms> bySite) {
        Catalog copy = new Catalog(this, onLookup);
        copy.cohortTerms.putAll(bySite);
        return copy;
    }

    /** With how many, itself included, the site wants its rows pooled in a job that leaves some lender out. */
    public int leastLenders(SiteId site) {
        return Math.max(1, cohortTerms(site).leastLenders());
    }

    public CohortTerms cohortTerms(SiteId site) {
        return cohortTerms.getOrDefault(site, CohortTerms.NONE);
    }

    public List<LinkState> links() {
        return links;
    }

    /** The sites that opt in to masked exchange. */
    public Map<SiteId, MaskedTerms> optIns() {
        return optIns;
    }

    /** Whether the site answers only what an approved script asks. */
    public boolean needsApprovals(SiteId site) {
        return needApprovals.contains(site);
    }

    public Collection<FederationMap> datasets() {
        return Collections.unmodifiableCollection(maps.values());
    }

    /** For each site that has dated all its parts of these datasets, the earliest of those dates. Undated rows may be of any day. */
    public SortedMap<SiteId, LocalDate> asOf() {
        SortedMap<SiteId, LocalDate> dates = new TreeMap<>();
        maps.values().stream()
                .flatMap(map -> map.holdings().stream())
                .forEach(holding -> holding.freshness()
                        .asOf()
                        .ifPresent(day ->
                                dates.merge(holding.site(), day, BinaryOperator.minBy(Comparator.naturalOrder()))));
        maps.values().stream()
                .flatMap(map -> map.holdings().stream())
                .filter(holding -> holding.freshness().asOf().isEmpty())
                .forEach(holding -> dates.remove(holding.site()));
        return dates;
    }

    /** Whether the other says the same of each of these datasets, and of the sites that hold them. */
    public boolean isPartOf(Catalog other) {
        return other.withheld.keySet().containsAll(withheld.keySet())
                && maps.values().stream()
                        .allMatch(map -> map.equals(other.maps.get(map.dataset()))
                                && map.sites().stream()
                                        .allMatch(site -> Objects.equals(optIns.get(site), other.optIns.get(site))
                                                && needsApprovals(site) == other.needsApprovals(site)));
    }

    /** Those of withheld datasets too. */
    public Set<DatasetName> names() {
        Set<DatasetName> names = new TreeSet<>(maps.keySet());
        names.addAll(withheld.keySet());
        return names;
    }

    /** @throws LarkspurException if there is no such dataset, a site withholds it, or its sites disagree on its columns */
    public FederationMap map(DatasetName dataset) {
        onLookup.accept(dataset);
        Withheld part = withheld.get(dataset);
        if (part != null) {
            throw part.reason().by(part.site());
        }
        FederationMap map = maps.get(dataset);
        if (map == null) {
            throw new LarkspurException(
                    ErrorCode.SCRIPT_ERROR,
                    NO_SUCH_DATASET + " '" + dataset + "'",
                    "The datasets are " + maps.keySet() + ".");
        }
        for (Holding holding : map.holdings()) {
            if (!holding.schema().equals(map.schema())) {
                throw new LarkspurException(
                        ErrorCode.SCRIPT_ERROR,
                        "%s and %s publish '%s' with different columns: %s"
                                .formatted(
                                        map.sites().getFirst(),
                                        holding.site(),
                                        dataset,
                                        map.schema().differenceFrom(holding.schema())),
                        "Ask their owners to publish it with the same " + dataset + ".schema.json.");
            }
        }
        return map;
    }
}
