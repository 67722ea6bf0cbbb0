package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.planner.Question;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.prediction.model.ScoreAggregate;

/** Compares each of a run's questions with the last one from the same place in the script. */
final class Repeats {
    private final Map<CallSite, List<Question>> last = new HashMap<>();

    /** The aggregates that the round's questions repeat with other coefficients, of those that are wanted. */
    List<ScoreAggregate> in(List<Question> round, Predicate<Question> wanted) {
        Map<CallSite, List<Question>> now = new HashMap<>();
        List<ScoreAggregate> found = new ArrayList<>();
        for (Question question : round) {
            List<Question> before = last.getOrDefault(question.origin(), List.of());
            List<Question> alongside = now.computeIfAbsent(question.origin(), _ -> new ArrayList<>());
            // A guard has the place of the aggregate that it guards, and may come before or after it.
            if (Bound.countedBy(question.fragment()).isEmpty()) {
                if (alongside.size() < before.size() && wanted.test(question)) {
                    ScoreAggregate.of(before.get(alongside.size()), question).ifPresent(found::add);
                }
                alongside.add(question);
            }
        }
        now.values().removeIf(List::isEmpty);
        last.putAll(now);
        return found;
    }
}
