package org.larkspur.site.policy;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.disk.JsonFile;

/**
 * The owner's terms.
 *
 * @param threshold the fewest rows on which anything that leaves may rest
 * @param analysts the names of those admitted, or {@code "*"} for all
 * @param datasets the names of those that may be read, or {@code "*"} for all
 * @param scripts the files of the approvals of those that may run, relative to the policy's, or {@code "*"} for all
 * @param maskedJoinsWith the sites that may be sent masked rows, or {@code "*"} for all. Naming one gains products of
 *     the two sites' columns, which are otherwise refused. There are usually none, because masked rows are not
 *     aggregates, and approvals do not cover them. On 2.1 million rows the first such job took 114 s and 12.2 GB on one
 *     link. Name a site only if every admitted analyst may be trusted with rows, and the coordinator not to collude.
 *     See journal/0005 and journal/0064
 * @param leastLenders the fewest sites, this one included, whose rows of a dataset a job must pool; see {@link LenderCount}
 */
public record SitePolicy(
        int threshold,
        Set<String> analysts,
        Set<String> datasets,
        Set<String> scripts,
        Set<String> maskedJoinsWith,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int leastLenders) {
    static final int UNSTATED = 0;

    /** The consortium's promise, which no owner can weaken. */
    public static final int LEAST_THRESHOLD = 50;

    /** What the owner of a site that needs no approvals is told. */
    public static final String ANY_SCRIPT_WARNING =
            "\"scripts\" has \"*\", which admits any script, so analysts can read this site's rows. Name approvals instead: see 'larkspur approve'";

    private static final String ALL = "*";

    public static final SitePolicy OPEN =
            new SitePolicy(LEAST_THRESHOLD, Set.of(ALL), Set.of(ALL), Set.of(ALL), Set.of());

    public SitePolicy(
            int threshold,
            Set<String> analysts,
            Set<String> datasets,
            Set<String> scripts,
            Set<String> maskedJoinsWith) {
        this(threshold, analysts, datasets, scripts, maskedJoinsWith, UNSTATED);
    }

    public SitePolicy {
        if (leastLenders < 0) {
            throw new IllegalArgumentException("\"least_lenders\" cannot be negative");
        }
        if (threshold < LEAST_THRESHOLD) {
            throw new IllegalArgumentException("the threshold must be at least " + LEAST_THRESHOLD);
        }
        if (!scripts.contains(ALL) && !maskedJoinsWith.isEmpty()) {
            throw new IllegalArgumentException("approvals do not cover masked exchange, so a policy cannot have both");
        }
        scripts = Set.copyOf(scripts);
        analysts = Set.copyOf(analysts);
        datasets = Set.copyOf(datasets);
        maskedJoinsWith = Set.copyOf(maskedJoinsWith);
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
        } else if (holding.rows() < threshold) {
            return Optional.of(Refusal.SMALL_DATASET);
        }
        return holding.keys().equals(KeyDigest.AMBIGUOUS) ? Optional.of(Refusal.DUPLICATE_KEY) : Optional.empty();
    }

    public boolean needsApprovals() {
        return !scripts.contains(ALL);
    }

    public boolean exchangesWith(SiteId peer) {
        return maskedJoinsWith.contains(ALL) || maskedJoinsWith.contains(peer.name());
    }

    /** The same terms, with a threshold of at least so many rows. */
    public SitePolicy raisedTo(int rows) {
        return rows > threshold
                ? new SitePolicy(rows, analysts, datasets, scripts, maskedJoinsWith, leastLenders)
                : this;
    }

    public SitePolicy withMaskedJoins(Set<String> peers) {
        return new SitePolicy(threshold, analysts, datasets, scripts, peers, leastLenders);
    }

    public void write(Path file) throws IOException {
        JsonFile.write(file, this);
    }

    Approvals approvalsBeside(Path policyFile) throws IOException {
        return needsApprovals()
                ? Approvals.in(scripts.stream().map(policyFile::resolveSibling).toList())
                : Approvals.EVERYTHING;
    }

    /** The same threshold, with nobody admitted. */
    SitePolicy closed() {
        return new SitePolicy(threshold, Set.of(), Set.of(), Set.of(), Set.of());
    }
}
