package org.larkspur.site.policy;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.library.Formula;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.store.Declarations;

/**
 * The owner's terms.
 *
 * @param threshold the fewest rows on which anything that leaves may rest
 * @param analysts the names of those admitted, or {@code "*"} for all
 * @param datasets the names of those that may be read, or {@code "*"} for all
 * @param scripts the files of the approvals of those that may run, relative to the policy's, or {@code "*"} for all
 * @param maskedJoinsWith the sites that may be sent masked rows, or {@code "*"} for all. Naming one gains products of
 *     the two sites' columns, which are otherwise refused. There are usually none, because masked rows are not
 *     aggregates. On 2.1 million rows the first such job took 114 s and 12.2 GB on one
 *     link. Name a site only if the coordinator can be trusted not to collude with it.
 *     See journal/0005 and journal/0064
 * @param dealers those that may deal the masks of a joined sum, or {@code "*"} for all that the configuration lists as dealers.
 *     Naming one gains logits on two sites' columns. There are usually none, because a dealer that colludes with the other site
 *     can read this one's rows. See journal/5800
 * @param segments by dataset and column, where a procedure's cohort may be cut: at numbers or dates, or else by levels
 * @param foldSeeds those of the folds by which it may be cut
 * @param derived by dataset, formulas that a procedure may take as columns, besides the usual ones
 * @param weights by dataset, formulas that a procedure may take as a weight or an offset
 * @param leastLenders the fewest sites, this one included, whose rows of a dataset a job must pool; see {@link LenderCount}
 * @param keptVersions how many old versions the site keeps, so that their jobs can be repeated
 * @param sharesBorrowersWith the partners that may learn who borrows here, or {@code "*"} for all, and how. There are usually none, because
 *     that is row-level data. Naming one gains joins on keys that are not one range of the partner's. See journal/5700
 * @param links for a partner's dataset, the lenders' dataset for each of whose rows it is to have one
 * @param outcomes by dataset, the flags whose count may leave for any certified group of enough rows, however few of them it marks.
 *     Naming one gains usable bins at a lender with few defaults. There are usually none, because such counts improve a guess at
 *     one borrower's outcome. See journal/6600
 * @param bins the most bins of one column in which few events of an outcome are counted
 */
public record SitePolicy(
        int threshold,
        Set<String> analysts,
        Set<String> datasets,
        Set<String> scripts,
        Set<String> maskedJoinsWith,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> dealers,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Map<String, List<String>>> segments,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Long> foldSeeds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> derived,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> weights,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int leastLenders,
        int keptVersions,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Sharing> sharesBorrowersWith,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> links,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> outcomes,
        int bins)
        implements Declarations {
    static final int UNSTATED = 0;
    static final int USUALLY_KEPT = 2;
    static final int USUAL_BINS = 8;
    static final int MOST_BINS = 64;

    /** The consortium's promise, which no owner can weaken. */
    public static final int LEAST_THRESHOLD = 50;

    /** What the owner of a site that needs no approvals is told. */
    public static final String ANY_SCRIPT_WARNING =
            "\"scripts\" admits any script, so analysts can read this site's rows. Name \"library\" and approvals instead: see 'larkspur library' and 'larkspur approve'";

    /** Among the scripts it stands for all, at a site with only generated rows. {@code publish} takes it out. */
    public static final String ANY_WHILE_GENERATED = "any-while-generated";

    private static final String ALL = "*";

    public static final SitePolicy OPEN =
            new SitePolicy(LEAST_THRESHOLD, Set.of(ALL), Set.of(ALL), Set.of(ALL), Set.of());

    public SitePolicy {
        if (leastLenders < 0) {
            throw new IllegalArgumentException("\"least_lenders\" cannot be negative");
        }
        if (keptVersions < 0) {
            throw new IllegalArgumentException("\"kept_versions\" cannot be negative");
        }
        if (threshold < LEAST_THRESHOLD) {
            throw new IllegalArgumentException("the threshold must be at least " + LEAST_THRESHOLD);
        }
        if (bins < 2 || bins > MOST_BINS) {
            throw new IllegalArgumentException("\"bins\" must be from 2 to " + MOST_BINS + ", and is " + bins);
        }
        outcomes.forEach(SitePolicy::checkOutcomes);
        scripts = Set.copyOf(scripts);
        analysts = Set.copyOf(analysts);
        datasets = Set.copyOf(datasets);
        maskedJoinsWith = Set.copyOf(maskedJoinsWith);
        dealers = Set.copyOf(dealers);
        foldSeeds = Set.copyOf(foldSeeds);
        sharesBorrowersWith = Map.copyOf(sharesBorrowersWith);
        links.forEach((own, followed) -> {
            if (new DatasetName(own).equals(new DatasetName(followed))) {
                throw new IllegalArgumentException("\"links\" cannot link '" + own + "' with itself");
            }
        });
        segments.values().forEach(columns -> columns.values().forEach(CutPoints::of));
        Stream.of(derived, weights)
                .flatMap(listed -> listed.values().stream())
                .flatMap(List::stream)
                .forEach(Formula::parse);
    }

    /** With no segments, folds, derived columns or weights. */
    public SitePolicy(
            int threshold,
            Set<String> analysts,
            Set<String> datasets,
            Set<String> scripts,
            Set<String> maskedJoinsWith) {
        this(
                threshold,
                analysts,
                datasets,
                scripts,
                maskedJoinsWith,
                Set.of(),
                Map.of(),
                Set.of(),
                Map.of(),
                Map.of(),
                UNSTATED,
                USUALLY_KEPT,
                Map.of(),
                Map.of(),
                Map.of(),
                USUAL_BINS);
    }

    public static SitePolicy read(Path file) throws IOException {
        return JsonFile.read(
                file,
                SitePolicy.class,
                Map.ofEntries(
                        Map.entry("dealers", Set.of()),
                        Map.entry("segments", Map.of()),
                        Map.entry("fold_seeds", Set.of()),
                        Map.entry("derived", Map.of()),
                        Map.entry("weights", Map.of()),
                        Map.entry("least_lenders", UNSTATED),
                        Map.entry("kept_versions", USUALLY_KEPT),
                        Map.entry("shares_borrowers_with", Map.of()),
                        Map.entry("links", Map.of()),
                        Map.entry("outcomes", Map.of()),
                        Map.entry("bins", USUAL_BINS)));
    }

    private static void checkOutcomes(String dataset, List<String> columns) {
        if (dataset.equals(ALL) || columns.contains(ALL)) {
            throw new IllegalArgumentException("\"outcomes\" takes no \"*\": name each dataset and column");
        }
        if (columns.stream().anyMatch(String::isBlank) || Set.copyOf(columns).size() < columns.size()) {
            throw new IllegalArgumentException("\"outcomes\" must name each column of '" + dataset + "' once");
        }
    }

    @Override
    public Set<String> outcomesOf(DatasetName dataset) {
        return Set.copyOf(outcomes.getOrDefault(dataset.name(), List.of()));
    }

    @Override
    public Optional<List<Double>> cutsOf(DatasetName dataset, String column) {
        return Optional.ofNullable(
                        segments.getOrDefault(dataset.name(), Map.of()).get(column))
                .map(CutPoints::of);
    }

    public boolean admits(AnalystId analyst) {
        return analysts.contains(ALL) || analysts.contains(analyst.name());
    }

    public boolean admits(DatasetName dataset) {
        return datasets.contains(ALL) || datasets.contains(dataset.name());
    }

    /** Any answer about a dataset below the threshold rests on too few rows, even a zero or the choice of a refusal. */
    public Optional<Refusal> objectionTo(Holding holding) {
        if (!admits(holding.dataset())) {
            return Optional.of(Refusal.NOT_ADMITTED);
        } else if (links.containsKey(holding.dataset().name()) != holding.isLinked()) {
            return Optional.of(Refusal.NOT_LINKED);
        } else if (holding.rows() < threshold) {
            return Optional.of(Refusal.SMALL_DATASET);
        }
        return holding.keys().equals(KeyDigest.AMBIGUOUS) ? Optional.of(Refusal.DUPLICATE_KEY) : Optional.empty();
    }

    public boolean needsApprovals() {
        return !scripts.contains(ALL) && !scripts.contains(ANY_WHILE_GENERATED);
    }

    public boolean exchangesWith(SiteId peer) {
        return maskedJoinsWith.contains(ALL) || maskedJoinsWith.contains(peer.name());
    }

    /** Empty if the partner may not learn the site's borrowers. Its own entry counts before that for all. */
    public Optional<Sharing> sharingWith(SiteId partner) {
        return Optional.ofNullable(sharesBorrowersWith.getOrDefault(partner.name(), sharesBorrowersWith.get(ALL)));
    }

    public Map<DatasetName, DatasetName> follows() {
        return links.entrySet().stream()
                .collect(Collectors.toMap(
                        link -> new DatasetName(link.getKey()), link -> new DatasetName(link.getValue())));
    }

    public boolean trustsDealer(SiteId dealer) {
        return dealers.contains(ALL) || dealers.contains(dealer.name());
    }

    /** The same terms, with a threshold of at least so many rows. */
    public SitePolicy raisedTo(int rows) {
        return rows > threshold
                ? new SitePolicy(
                        rows,
                        analysts,
                        datasets,
                        scripts,
                        maskedJoinsWith,
                        dealers,
                        segments,
                        foldSeeds,
                        derived,
                        weights,
                        leastLenders,
                        keptVersions,
                        sharesBorrowersWith,
                        links,
                        outcomes,
                        bins)
                : this;
    }

    public SitePolicy withMaskedJoins(Set<String> peers, Set<String> trustedDealers) {
        return new SitePolicy(
                threshold,
                analysts,
                datasets,
                scripts,
                peers,
                trustedDealers,
                segments,
                foldSeeds,
                derived,
                weights,
                leastLenders,
                keptVersions,
                sharesBorrowersWith,
                links,
                outcomes,
                bins);
    }

    /** The same terms, for another site's folder than the one that they were read from. That site's rows may be real. */
    public SitePolicy movedFrom(Path file) {
        Set<String> absolute = scripts.stream()
                .filter(entry -> !entry.equals(ANY_WHILE_GENERATED))
                .map(entry -> entry.equals(ALL) || LibraryConsent.concerns(entry)
                        ? entry
                        : file.toAbsolutePath().resolveSibling(entry).toString())
                .collect(Collectors.toSet());
        return withScripts(absolute);
    }

    public SitePolicy withScripts(Set<String> admitted) {
        return new SitePolicy(
                threshold,
                analysts,
                datasets,
                admitted,
                maskedJoinsWith,
                dealers,
                segments,
                foldSeeds,
                derived,
                weights,
                leastLenders,
                keptVersions,
                sharesBorrowersWith,
                links,
                outcomes,
                bins);
    }

    public void write(Path file) throws IOException {
        JsonFile.write(file, this);
    }

    /** The same threshold and the same old versions, with nobody admitted. */
    SitePolicy closed() {
        return new SitePolicy(
                threshold,
                Set.of(),
                Set.of(),
                Set.of(),
                Set.of(),
                Set.of(),
                Map.of(),
                Set.of(),
                Map.of(),
                Map.of(),
                UNSTATED,
                keptVersions,
                Map.of(),
                links,
                Map.of(),
                bins);
    }
}
