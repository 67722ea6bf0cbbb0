package org.larkspur.site.gateway;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.boundary.ScriptPolicy;
import org.larkspur.site.policy.Approvals;
import org.larkspur.site.policy.JobScript;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.Snapshot;

/** One attempt's claim on this site: a pinned version, and whatever the scan keeps for it. */
final class Lease {
    private final AnalystId analyst;
    private final JobScript script;
    private final Pin pin;
    private final Evaluations evaluations;
    private final Set<DatasetName> read = new HashSet<>();
    private long renewedAt;
    private long nextStep;
    private int lastThreshold = Integer.MAX_VALUE;
    private boolean lapsed;
    private volatile ScriptPolicy policy = ScriptPolicy.APPROVED;

    private volatile boolean ended;
    private volatile boolean abandoned;

    Lease(AnalystId analyst, JobScript script, Pin pin) {
        this(analyst, script, pin, new Evaluations());
    }

    private Lease(AnalystId analyst, JobScript script, Pin pin, Evaluations evaluations) {
        this.script = script;
        this.analyst = analyst;
        this.pin = pin;
        this.evaluations = evaluations;
    }

    /**
     * Ends this lease, so that no reply under way is sent, and returns one that knows the same of the attempt. Its passes go on.
     *
     * @param samePin on this lease's version
     */
    Lease handOver(Pin samePin, JobScript knownScript) {
        Lease next = new Lease(analyst, script.isWhole() ? script : knownScript, samePin, evaluations);
        next.read.addAll(read);
        next.renewedAt = renewedAt;
        next.nextStep = nextStep;
        next.policy = policy;
        next.lastThreshold = lastThreshold;
        evaluations.leaderChanged();
        abandon();
        ended = true;
        pin.close();
        return next;
    }

    AnalystId analyst() {
        return analyst;
    }

    /** Whether a request to open the attempt again agrees with all that this lease knows of it. */
    boolean isOf(AnalystId asker, JobScript named, Optional<DataVersion> version) {
        return analyst.equals(asker)
                && script.mayBe(named)
                && version.map(snapshot().version()::equals).orElse(true);
    }

    JobScript script() {
        return script;
    }

    /** What was computed or kept while any script was admitted may still be in later answers, so that mark stays. */
    void serveUnder(Approvals approvals) {
        if (approvals.admitEverything()) {
            policy = ScriptPolicy.ANY;
        }
    }

    ScriptPolicy policy() {
        return policy;
    }

    Snapshot snapshot() {
        return pin.snapshot();
    }

    long renewedAt() {
        return renewedAt;
    }

    boolean hasEnded() {
        return ended;
    }

    /** A leader has closed the attempt or taken it over. Call it before the lease ends. */
    void abandon() {
        abandoned = true;
    }

    /** Whether nobody waits for its steps. If the site ended the lease by itself, each is still owed a reply, or its job would wait for ever. */
    boolean isAbandoned() {
        return abandoned;
    }

    /** All that the attempt has read, with these. A value that it recalls names no dataset, yet came from one of them. */
    Set<DatasetName> reading(Set<DatasetName> datasets) {
        Set<DatasetName> all = new HashSet<>(read);
        all.addAll(datasets);
        return all;
    }

    void noteStep(long step, List<DatasetName> datasets) {
        nextStep = Math.max(nextStep, step + 1);
        read.addAll(datasets);
    }

    /** @return whether the attempt's last step was judged under a lower one */
    boolean noteThreshold(int threshold) {
        boolean raised = threshold > lastThreshold;
        lastThreshold = threshold;
        return raised;
    }

    long nextStep() {
        return nextStep;
    }

    void renew(long now) {
        renewedAt = now;
        lapsed = false;
    }

    Evaluations evaluations() {
        return evaluations;
    }

    /** @return false if it had lapsed already */
    boolean lapse() {
        boolean was = lapsed;
        lapsed = true;
        evaluations.forget();
        return !was;
    }

    void end() {
        ended = true;
        pin.close();
        evaluations.forget();
    }
}
