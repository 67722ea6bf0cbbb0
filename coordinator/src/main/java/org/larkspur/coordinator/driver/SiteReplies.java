package org.larkspur.coordinator.driver;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.Round;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.planner.Question;
import org.larkspur.planner.kept.KeptValueTracker;
import org.larkspur.planner.masked.JoinedSum;
import org.larkspur.planner.rewrite.SiteGroups;

/** Answers each round of one attempt by a round trip to its sites, and tracks what they keep between rounds. */
final class SiteReplies implements ReplySource {
    private final Federation federation;
    private final Combine combine;
    private final SiteGroups groups;
    private final KeptValueTracker keeping = new KeptValueTracker();

    SiteReplies(Federation federation, Combine combine) {
        federation.addAnswersAsTheyArrive();
        this.federation = new DividedSteps(federation);
        this.combine = combine;
        this.groups = new SiteGroups(federation.catalog());
    }

    @Override
    public List<Combined> answer(Round round) throws InterruptedException {
        List<Question> questions =
                round.requests().stream().map(Round.Request::question).toList();
        // No site holds the values of a joined sum, so none can keep them.
        List<Fragment> fragments = Stream.concat(round.answered().stream(), round.requests().stream())
                .map(request -> request.question().fragment())
                .filter(fragment -> JoinedSum.of(fragment, groups).isEmpty())
                .distinct()
                .toList();
        // A replayed round marks its values as kept too. Sites that lack them are then caught up from checkpoints.
        // Ranges are checked after the script's end, and on whole recipes.
        boolean checksRanges =
                questions.stream().anyMatch(question -> !question.checks().isEmpty());
        List<Fragment> cut = checksRanges ? fragments : keeping.apply(fragments, round.liveRows());
        if (questions.isEmpty()) {
            return List.of();
        }
        Map<Fragment, Fragment> marked = new HashMap<>();
        IntStream.range(0, cut.size()).forEach(i -> marked.put(fragments.get(i), cut.get(i)));
        RoundTrip trip = new RoundTrip(questions, federation, keeping);
        trip.make(fragment -> marked.getOrDefault(fragment, fragment));
        Map<Lineage, Combined> combined = new HashMap<>();
        for (Question question : questions) {
            if (!combined.containsKey(question.lineage())) {
                combined.put(question.lineage(), combine.of(trip.answersTo(question), rowsOf(question)));
            }
        }
        return questions.stream()
                .map(question -> combined.get(question.lineage()))
                .toList();
    }

    private long rowsOf(Question question) {
        return federation.catalog().map(question.fragment().cohort().base()).rows();
    }
}
