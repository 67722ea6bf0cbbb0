package org.larkspur.site.policy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.WantedView;

/** The script of one attempt, and what the policy last made of it. */
public final class JobScript {
    private final Optional<Lineage> subject;
    private final Optional<Call> call;
    private final KeptRecipes keptRecipes = new KeptRecipes();
    private Approvals judgedUnder;
    private Screen screen;
    private boolean probed;

    /** A script's hash, and its arguments as they were given. */
    record Call(String scriptSha256, Map<String, Object> args) {}

    private JobScript(Optional<Lineage> subject, Optional<Call> call) {
        this.subject = subject;
        this.call = call;
    }

    public static JobScript of(String scriptSha256, Map<String, Object> args) {
        return new JobScript(
                Optional.of(Subject.ofHash(scriptSha256, args).lineage()), Optional.of(new Call(scriptSha256, args)));
    }

    /** @param subject the lineage of the script with its arguments. Without one, nothing is approved */
    public static JobScript knownBy(Optional<Lineage> subject) {
        return new JobScript(subject, Optional.empty());
    }

    /** The same for the same script with the same arguments. */
    public String name() {
        return subject.map(Lineage::toString).orElse("");
    }

    /** Those under which a policy may admit it: with its arguments, or as a procedure. */
    public Set<String> names() {
        return call.map(own -> Set.of(name(), own.scriptSha256)).orElse(Set.of(name()));
    }

    KeptRecipes keptRecipes() {
        return keptRecipes;
    }

    /** Call it after each step, with the attempt's values. */
    public void chargeRecipesTo(KeptValues values) {
        keptRecipes.chargeTo(values);
    }

    /** Whether its hash and arguments are known, and not only their lineage. */
    public boolean isWhole() {
        return call.isPresent();
    }

    public boolean mayBe(JobScript other) {
        return subject.isEmpty() || subject.equals(other.subject);
    }

    /** @param holdings of the version that the attempt has pinned */
    public synchronized Screen under(Approvals approvals, List<Holding> holdings) {
        if (!approvals.equals(judgedUnder)) {
            screen = approvals.screen(subject, call, holdings);
            judgedUnder = approvals;
            probed = false;
        }
        return screen;
    }

    /** What it needs of the views that its cohorts cut the rows by. */
    public Set<WantedView> demandsIn(Snapshot snapshot, Approvals approvals) {
        Screen own = approvals.screen(subject, call, snapshot.holdings());
        Segments segments = approvals.segmentsOf(snapshot.holdings());
        Parts tested = own.conjunctions().stream().map(segments::testedBy).reduce(Parts.ONE, Parts::and);
        return tested.starts().entrySet().stream()
                .map(column -> new WantedView(
                        ServedParts.viewBy(column.getKey(), snapshot),
                        Optional.of(column.getValue()),
                        own.onlyCounts()))
                .collect(Collectors.toSet());
    }

    /** The sums that the site must take for itself in this step. */
    public synchronized List<Probe> probesFor(Work work, Approvals approvals, List<Holding> holdings) {
        Screen own = under(approvals, holdings);
        if (approvals.admitEverything() || own.conditions().isPresent()) {
            return probed ? List.of() : own.probes();
        }
        List<Optional<Fragment>> plain = keptRecipes.copy().spelledOut(work);
        return IntStream.range(0, plain.size())
                .boxed()
                .flatMap(i -> plain.get(i).map(Ties::probesFor).orElse(List.of()).stream()
                        .filter(_ -> own.objectionTo(work.fragments().get(i), Set.of())
                                .isEmpty()))
                .distinct()
                .toList();
    }

    /** The rows have passed the screen's probes. */
    public synchronized void passed(Screen asked) {
        probed |= asked.equals(screen);
    }
}
