package org.larkspur.coordinator.driver;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.planner.Question;
import org.larkspur.planner.kept.KeptValueTracker;

/** The questions that a round holds, each asked once, and the sites' answers. */
final class RoundTrip {
    private static final int MOST_REPLAYS = 3;

    private final Map<Lineage, Question> questions = new LinkedHashMap<>();
    private final Map<Lineage, Map<SiteId, Answer>> answers = new HashMap<>();
    private final Federation federation;
    private final KeptValueTracker keeping;

    RoundTrip(List<Question> questions, Federation federation, KeptValueTracker keeping) {
        questions.forEach(question -> this.questions.putIfAbsent(question.lineage(), question));
        this.federation = federation;
        this.keeping = keeping;
    }

    /** @param marked gives each fragment with the values that the sites keep or recall */
    void make(UnaryOperator<Fragment> marked) throws InterruptedException {
        Set<SiteId> forgetful = new HashSet<>();
        for (int replays = 0; replays <= MOST_REPLAYS; replays++) {
            // The last replay needs nothing that a site has kept, not even a checkpoint.
            boolean staged = replays < MOST_REPLAYS;
            if (staged) {
                replayStages(forgetful);
            } else {
                questions.values().forEach(question -> forgetful.addAll(question.sites()));
            }
            // All sites answer again, so that every partial of the step has the same stamp.
            UnaryOperator<Fragment> usual = replays == 0 ? marked : fragment -> keeping.again(fragment, false);
            UnaryOperator<Fragment> replay = staged ? keeping::afterStages : fragment -> keeping.again(fragment, true);
            Set<SiteId> forgot = exchange(work(forgetful, usual, replay));
            if (forgot.isEmpty()) {
                return;
            }
            forgetful.addAll(forgot);
        }
        throw new IllegalStateException("a site cannot run a fragment although it has the whole recipe");
    }

    Partials answersTo(Question question) {
        List<SiteId> sites = question.sites();
        return new Partials(
                question.fragment(),
                sites,
                sites.stream().map(answers.get(question.lineage())::get).toList());
    }

    private List<Fragment> fragmentsFor(SiteId site) {
        return questions.values().stream()
                .filter(question -> question.sites().contains(site))
                .map(Question::fragment)
                .toList();
    }

    /** The answers are of no use. If a stage fails, the step after it says that a value is missing. */
    private void replayStages(Set<SiteId> forgetful) throws InterruptedException {
        NavigableMap<Integer, Map<SiteId, Work>> steps = new TreeMap<>();
        for (SiteId site : forgetful) {
            List<Work> stages = keeping.stagesFor(fragmentsFor(site));
            for (int i = 0; i < stages.size(); i++) {
                steps.computeIfAbsent(i, _ -> new HashMap<>()).put(site, stages.get(i));
            }
        }
        for (Map<SiteId, Work> step : steps.values()) {
            federation.exchange(step);
        }
    }

    /** Sites with the same questions get the same object, which is then encoded once. */
    private Map<SiteId, Work> work(
            Set<SiteId> forgetful, UnaryOperator<Fragment> usual, UnaryOperator<Fragment> replay) {
        Map<List<Object>, Work> shared = new HashMap<>();
        List<RangeCheck> checks = questions.values().stream()
                .flatMap(question -> question.checks().stream())
                .toList();
        Map<SiteId, Work> work = new HashMap<>();
        for (SiteId site : questions.values().stream()
                .flatMap(question -> question.sites().stream())
                .distinct()
                .toList()) {
            List<Fragment> own = fragmentsFor(site);
            UnaryOperator<Fragment> form = forgetful.contains(site) ? replay : usual;
            work.put(
                    site,
                    shared.computeIfAbsent(
                            List.of(form, own),
                            _ -> new Work(
                                    own.stream()
                                            .map(checks.isEmpty() ? form : UnaryOperator.identity())
                                            .toList(),
                                    keeping.retained(),
                                    checks)));
        }
        return work;
    }

    /** Returns the sites that no longer hold a value that they were asked to recall. */
    private Set<SiteId> exchange(Map<SiteId, Work> work) throws InterruptedException {
        Set<SiteId> forgot = new HashSet<>();
        federation.exchange(work).forEach((site, replies) -> {
            Iterator<Answer> next = replies.iterator();
            questions.forEach((lineage, question) -> {
                if (question.sites().contains(site)) {
                    answers.computeIfAbsent(lineage, _ -> new HashMap<>()).put(site, next.next());
                }
            });
            if (replies.stream().anyMatch(Answer.Forgotten.class::isInstance)) {
                forgot.add(site);
            }
        });
        return forgot;
    }
}
