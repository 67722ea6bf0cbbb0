package org.larkspur.accuracy.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds a loop's {@link Recurrence} from how its points depend on its gradients, so the spelling does not matter and the gradients may
 * be made up. It is not trusted: {@link DescentBound} charges for whatever the rule fails to explain.
 */
public final class Recognition extends LoopErrors {
    private static final int TURNS_FITTED = 5;
    private static final double NEGLIGIBLE = 1e-9;
    private static final int NEWTON_STEPS = 60;
    private static final String OTHER_RULE =
            "its update is not a gradient step with one step size, a fixed momentum and a fixed ridge";

    private final List<LinearError> first = new ArrayList<>();
    private Recurrence.Expectation expected;
    private double largestStep;
    private double totalStep;
    private final List<Double> steps = new ArrayList<>();

    public Recurrence recurrence() {
        Unproved.unless(expected != null, "it has too few turns");
        return expected.rule();
    }

    /** The one that led to the point of this turn, counted from 0. */
    public double stepTo(int turn) {
        return steps.get(turn);
    }

    public double largestStep() {
        return largestStep;
    }

    /** About how far an error of 1 in every gradient moves the last point. */
    public double gain() {
        return totalStep / (1 - recurrence().momentum());
    }

    @Override
    double gradientAt(Point point) {
        if (expected != null) {
            follow(point.error(), sources.turns(), sources.count());
        } else if (first.add(point.error()) && first.size() == TURNS_FITTED) {
            expected = Stream.of(fitted(0, false), fitted(momentum(false), false), fitted(momentum(true), true))
                    .flatMap(Optional::stream)
                    .findFirst()
                    .orElseThrow(() -> new Unproved(OTHER_RULE))
                    .start();
            for (int turn = 0; turn < TURNS_FITTED; turn++) {
                follow(first.get(turn), turn, turn < sources.turns() ? sources.ofGradient(turn) : sources.count());
            }
        }
        return 0;
    }

    private void follow(LinearError next, int turn, int nextGradient) {
        double step = expected.stepTo(next);
        LinearError unexplained = next.plus((1 + expected.rule().lookahead()) * step, expected.slope())
                .plus(-1, expected.coasting());
        largestStep = Math.max(largestStep, step);
        totalStep += step;
        steps.add(step);
        for (int group = 0; group < unexplained.groups(); group++) {
            for (int earlier = 0; earlier < turn; earlier++) {
                double multiple = unexplained.multipleOf(sources.ofGradient(earlier), group);
                Unproved.unless(Math.abs(multiple) <= NEGLIGIBLE * largestStep, OTHER_RULE);
            }
        }
        expected = expected.after(next, step, nextGradient);
    }

    private Optional<Recurrence> fitted(double momentum, boolean nesterov) {
        List<Double> ridges = IntStream.range(0, first.getLast().groups())
                .mapToObj(group -> Math.max(0, ridge(momentum, nesterov, group)))
                .toList();
        boolean fits = momentum >= 0
                && momentum < 1
                && ridges.stream().allMatch(Double::isFinite)
                && IntStream.range(1, TURNS_FITTED - 1)
                        .allMatch(turn -> Math.abs(misfit(turn, momentum, nesterov, ridges.getFirst())) <= NEGLIGIBLE);
        return fits ? Optional.of(new Recurrence(momentum, nesterov, ridges)) : Optional.empty();
    }

    /** By Newton's method from above, since Nesterov's equation has a second root beneath. */
    private double momentum(boolean nesterov) {
        DoubleUnaryOperator misfit = momentum -> misfit(2, momentum, nesterov, ridge(momentum, nesterov, 0));
        double momentum = 1;
        for (int step = 0; step < NEWTON_STEPS; step++) {
            double here = misfit.applyAsDouble(momentum);
            momentum -= here * 0x1p-20 / (misfit.applyAsDouble(momentum + 0x1p-20) - here);
        }
        return momentum;
    }

    /** The one that gives the third point its share of the first gradient. */
    private double ridge(double momentum, boolean nesterov, int group) {
        return (1 + momentum - takenBack(momentum, nesterov) - response(2, group)) / push(1);
    }

    /** Of the first gradient's share in the point after this turn. */
    private double misfit(int turn, double momentum, boolean nesterov, double ridge) {
        double earlierSlope = push(turn - 1) * ridge * response(turn - 1, 0) - (turn == 1 ? 1 : 0);
        return response(turn + 1, 0)
                - (1 + momentum - push(turn) * ridge) * response(turn, 0)
                + momentum * response(turn - 1, 0)
                - takenBack(momentum, nesterov) * earlierSlope;
    }

    private static double takenBack(double momentum, boolean nesterov) {
        return nesterov ? momentum / (1 + momentum) : 0;
    }

    /** The first gradient's share in a point, relative to its share in the second. */
    private double response(int turn, int group) {
        return -first.get(turn).multipleOf(sources.ofGradient(0), group) / push(0);
    }

    /** How much of a turn's gradient is taken off the next point. */
    private double push(int turn) {
        return -first.get(turn + 1).multipleOf(sources.ofGradient(turn), 0);
    }

    @Override
    double lossAt(Point point) {
        return 0;
    }

    @Override
    double radiusOf(LinearError error) {
        return 0;
    }
}
