package org.larkspur.site.gateway;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.gate.Verdict;
import org.larkspur.site.boundary.ScriptPolicy;
import org.larkspur.site.memory.Quota;
import org.larkspur.site.policy.Approvals;
import org.larkspur.site.policy.JobScript;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.Snapshot;

/** One attempt's claim on this site: a pinned version, and whatever the scan keeps for it. */
final class Lease {
    /** What determines a step's verdicts, given the lease's version. */
    record Question(long step, int threshold, Approvals approvals, List<Lineage> fragments, boolean isOfExchange) {}

    private record Evaluation(Question question, CompletableFuture<List<Verdict>> verdicts, long bytes) {}

    private final AnalystId analyst;
    private final JobScript script;
    private final Pin pin;
    private final Quota memory;
    private Optional<Evaluation> last = Optional.empty();
    private final Set<DatasetName> read = new HashSet<>();
    private long renewedAt;
    private long nextStep;
    private int lastThreshold = Integer.MAX_VALUE;
    private boolean lapsed;
    private volatile ScriptPolicy policy = ScriptPolicy.APPROVED;

    private volatile boolean ended;

    Lease(AnalystId analyst, JobScript script, Pin pin, Quota memory) {
        this.script = script;
        this.analyst = analyst;
        this.pin = pin;
        this.memory = memory;
    }

    /**
     * Ends this lease, so that no reply under way is sent, and returns one that knows the same of the attempt.
     *
     * @param samePin on this lease's version
     */
    Lease handOver(Pin samePin, JobScript knownScript) {
        Lease next = new Lease(analyst, knownScript, samePin, memory);
        next.read.addAll(read);
        next.renewedAt = renewedAt;
        next.nextStep = nextStep;
        next.policy = policy;
        next.lastThreshold = lastThreshold;

        end();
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

    /**
     * When another site restarts, this one is asked the same step again. By then it may have freed the values that the
     * step recalls, so without these verdicts every site would have to replay its recipes.
     */
    Optional<CompletableFuture<List<Verdict>>> verdictsOn(Question question) {
        return last.filter(evaluation -> evaluation.question().equals(question))
                .map(Evaluation::verdicts)
                .filter(verdicts -> !verdicts.isCompletedExceptionally());
    }

    void remember(Question question, CompletableFuture<List<Verdict>> verdicts, long bytes) {
        forget();
        if (memory.tryTake(bytes)) {
            last = Optional.of(new Evaluation(question, verdicts, bytes));
        }
    }

    /** @return false if it had lapsed already */
    boolean lapse() {
        boolean was = lapsed;
        lapsed = true;
        forget();
        return !was;
    }

    void end() {
        ended = true;
        pin.close();
        forget();
    }

    private void forget() {
        last.ifPresent(evaluation -> memory.giveBack(evaluation.bytes()));
        last = Optional.empty();
    }
}
