package org.larkspur.coordinator.driver;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.planner.Question;
import org.larkspur.planner.kept.KeptValueTracker;
import org.larkspur.protocol.codec.WorkEncoder;

/** The questions that a round holds, each asked once, and the sites' answers. */
final class RoundTrip {
    /** The whole recipe needs nothing that a site has kept, not even a checkpoint, but may be too large to send. */
    private static final int LOSSES_BEFORE_WHOLE_RECIPE = 3;

    /** Of one site, while its link stayed up. */
    private static final int MOST_LOSSES = 20;

    /** Far beyond any series of restarts. It ends a rebuild that itself makes a site drop its link. */
    private static final int MOST_REPLAYS = 1000;

    private final Map<Lineage, Question> questions = new LinkedHashMap<>();
    private final Map<Lineage, Map<SiteId, Answer>> answers = new HashMap<>();
    private final Federation federation;
    private final KeptValueTracker keeping;
    /** The checkpoints that an earlier leader's rebuild has left at each site, until this one has gone on from them. */
    private final Map<SiteId, Set<Lineage>> rebuilt = new HashMap<>();

    RoundTrip(List<Question> questions, Federation federation, KeptValueTracker keeping) {
        questions.forEach(question -> this.questions.putIfAbsent(question.lineage(), question));
        this.federation = federation;
        this.keeping = keeping;

        federation.inheritedValues().forEach((site, values) -> rebuilt.put(site, keeping.checkpointsAmong(values)));
    }

    /** @param marked gives each fragment with the values that the sites keep or recall */
    void make(UnaryOperator<Fragment> marked) throws InterruptedException {
        Set<SiteId> forgot = exchange(work(_ -> marked));
        Map<SiteId, Integer> losses = new HashMap<>();
        forgot.forEach(site -> losses.put(site, 1));
        for (int replays = 0; !forgot.isEmpty(); replays++) {
            if (replays == MOST_REPLAYS || Collections.max(losses.values()) > MOST_LOSSES) {
                throw new LarkspurException(
                        ErrorCode.LIMIT_EXCEEDED,
                        Collections.min(forgot) + " kept losing the values that it had rebuilt for this job",
                        "The site may lack room for them. Ask its operator, or give the loop fewer iterations.");
            }
            Map<SiteId, Long> sessions = new HashMap<>();
            losses.keySet().forEach(site -> sessions.put(site, federation.sessionsOf(site)));
            forgot = replay(losses);
            for (SiteId site : forgot) {
                // A site that has been away meanwhile says nothing about whether it can keep the values.
                boolean wasAway = sessions.containsKey(site) && sessions.get(site) != federation.sessionsOf(site);
                losses.merge(site, wasAway ? 0 : 1, Integer::sum);
            }
        }
    }

    /** All sites answer again, so that every partial of the step has the same stamp. */
    private Set<SiteId> replay(Map<SiteId, Integer> losses) throws InterruptedException {
        UnaryOperator<Fragment> recalling = fragment -> keeping.again(fragment, false);
        UnaryOperator<Fragment> whole = fragment -> keeping.again(fragment, true);
        UnaryOperator<Fragment> staged = keeping::afterStages;
        Set<SiteId> inStages = new HashSet<>(losses.keySet());
        inStages.removeIf(site -> losses.get(site) >= LOSSES_BEFORE_WHOLE_RECIPE && canBeSent(site, whole));
        replayStages(inStages);
        rebuilt.clear();
        return exchange(work(site -> {
            if (inStages.contains(site)) {
                return staged;
            }
            return losses.containsKey(site) ? whole : recalling;
        }));
    }

    private boolean canBeSent(SiteId site, UnaryOperator<Fragment> form) {
        try {
            var _ = new WorkEncoder().encode(Map.of(site, workOf(fragmentsFor(site), form)));
            return true;
        } catch (LarkspurException tooLarge) {
            return false;
        }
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
            List<Work> stages = keeping.stagesFor(fragmentsFor(site), rebuilt.getOrDefault(site, Set.of()));
            for (int i = 0; i < stages.size(); i++) {
                steps.computeIfAbsent(i, _ -> new HashMap<>()).put(site, stages.get(i));
            }
        }
        for (Map<SiteId, Work> step : steps.values()) {
            federation.exchange(step);
        }
    }

    /** Sites with the same questions get the same object, which is then encoded once. */
    private Map<SiteId, Work> work(Function<SiteId, UnaryOperator<Fragment>> forms) {
        Map<List<Object>, Work> shared = new HashMap<>();
        Map<SiteId, Work> work = new HashMap<>();
        for (SiteId site : questions.values().stream()
                .flatMap(question -> question.sites().stream())
                .distinct()
                .toList()) {
            List<Fragment> own = fragmentsFor(site);
            UnaryOperator<Fragment> form = forms.apply(site);
            work.put(site, shared.computeIfAbsent(List.of(form, own), _ -> workOf(own, form)));
        }
        return work;
    }

    /** Ranges are checked on whole recipes. */
    private Work workOf(List<Fragment> fragments, UnaryOperator<Fragment> form) {
        List<RangeCheck> checks = questions.values().stream()
                .flatMap(question -> question.checks().stream())
                .toList();
        Set<Lineage> retained = new HashSet<>(keeping.retained());
        rebuilt.values().forEach(retained::addAll);
        return new Work(checks.isEmpty() ? fragments.stream().map(form).toList() : fragments, retained, checks);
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
