package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.rewrite.BiasRowSums;
import org.larkspur.planner.rewrite.Ties;

/**
 * Looks for rows that lie within rounding of a discontinuity. A twin is a poor witness of those, since it may well round
 * them to the script's side. So the script's own question is asked twice more in the same round trip, with its fitted
 * weights and its computed thresholds nudged up and down.
 */
final class DiscontinuityProbe {
    /** A loop that fits its weights, or carries a vector, would otherwise do twice the work to its end. */
    private static final int MOST_CHANGES = 4;

    private static final int MOST_STEPS = 256;

    /** Well above what the nudge does to a smooth aggregate, and below a tolerance. */
    private static final double MOVED = 1e-10;

    private final Ties ties = new Ties();
    private final boolean scoutsSums;
    private final boolean scoutsThresholds;

    /** A script has only so many call sites. */
    private final Map<CallSite, Weights> weights = new HashMap<>();

    private final List<Scout> out = new ArrayList<>();

    /** The products of a call site's last round trip, and how often they have changed. */
    private record Weights(Set<RowExpr> products, int changes) {}

    /** @param called the twins that can tell whether a tie which it finds is an exact one */
    private record Scout(Question own, Question nudged, Escalation called) {}

    DiscontinuityProbe(Set<Escalation> escalations) {
        scoutsSums = !escalations.contains(Escalation.BIASED_ROWS);
        scoutsThresholds = !escalations.contains(Escalation.AMPLIFIED);
    }

    /** Whether ties are so likely that it is no use looking. */
    boolean expectsTies(List<Question> own) {
        return own.stream().anyMatch(question -> chanceIn(question) == Ties.Chance.HIGH);
    }

    /** @param ofTwin a perturbed run's questions. A constant that they lack was rounded on its way. */
    List<Question> questions(List<Question> own, List<Question> ofTwin) {
        out.clear();
        Map<CallSite, List<Question>> scouted = new LinkedHashMap<>();
        for (Question question : own) {
            Weights last = weights.get(question.origin());
            if (last == null || last.changes < MOST_CHANGES) {
                scouted.computeIfAbsent(question.origin(), _ -> new ArrayList<>())
                        .add(question);
            }
        }
        boolean thresholds = scoutsThresholds && !scouted.isEmpty() && !ofTwin.isEmpty();
        Set<RowExpr> exact = thresholds ? among(stepsOf(ofTwin), RowOp.Constant.class) : Set.of();
        scouted.forEach((origin, questions) -> {
            note(origin, questions);
            for (Question question : questions) {
                Set<RowExpr> rounded = among(thresholds ? stepsOf(List.of(question)) : List.of(), RowOp.Constant.class);
                rounded.removeIf(exact::contains);
                send(question, chanceIn(question) == Ties.Chance.SLIGHT, rounded);
            }
        });
        return out.stream().map(Scout::nudged).toList();
    }

    /** What is needed if a nudge has moved some row across. */
    Optional<Escalation> finding(Function<Question, Combined> replies) {
        return out.stream()
                .filter(scout -> hasMoved(replies.apply(scout.own), replies.apply(scout.nudged)))
                .map(Scout::called)
                .findFirst();
    }

    private void send(Question own, boolean products, Set<RowExpr> constants) {
        for (int lean = -1; lean <= 1 && (products || !constants.isEmpty()); lean += 2) {
            Fragment fragment = BiasRowSums.nudging(lean, products, constants).apply(own.fragment());
            if (!fragment.equals(own.fragment())) {
                Question nudged = new Question(fragment, own.sites(), own.origin());
                out.add(new Scout(own, nudged, products ? Escalation.BIASED_ROWS : Escalation.AMPLIFIED));
            }
        }
    }

    private Ties.Chance chanceIn(Question question) {
        return scoutsSums ? ties.in(question.fragment()) : Ties.Chance.NONE;
    }

    private void note(CallSite origin, List<Question> questions) {
        List<RowExpr> steps = stepsOf(questions);
        Set<RowExpr> products = among(steps, RowOp.Product.class);
        Weights last = weights.getOrDefault(origin, new Weights(Set.of(), 0));
        boolean changed = !last.products.equals(products) || steps.size() > MOST_STEPS * questions.size();
        weights.put(origin, new Weights(products, last.changes + (changed ? 1 : 0)));
    }

    private static List<RowExpr> stepsOf(List<Question> questions) {
        return RowExpr.inputsFirst(questions.stream()
                .flatMap(question -> question.fragment().roots().stream())
                .toList());
    }

    private static Set<RowExpr> among(List<RowExpr> steps, Class<? extends RowOp> kind) {
        return steps.stream().filter(step -> kind.isInstance(step.op())).collect(Collectors.toCollection(HashSet::new));
    }

    /** Cell by cell, since the script may pick a small one. A scout that is refused may have moved a few rows. */
    private static boolean hasMoved(Combined own, Combined nudged) {
        Optional<double[]> before = cellsOf(own.reply()).map(Matrix::values);
        Optional<double[]> after = cellsOf(nudged.reply()).map(Matrix::values);
        if (before.isEmpty() || after.isEmpty()) {
            return before.isPresent();
        }
        double[] sizes = switch (own) {
            case Combined.Summed summed -> summed.total().magnitudes();
            case Combined.Tabled tabled -> tabled.total().magnitudes();
            case Combined.Exact _ -> before.get();
        };
        return IntStream.range(0, sizes.length)
                .anyMatch(cell -> Double.compare(before.get()[cell], after.get()[cell]) != 0
                        && !(Math.abs(before.get()[cell] - after.get()[cell]) <= MOVED * Math.abs(sizes[cell])));
    }

    private static Optional<Matrix> cellsOf(Reply reply) {
        return switch (reply) {
            case Reply.Value(Matrix cells) -> Optional.of(cells);
            case Reply.Table(MomentTable table) -> Optional.of(table.cells());
            case Reply.Refused _ -> Optional.empty();
        };
    }
}
