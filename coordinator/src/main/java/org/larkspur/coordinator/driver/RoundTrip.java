package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.planner.Question;
import org.larkspur.planner.rewrite.KeepCarried;

/** The questions that a script and its twins have at one time, each asked once, and the sites' answers. */
final class RoundTrip {
    private static final int MOST_REPLAYS = 3;

    private static final class Entry {
        final Fragment fragment;
        final Set<SiteId> sites = new HashSet<>();
        final Map<SiteId, Answer> answers = new HashMap<>();
        boolean everywhere;
        Fragment sent;

        Entry(Fragment fragment) {
            this.fragment = fragment;
            this.sent = fragment;
        }
    }

    private final Map<Lineage, Entry> entries = new LinkedHashMap<>();
    private final Map<Fragment, Entry> byIdentity = new IdentityHashMap<>();

    void ask(Question question) {
        askAt(question, question.sites());
        entryOf(question).everywhere = true;
    }

    /** Asks only some of the question's sites. Nothing is kept for it, since the others would not have that. */
    void askAt(Question question, List<SiteId> sites) {
        entryOf(question).sites.addAll(sites);
    }

    boolean asksEverywhere(Question question) {
        return entryOf(question).everywhere;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    void make(Federation federation, KeepCarried keeping, Supplier<Collection<RowExpr>> live)
            throws InterruptedException {
        List<Entry> whole =
                entries.values().stream().filter(entry -> entry.everywhere).toList();
        Iterator<Fragment> cut = keeping.apply(
                        whole.stream().map(entry -> entry.fragment).toList(), live)
                .iterator();
        whole.forEach(entry -> entry.sent = cut.next());
        Set<SiteId> forgetful = new HashSet<>();
        for (int replays = 0; replays <= MOST_REPLAYS; replays++) {
            // The last replay needs nothing that a site has kept, not even a checkpoint.
            boolean staged = replays < MOST_REPLAYS;
            if (staged) {
                replayStages(federation, keeping, forgetful);
            }
            UnaryOperator<Fragment> replay = staged ? keeping::afterStages : fragment -> keeping.again(fragment, true);
            if (!forgetful.addAll(exchange(federation, work(keeping, forgetful, replay))) && isComplete()) {
                return;
            }
            // All sites answer again, so that every partial of the step has the same stamp.
            whole.forEach(entry -> entry.sent = keeping.again(entry.fragment, false));
            if (replays == MOST_REPLAYS - 1) {
                whole.forEach(entry -> forgetful.addAll(entry.sites));
            }
        }
        throw new IllegalStateException("a site cannot run a fragment although it has the whole recipe");
    }

    Partials answersTo(Question question) {
        return answersTo(question, question.sites());
    }

    Partials answersTo(Question question, List<SiteId> sites) {
        Entry entry = entryOf(question);
        return new Partials(
                entry.fragment, sites, sites.stream().map(entry.answers::get).toList());
    }

    private Entry entryOf(Question question) {
        return byIdentity.computeIfAbsent(
                question.fragment(), fragment -> entries.computeIfAbsent(fragment.lineage(), _ -> new Entry(fragment)));
    }

    /** The answers are of no use. If a stage fails, the step after it says that a value is missing. */
    private void replayStages(Federation federation, KeepCarried keeping, Set<SiteId> forgetful)
            throws InterruptedException {
        List<Map<SiteId, Work>> steps = new ArrayList<>();
        for (SiteId site : forgetful) {
            List<Work> stages = keeping.stagesFor(entries.values().stream()
                    .filter(entry -> entry.sites.contains(site))
                    .map(entry -> entry.fragment)
                    .toList());
            for (int i = 0; i < stages.size(); i++) {
                if (i == steps.size()) {
                    steps.add(new HashMap<>());
                }
                steps.get(i).put(site, stages.get(i));
            }
        }
        for (Map<SiteId, Work> step : steps) {
            federation.exchange(step);
        }
    }

    /** Sites with the same questions get the same object, which is then encoded once. */
    private Map<SiteId, Work> work(KeepCarried keeping, Set<SiteId> forgetful, UnaryOperator<Fragment> replay) {
        Map<SiteId, List<Entry>> lists = new HashMap<>();
        entries.values()
                .forEach(entry -> entry.sites.forEach(site ->
                        lists.computeIfAbsent(site, _ -> new ArrayList<>()).add(entry)));
        Set<Lineage> retained = keeping.retained();
        Map<List<Entry>, Work> shared = new HashMap<>();
        Map<SiteId, Work> work = new HashMap<>();
        lists.forEach((site, list) -> work.put(
                site,
                forgetful.contains(site)
                        ? new Work(
                                list.stream()
                                        .map(entry -> replay.apply(entry.fragment))
                                        .toList(),
                                retained)
                        : shared.computeIfAbsent(
                                list,
                                _ -> new Work(
                                        list.stream().map(entry -> entry.sent).toList(), retained))));
        return work;
    }

    /** Returns the sites that no longer hold a value that they were asked to recall. */
    private Set<SiteId> exchange(Federation federation, Map<SiteId, Work> work) throws InterruptedException {
        Set<SiteId> forgetful = new HashSet<>();
        federation.exchange(work).forEach((site, answers) -> {
            Iterator<Answer> next = answers.iterator();
            for (Entry entry : entries.values()) {
                if (entry.sites.contains(site)) {
                    Answer answer = next.next();
                    entry.answers.put(site, answer);
                    if (answer instanceof Answer.Forgotten) {
                        forgetful.add(site);
                    }
                }
            }
        });
        return forgetful;
    }

    private boolean isComplete() {
        return entries.values().stream()
                .flatMap(entry -> entry.answers.values().stream())
                .noneMatch(Answer.Forgotten.class::isInstance);
    }
}
