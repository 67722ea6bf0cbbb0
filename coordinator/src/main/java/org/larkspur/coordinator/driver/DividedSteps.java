package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.sums.CellSum;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.protocol.codec.EncodedWork;

/**
 * Sends a step that is too large in parts, so that only a fragment that is too large alone is refused. A step is halved
 * if it is known to pass a limit, or once a site has said that it does. All sites get a fragment in the same part, so its
 * partials still have one stamp.
 */
final class DividedSteps implements Federation {
    /** A site's limit. A cell of a product counts twice, since the size of its terms may come with it. */
    private static final long MOST_CELLS = 4L << 20;

    /** A site that refuses so many fragments alone will refuse the rest too, and each costs a round trip. */
    private static final int MOST_REFUSED_ALONE = 16;

    private final Federation sites;
    private final MemoryAccount memory = MemoryAccount.current();

    /** A site frees what a step recalls even if it refuses some of the step, which then could not be asked again. */
    private boolean holdsOnToRecalled;

    DividedSteps(Federation sites) {
        this.sites = sites;
    }

    @Override
    public Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) throws InterruptedException {
        memory.hold(this, 0);
        Step step = new Step(work);
        Set<Lineage> all = new LinkedHashSet<>();
        work.values().forEach(own -> own.fragments().forEach(fragment -> all.add(fragment.lineage())));
        if (all.size() <= 1) {
            return sites.exchange(work);
        }
        step.ask(List.copyOf(all));
        Map<SiteId, List<Answer>> answers = new LinkedHashMap<>();
        work.forEach((site, own) -> answers.put(
                site,
                own.fragments().stream()
                        .map(fragment -> step.answers.get(site).get(fragment.lineage()))
                        .toList()));
        return answers;
    }

    private static boolean fits(Work work) {
        long cells = 0;
        for (Fragment fragment : work.fragments()) {
            cells += mostCellsOf(fragment);
        }
        return cells <= MOST_CELLS && EncodedWork.surelyHolds(work);
    }

    private static long mostCellsOf(Fragment fragment) {
        return (fragment instanceof Fragment.Moments ? 1L : 2L) * cellsOf(fragment);
    }

    private static long cellsOf(Fragment fragment) {
        return (long) fragment.resultRows() * fragment.resultCols();
    }

    private final class Step {
        private final Map<SiteId, Work> whole;
        private final Map<SiteId, Map<Lineage, Answer>> answers = new HashMap<>();
        private final Map<Work, Set<Lineage>> retainedBetweenParts = new IdentityHashMap<>();
        private final Set<Answer> counted = new HashSet<>();
        private long cellsAnswered;
        private int refusedAlone;
        private boolean divided;

        Step(Map<SiteId, Work> whole) {
            this.whole = whole;
        }

        void ask(List<Lineage> fragments) throws InterruptedException {
            Map<Work, Work> parts = new IdentityHashMap<>();
            Set<Lineage> wanted = Set.copyOf(fragments);
            whole.values().forEach(own -> parts.computeIfAbsent(own, _ -> partOf(own, wanted)));
            if (fragments.size() > 1 && !parts.values().stream().allMatch(DividedSteps::fits)) {
                askInHalves(fragments);
                return;
            }
            Set<Lineage> tooLarge = send(parts);
            if (tooLarge.isEmpty()) {
                return;
            }
            if (fragments.size() == 1) {
                refusedAlone++;
            } else if (refusedAlone < MOST_REFUSED_ALONE) {
                holdsOnToRecalled = true;
                askInHalves(fragments.stream().filter(tooLarge::contains).toList());
            }
        }

        private void askInHalves(List<Lineage> fragments) throws InterruptedException {
            divided = true;
            int half = fragments.size() / 2;
            if (half > 0) {
                ask(fragments.subList(0, half));
            }
            ask(fragments.subList(half, fragments.size()));
        }

        private Work partOf(Work own, Set<Lineage> wanted) {
            if (!divided && !holdsOnToRecalled) {
                return own;
            }
            return own.part(
                    own.fragments().stream()
                            .filter(fragment -> wanted.contains(fragment.lineage()))
                            .toList(),
                    retainedBetweenParts.computeIfAbsent(own, DividedSteps::retainedOrRecalled));
        }

        /** Returns the fragments that some site found too large. */
        private Set<Lineage> send(Map<Work, Work> parts) throws InterruptedException {
            Map<SiteId, Work> work = new LinkedHashMap<>();
            whole.forEach((site, own) -> work.put(site, parts.get(own)));
            work.values().removeIf(part -> divided && part.fragments().isEmpty());
            // The sites' side pays for one part's answers at a time.
            memory.hold(DividedSteps.this, cellsAnswered);
            Set<Lineage> tooLarge = new HashSet<>();
            sites.exchange(work).forEach((site, replies) -> {
                List<Fragment> asked = work.get(site).fragments();
                for (int i = 0; i < asked.size(); i++) {
                    answers.computeIfAbsent(site, _ -> new HashMap<>())
                            .put(asked.get(i).lineage(), replies.get(i));
                    if (replies.get(i) == Refusal.TOO_LARGE) {
                        tooLarge.add(asked.get(i).lineage());
                    } else if (replies.get(i) instanceof Answer.StandIn sum) {
                        cellsAnswered += counted.add(sum) ? CellSum.ARRAYS * cellsOf(asked.get(i)) : 0;
                    } else {
                        cellsAnswered += mostCellsOf(asked.get(i));
                    }
                }
            });
            return tooLarge;
        }
    }

    private static Set<Lineage> retainedOrRecalled(Work work) {
        Set<Lineage> retained = new HashSet<>(work.retained());
        List<RowExpr> roots = new ArrayList<>();
        work.fragments().forEach(fragment -> roots.addAll(fragment.roots()));
        for (RowExpr node : RowExpr.inputsFirst(roots)) {
            if (node.op() instanceof RowOp.Recall) {
                retained.add(node.lineage());
            }
        }
        return retained;
    }

    @Override
    public Catalog catalog() {
        return sites.catalog();
    }

    @Override
    public Map<SiteId, DataVersion> versions() {
        return sites.versions();
    }

    @Override
    public Map<SiteId, Set<Lineage>> inheritedValues() {
        return sites.inheritedValues();
    }

    @Override
    public Traffic traffic() {
        return sites.traffic();
    }

    @Override
    public long sessionsOf(SiteId site) {
        return sites.sessionsOf(site);
    }

    @Override
    public void close() {
        sites.close();
    }
}
