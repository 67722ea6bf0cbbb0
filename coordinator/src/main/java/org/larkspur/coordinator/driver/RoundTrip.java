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
import java.util.function.UnaryOperator;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.planner.Question;
import org.larkspur.planner.kept.KeptValueTracker;

/** The questions that a round holds, each asked once, and the sites' answers. */
final class RoundTrip {
    private static final int MOST_REPLAYS = 3;

    private static final class Entry {
        final Fragment fragment;
        final Set<SiteId> sites = new HashSet<>();
        final Map<SiteId, Answer> answers = new HashMap<>();
        Fragment sent;

        Entry(Fragment fragment) {
            this.fragment = fragment;
        }
    }

    private final Map<Lineage, Entry> entries = new LinkedHashMap<>();
    private final Map<Fragment, Entry> byIdentity = new IdentityHashMap<>();

    /** @param toSend by its lineage, each fragment with the values that the sites keep or recall */
    RoundTrip(List<Question> questions, Map<Lineage, Fragment> toSend) {
        questions.forEach(question -> entryOf(question).sites.addAll(question.sites()));
        entries.forEach((lineage, entry) -> entry.sent = toSend.get(lineage));
    }

    void make(Federation federation, KeptValueTracker keeping) throws InterruptedException {
        Collection<Entry> whole = entries.values();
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
        List<SiteId> sites = question.sites();
        Entry entry = entryOf(question);
        return new Partials(
                entry.fragment, sites, sites.stream().map(entry.answers::get).toList());
    }

    private Entry entryOf(Question question) {
        return byIdentity.computeIfAbsent(
                question.fragment(), fragment -> entries.computeIfAbsent(fragment.lineage(), _ -> new Entry(fragment)));
    }

    /** The answers are of no use. If a stage fails, the step after it says that a value is missing. */
    private void replayStages(Federation federation, KeptValueTracker keeping, Set<SiteId> forgetful)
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
    private Map<SiteId, Work> work(KeptValueTracker keeping, Set<SiteId> forgetful, UnaryOperator<Fragment> replay) {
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
