package org.larkspur.coordinator.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.javalin.http.Context;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.LinkState;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.coordinator.federation.Anchor;
import org.larkspur.coordinator.federation.SiteHealth;
import org.larkspur.coordinator.jobs.Jobs;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.ReplicaStatus;
import org.larkspur.protocol.ProtocolVersion;

/** The catalog, the sites, and whether jobs can run. */
final class ConsortiumRoutes {
    private record Dataset(
            String name,
            long rows,
            List<String> columns,
            List<Column> schema,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> durations,
            List<Range> federationMap,
            List<String> sameKeysAs) {}

    private record Listing(
            List<Dataset> datasets,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Link> links) {}

    /** @param problem what a job gets that includes the lender and reads the dataset, unless they are linked */
    private record Link(String dataset, String partner, String lender, LinkState.Stage state, String problem) {
        static Link of(LinkState link) {
            return new Link(
                    link.dataset().name(),
                    link.partner().name(),
                    link.lender().name(),
                    link.stage(),
                    link.obstacle()
                            .map(lack -> lack.reason().by(lack.site()))
                            .map(error -> error.getMessage() + ". " + error.hint())
                            .orElse(null));
        }
    }

    /** Positions count from 0. Mean keys and key digests stay with the coordinator. */
    private record Range(
            String site,
            String version,
            long firstRow,
            long rows,
            int leastLenders,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<Double>> segments,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> asOf,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> earlierVersions,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> closedViews) {}

    private record Site(
            String name,
            boolean reachable,
            double silentSeconds,
            String version,
            SiteRates rates,
            long memoryUsedBytes,
            long bytesFromSite,
            long bytesToSite,
            Anchor anchor) {}

    private record Health(
            boolean ready,
            String role,
            String leader,
            List<String> missingSites,
            boolean certificateExpired,
            int protocol,
            Map<String, String> protocolMismatches) {}

    private final Ledger ledger;
    private final Jobs jobs;
    private final Sites sites;
    private final Instant certifiedUntil;

    ConsortiumRoutes(Ledger ledger, Jobs jobs, Sites sites, Instant certifiedUntil) {
        this.ledger = ledger;
        this.jobs = jobs;
        this.sites = sites;
        this.certifiedUntil = certifiedUntil;
    }

    void datasets(Context http) {
        jobs.confirmLead();
        SiteChoice choice = Sites.chosen(http.queryParams("site"), http.queryParams("without"));
        sites.requireCatalog(choice);
        ApiJson.reply(http, describeCatalog(choice));
    }

    /** A client takes positions and codes from this, so the columns must be those of the versions that it names. */
    private Listing describeCatalog(SiteChoice choice) {
        while (true) {
            Map<String, String> versions = versions();
            Catalog catalog = sites.catalog().apply(choice);
            List<FederationMap> maps = List.copyOf(catalog.datasets());
            if (versions.equals(versions())) {
                return new Listing(
                        maps.stream()
                                .map(map -> describe(map, catalog, versions))
                                .toList(),
                        catalog.links().stream().map(Link::of).toList());
            }
        }
    }

    private Map<String, String> versions() {
        Map<String, String> versions = new HashMap<>();
        describeSites().forEach(site -> versions.put(site.name(), site.version()));
        return versions;
    }

    void sites(Context http) {
        jobs.confirmLead();
        ApiJson.reply(
                http,
                Map.of(
                        "sites",
                        describeSites(),
                        "protocol_mismatches",
                        ledger.protocol().mismatches()));
    }

    void anchors(Context http) {
        ApiJson.reply(http, knownAnchors());
    }

    void anchor(Context http) {
        String site = http.pathParam("site");
        Anchor anchor = knownAnchors().get(site);
        if (anchor == null) {
            throw Rejection.notFound("site with an anchor");
        }
        ApiJson.reply(http, Map.of(site, anchor));
    }

    void health(Context http) {
        boolean awaitsSites = ledger.awaitsSites();
        ReplicaStatus status = ledger.status();
        boolean leads = status.role() == ReplicaStatus.Role.LEADER;
        List<String> missing = describeSites().stream()
                .filter(site -> !site.reachable() || site.version() == null)
                .map(Site::name)
                .toList();
        // Open links outlast the certificate, but nobody can connect anew.
        boolean expired = Instant.now().isAfter(certifiedUntil);
        boolean ready = leads && !awaitsSites && missing.isEmpty() && !expired;
        String role = status.role().name().toLowerCase(Locale.ROOT);
        ApiJson.reply(
                http.status(ready ? 200 : 503),
                new Health(
                        ready,
                        role,
                        status.leader().orElse(null),
                        missing,
                        expired,
                        ProtocolVersion.CURRENT,
                        ledger.protocol().mismatches()));
    }

    /** In the form that {@code larkspur audit --anchor} reads. */
    private SortedMap<String, Anchor> knownAnchors() {
        jobs.confirmLead();
        SortedMap<String, Anchor> anchors = new TreeMap<>();
        sites.formerAnchors().get().forEach((site, anchor) -> anchors.put(site.name(), anchor));
        for (SiteHealth site : sites.health().get()) {
            site.anchor().ifPresent(anchor -> anchors.put(site.site().name(), anchor));
        }
        return anchors;
    }

    private List<Site> describeSites() {
        return sites.health().get().stream()
                .map(site -> new Site(
                        site.site().name(),
                        site.reachable(),
                        site.silence().toMillis() / 1000.0,
                        site.version().map(DataVersion::name).orElse(null),
                        site.rates(),
                        site.memoryUsedBytes(),
                        site.bytesFrom(),
                        site.bytesTo(),
                        site.anchor().orElse(null)))
                .toList();
    }

    private static Map<String, String> datesOf(Holding holding) {
        Map<String, String> dates = new TreeMap<>();
        holding.freshness().byView().forEach((view, day) -> dates.put(view, day.toString()));
        return dates;
    }

    private static Dataset describe(FederationMap map, Catalog catalog, Map<String, String> versions) {
        List<Range> ranges = map.holdings().stream()
                .map(holding -> new Range(
                        holding.site().name(),
                        versions.get(holding.site().name()),
                        map.firstRowAt(holding.site()),
                        holding.rows(),
                        catalog.leastLenders(holding.site()),
                        catalog.cohortTerms(holding.site()).segmentsOf(map.dataset()),
                        datesOf(holding),
                        holding.freshness().earlier().stream()
                                .map(DataVersion::name)
                                .toList(),
                        holding.freshness().closed()))
                .toList();
        List<String> sameKeys = catalog.datasets().stream()
                .filter(other -> !other.dataset().equals(map.dataset()) && other.hasKeysOf(map))
                .map(other -> other.dataset().name())
                .toList();
        return new Dataset(
                map.dataset().name(),
                map.rows(),
                map.schema().names(),
                map.schema().columns(),
                map.durations(),
                ranges,
                sameKeys);
    }
}
