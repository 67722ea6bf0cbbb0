package org.larkspur.site.gateway;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.policy.Approvals;
import org.larkspur.site.policy.JobScript;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.policy.Probe;
import org.larkspur.site.policy.Screen;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.LendersTerms;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * All that a step needs of the policy. It is checked before a row is read, and again before the reply leaves, since a scan
 * may take minutes. It takes none of the gateway's locks, so a scan thread may ask.
 *
 * @param datasets all that the attempt has read, with this step's
 * @param threshold that under which the step is judged
 * @param approvals those against which its fragments are screened
 */
record Permit(
        PolicyFile policy,
        LendersTerms lenders,
        AnalystId analyst,
        JobScript script,
        Snapshot snapshot,
        Set<DatasetName> datasets,
        int threshold,
        Approvals approvals) {

    /** Why the policy of this moment refuses the whole step, if it does. */
    Optional<Refusal> objection() {
        SitePolicy terms = policy.current();
        if (!terms.admits(analyst)) {
            return Optional.of(Refusal.NOT_ADMITTED);
        }
        for (DatasetName dataset : datasets) {
            Table table = snapshot.tables().get(dataset);
            Optional<Refusal> objection = table == null
                    ? Optional.empty()
                    : terms.raisedTo(threshold * snapshot.rowsPerPerson(List.of(dataset)))
                            .objectionTo(table.holding());
            if (objection.isPresent()) {
                return objection;
            }
        }
        return screenUnder(approvalsNow())
                .objection()
                .or(() -> lenders.objectionTo(analyst, script.names(), snapshot, datasets));
    }

    Approvals approvalsNow() {
        return policy.approvalsFor(snapshot, datasets, lenders);
    }

    /** Those that this step must carry. */
    List<Probe> probesFor(Work work) {
        return script.probesFor(work, approvals, snapshot.holdings());
    }

    private Screen screenUnder(Approvals now) {
        return script.under(now, snapshot.holdings());
    }

    /** Whether these approvals came during the step. They may cut the rows otherwise, so it must be judged again. */
    boolean needsJudgingUnder(Approvals now) {
        return !now.equals(approvals) && !now.admitEverything();
    }

    /** Whether the step's verdicts were reached under a threshold that has since been raised. */
    boolean isOutdated() {
        return Math.max(policy.current().threshold(), lenders.thresholdOf(snapshot, datasets)) > threshold;
    }

    /** Whether a reply that was last screened against those approvals may no longer leave. */
    boolean isRevoked(Approvals screened) {
        return objection().isPresent() || isOutdated() || !approvalsNow().equals(screened);
    }
}
