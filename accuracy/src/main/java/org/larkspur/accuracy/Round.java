package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.larkspur.planner.Question;
import org.larkspur.planner.kept.LiveValue;

/**
 * The questions that the runs of one script have at one time. They can share a round trip.
 *
 * @param requests the script's own first. Several runs may ask the same question.
 * @param answered those that a source in front has answered. They still tell which values a loop carries.
 * @param liveRows the row-length values that some run can still name, and what the plan does with each
 */
public record Round(List<Request> requests, List<Request> answered, Supplier<Collection<LiveValue>> liveRows) {
    /**
     * @param question as the sites are to evaluate it: for a perturbed run, with its row operators perturbed
     * @param unperturbed as the planner made it, with the same operators for every run
     */
    public record Request(Question question, Asker asker, Question unperturbed) {
        public Request(Question question, Asker asker) {
            this(question, asker, question);
        }
    }

    public Round(List<Request> requests, Supplier<Collection<LiveValue>> liveRows) {
        this(requests, List.of(), liveRows);
    }

    /** The round that a source passes on to the next, if it answers some requests itself. It may have none left. */
    public Round without(Predicate<Request> isAnswered) {
        List<Request> open = new ArrayList<>();
        List<Request> closed = new ArrayList<>(answered);
        requests.forEach(request -> (isAnswered.test(request) ? closed : open).add(request));
        return new Round(open, closed, liveRows);
    }
}
