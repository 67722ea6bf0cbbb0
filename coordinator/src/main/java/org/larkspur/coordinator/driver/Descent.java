package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.Rounding;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.linear.Gradient;

/**
 * Tells whether a loop descends a convex function. Only there may a few sites stand in for all. The others can only add
 * to the curvature, so they can make the loop overshoot and swing, which a {@link Trail} sees. They cannot make a
 * rounding error grow steadily, which nothing would.
 *
 * <p>It takes two things. The aggregate must be a {@link Gradient}. And the centre must step against it: two probes run
 * the script on the script's own replies, with a small push added to each cell of the gradient. In every iteration, each
 * coefficient must have given way to its own cell's push and to nothing else. The probes ask the sites nothing.
 */
final class Descent {
    private static final int PROBES = 2;
    private static final int MOST_TRIPS_BEFORE = 32;
    private static final int MOST_GRADIENTS = 64;
    private static final Rounding PLAIN = (value, _) -> value;

    private final Function<Rounding, PlannedRun> start;
    private final Catalog catalog;

    /** Few scripts have a gradient. So probes start only when one is met, and catch up from the replies so far. */
    private final List<List<Reply>> before = new ArrayList<>();

    private final List<PlannedRun> probes = new ArrayList<>();
    private final Map<List<Object>, Optional<Gradient>> gradients = new HashMap<>();
    private final Set<Bound> premisesAsked = new HashSet<>();
    private final Map<RowExpr, Push> pushes = new HashMap<>();
    private final List<Question> premises = new ArrayList<>();

    /** For each question of this round trip that the probes have too, the gradient that it is. */
    private final List<Optional<Gradient>> asked = new ArrayList<>();

    private boolean givenUp;
    private boolean disproved;

    Descent(Function<Rounding, PlannedRun> start, Catalog catalog) {
        this.start = start;
        this.catalog = catalog;
    }

    /** Starts a round trip with the script's own questions. */
    void expect(RoundTrip trip, List<Question> own) {
        asked.clear();
        premises.clear();
        for (int i = 0; i < own.size() && !givenUp; i++) {
            asked.add(gradientOf(own.get(i)));
        }
        premises.forEach(trip::ask);
        if (pushes.size() + premisesAsked.size() > MOST_GRADIENTS) {
            giveUp();
        }
        try {
            if (probes.isEmpty() && asked.stream().anyMatch(Optional::isPresent)) {
                catchUp();
            }
            if (!probes.isEmpty()) {
                compare(own);
            }
        } catch (LarkspurException probeFailed) {
            giveUp();
        }
    }

    /** Whether a sample may stand in for this question: it is the gradient, or one number of the same score, as a loss is. */
    boolean covers(int index, Fragment fragment) {
        if (probes.isEmpty() || index >= asked.size()) {
            return false;
        }
        return asked.get(index).isPresent()
                || (fragment.resultRows() * fragment.resultCols() == 1
                        && Gradient.viewOf(fragment).filter(pushes::containsKey).isPresent());
    }

    /** Whether the loop has turned out to be something else, which a twin should have followed at all sites. */
    boolean isDisproved() {
        return disproved;
    }

    void answer(RoundTrip trip, Combine combine, List<Reply> replies) {
        if (!premises.stream()
                .allMatch(premise ->
                        holds(premise, combine.of(trip.answersTo(premise)).reply()))) {
            giveUp();
        } else if (probes.isEmpty() && !givenUp) {
            before.add(replies);
            if (before.size() > MOST_TRIPS_BEFORE) {
                giveUp();
            }
        }
        for (int probe = 0; probe < probes.size(); probe++) {
            List<Reply> pushed = new ArrayList<>();
            for (int i = 0; i < asked.size(); i++) {
                pushed.add(pushed(replies.get(i), asked.get(i), probe));
            }
            probes.get(probe).answer(pushed);
        }
    }

    private Optional<Gradient> gradientOf(Question question) {
        if (gradients.size() > MOST_GRADIENTS) {
            gradients.clear();
        }
        Fragment fragment = question.fragment();
        if (!(fragment instanceof Fragment.Cross)) {
            return Optional.empty();
        }
        Optional<Gradient> found = Gradient.outlineOf(fragment)
                .flatMap(outline -> gradients.computeIfAbsent(outline, _ -> Gradient.of(fragment)));
        for (Bound bound : found.map(Gradient::premises).orElse(List.of())) {
            if (premisesAsked.add(bound)) {
                premises.add(new Question(bound.count(fragment.cohort().base()), question.sites(), question.origin()));
            }
        }
        return found;
    }

    private boolean holds(Question premise, Reply reply) {
        long rows = catalog.map(premise.fragment().cohort().base()).rows();
        return reply instanceof Reply.Value(Matrix count) && (long) count.get(0, 0) == rows;
    }

    private void catchUp() {
        for (int probe = 0; probe < PROBES; probe++) {
            PlannedRun run = start.apply(PLAIN);
            for (List<Reply> replies : before) {
                if (run.questions().size() > replies.size()) {
                    giveUp();
                    return;
                }
                run.answer(replies);
            }
            probes.add(run);
        }
        before.clear();
    }

    /** The script's own questions end with its premises, which no other run asks. */
    private void compare(List<Question> own) {
        List<Question> first = probes.getFirst().questions();
        List<Question> second = probes.getLast().questions();
        if (first.size() != second.size() || first.size() > own.size()) {
            giveUp();
            return;
        }
        asked.subList(first.size(), asked.size()).clear();
        for (int i = 0; i < asked.size(); i++) {
            CallSite origin = own.get(i).origin();
            if (!first.get(i).origin().equals(origin) || !second.get(i).origin().equals(origin)) {
                giveUp();
                return;
            }
            if (asked.get(i).isPresent() && !givesWay(asked.get(i).get(), own.get(i), first.get(i), second.get(i))) {
                disproved = true;
                giveUp();
                return;
            }
        }
    }

    private boolean givesWay(Gradient gradient, Question own, Question first, Question second) {
        List<double[]> coefficients = Stream.of(own, first, second)
                .flatMap(question -> Gradient.scoreOf(question.fragment()).stream())
                .filter(score -> score.input(0).cols() == gradient.view().cols())
                .map(score -> ((RowOp.Product) score.op()).factor().values())
                .toList();
        Push push = pushes.get(gradient.view());
        return coefficients.size() == 1 + PROBES
                && (push == null
                        || push.isGivenWayTo(
                                gradient.slope(), coefficients.get(0), coefficients.get(1), coefficients.get(2)));
    }

    private Reply pushed(Reply reply, Optional<Gradient> gradient, int probe) {
        if (gradient.isEmpty() || !(reply instanceof Reply.Value(Matrix cells))) {
            return reply;
        }
        Push push = pushes.computeIfAbsent(
                gradient.get().view(), view -> new Push(view.lineage().a(), cells));
        return new Reply.Value(push.addedTo(cells, probe));
    }

    private void giveUp() {
        givenUp = true;
        probes.clear();
        before.clear();
        asked.clear();
    }
}
