package org.larkspur.prediction.runtime;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Progress;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.prediction.model.ScoreAggregate;
import org.larkspur.prediction.surrogate.CohortGram;
import org.larkspur.prediction.surrogate.Vectors;

/**
 * Decides, without a pass, whether a loop can amplify small errors in its gradients. It runs the script three more times.
 * Each run is told the own run's replies, plus a small error of its kind:
 *
 * <ul>
 *   <li>A <em>steady</em> error shows how far errors can add up if the data give no feedback at all.
 *   <li>A <em>random</em> error is fed back through the greatest curvature that the data can have. The run must stay as
 *       near as the first.
 *   <li>An <em>alternating</em> error, in the most curved direction, measures how far each single step overshoots. For
 *       plain descent that is the step times the curvature, and up to 2 no curvature can make errors grow. With momentum
 *       the limit of 2 is again where a fixed curvature does.
 * </ul>
 *
 * <p>With momentum, a curvature that keeps changing can do what no fixed one does. So the test also fails if the path has
 * too many {@link Swings}, or if it keeps gathering speed.
 *
 * <p>The third run also gets the loop's other aggregates, such as its loss, with a much larger error. So the test fails if
 * those steer the coefficients, since nothing bounds their part in the feedback.
 */
final class StabilityCheck {
    /** The errors' size, relative to the greatest gradient that coefficients of their size could have. */
    private static final double ERROR = 1e-13;

    private static final double ERROR_OF_OTHER_AGGREGATES = 1e-7;

    /** By how much the overshooting steps together may multiply an error, as the first ones with momentum do. */
    private static final double MOST_AMPLIFICATION = 10;

    /** A run that is this far away, relatively, has taken another branch. */
    private static final double ASTRAY = 1e-6;

    private static final double MOST_ASYMMETRY = 0.02;
    private static final double ROUNDING = 1e-14;

    private enum Kind {
        STEADY,
        RANDOM,
        ALTERNATING
    }

    private final SmoothLoop loop;
    private final Map<Kind, Replay> runs = new EnumMap<>(Kind.class);
    private final Probe probe;
    private final SplittableRandom random;
    private boolean failed;

    /**
     * @param reach how large the coefficients are known to get
     * @param mostCrossings the limit on their {@link Swings}
     */
    StabilityCheck(
            SmoothLoop loop,
            Curvature curvature,
            double reach,
            double mostCrossings,
            Supplier<PlannedRun> start,
            SplittableRandom random) {
        this.loop = loop;
        this.random = random;
        this.probe = new Probe(curvature, reach, mostCrossings);
        Arrays.stream(Kind.values()).forEach(kind -> runs.put(kind, new Replay(start)));
    }

    /** Whether it has found that errors can grow, as opposed to having lost the own run at a branch. */
    boolean hasFailed() {
        return failed;
    }

    /** Takes the own run's next round. Returns whether the loop is stable up to its questions; once not, never again. */
    boolean follow(List<AnsweredQuestion> round) throws InterruptedException {
        List<Optional<AggregateModel.Point>> points =
                round.stream().map(answered -> gradientAt(answered.question())).toList();
        Map<Kind, List<Question>> asked = new EnumMap<>(Kind.class);
        runs.forEach((kind, run) -> asked.put(kind, run.questions()));
        boolean inStep =
                !failed && !runs.isEmpty() && asked.values().stream().allMatch(questions -> isLike(round, questions));
        int[] gradients = IntStream.range(0, round.size())
                .filter(i -> points.get(i).isPresent())
                .toArray();
        Map<Kind, double[]> errors = new EnumMap<>(Kind.class);
        if (inStep && gradients.length > 0) {
            AggregateModel.Point own = points.get(gradients[0]).orElseThrow();
            // One path is followed. Nothing would be known of a second, such as another fit of a parfor.
            failed = !points.stream()
                    .flatMap(Optional::stream)
                    .allMatch(point -> Arrays.equals(point.coefficients(), own.coefficients()));
            Map<Kind, double[]> deviations = deviations(own, asked, gradients[0]);
            inStep = deviations.size() == asked.size();
            errors.putAll(inStep ? probe.errors(own, deviations) : Map.of());
        }
        failed |= inStep
                && IntStream.range(0, round.size())
                        .anyMatch(i -> points.get(i).isEmpty()
                                && isSteered(
                                        round.get(i).question(),
                                        asked.get(Kind.ALTERNATING).get(i)));
        if (!inStep || failed) {
            close();
            return false;
        }
        runs.forEach((kind, run) -> run.answer(IntStream.range(0, round.size())
                .mapToObj(i -> points.get(i)
                        .map(own -> gradientWith(round.get(i), own.model(), errors.get(kind)))
                        .orElseGet(() -> other(round.get(i), asked.get(kind).get(i), kind, i)))
                .toList()));
        return true;
    }

    /**
     * The norm of the errors in a gradient that leave the coefficients, and the outputs if the run has them, well within
     * a tolerance. The accuracy check has the last word, and this is what should satisfy it.
     */
    double tolerableError(
            AggregateModel gradient, double tolerance, int iterations, Optional<Progress.Finished> result) {
        // 90 is three times the margin by which the accuracy check multiplies a perturbed run's distance.
        double drift = probe.furthest / probe.reach * Math.max(3, 90 / Math.sqrt(iterations));
        Optional<Progress.Finished> disturbed =
                Optional.ofNullable(runs.get(Kind.RANDOM)).flatMap(Replay::result);
        for (int i = 0;
                result.isPresent()
                        && disturbed.isPresent()
                        && i < result.get().outputs().size();
                i++) {
            List<Progress.Output> others = disturbed.get().outputs();
            Matrix own = result.get().outputs().get(i).value();
            double apart =
                    i < others.size() ? RelativeError.of(own, others.get(i).value()) : 0;
            // An output that is not finite may rest on an aggregate after the loop, which is not known yet.
            drift = Math.max(drift, Double.isFinite(apart) ? 90 * apart : 0);
        }
        return tolerance
                / drift
                * probe.size
                * Math.abs(probe.curvature.slopes().get(gradient));
    }

    void close() throws InterruptedException {
        for (Replay run : runs.values()) {
            run.close();
        }
        runs.clear();
    }

    private Optional<AggregateModel.Point> gradientAt(Question question) {
        return loop.ownPoint(question).filter(point -> probe.curvature.slopes().containsKey(point.model()));
    }

    /** How far each run's coefficients are from the own run's, for those that are still on its path. */
    private Map<Kind, double[]> deviations(AggregateModel.Point own, Map<Kind, List<Question>> asked, int position) {
        double limit = ASTRAY * Math.max(probe.reach, Vectors.norm(own.coefficients()));
        Map<Kind, double[]> deviations = new EnumMap<>(Kind.class);
        asked.forEach((kind, questions) -> own.model()
                .aggregate
                .match(questions.get(position))
                .filter(ScoreAggregate.Instance::isOwn)
                .map(instance -> Vectors.plus(instance.coefficients(), -1, own.coefficients()))
                .filter(deviation -> Vectors.norm(deviation) <= limit)
                .ifPresent(deviation -> deviations.put(kind, deviation)));
        return deviations;
    }

    /** Whether an aggregate that is taken to be only observed has coefficients that follow the errors in such ones. */
    private boolean isSteered(Question own, Question disturbed) {
        return loop.ownPoint(own)
                .flatMap(point -> point.model()
                        .aggregate
                        .match(disturbed)
                        .map(instance -> Vectors.norm(Vectors.plus(instance.coefficients(), -1, point.coefficients()))
                                > ERROR_OF_OTHER_AGGREGATES
                                        / 100
                                        * Math.max(probe.reach, Vectors.norm(point.coefficients()))))
                .orElse(false);
    }

    private static boolean isLike(List<AnsweredQuestion> round, List<Question> questions) {
        return questions.size() == round.size()
                && IntStream.range(0, round.size()).allMatch(i -> {
                    Question own = round.get(i).question();
                    return own.origin().equals(questions.get(i).origin())
                            && (!(own.fragment() instanceof Fragment.Moments) || isSame(own, questions.get(i)));
                });
    }

    private static boolean isSame(Question one, Question other) {
        return one.fragment().lineage().equals(other.fragment().lineage());
    }

    private Reply gradientWith(AnsweredQuestion own, AggregateModel model, double[] error) {
        if (!(own.reply().reply() instanceof Reply.Value(Matrix cells))) {
            return own.reply().reply();
        }
        double slope = probe.curvature.slopes().get(model);
        return new Reply.Value(
                new Matrix(cells.rows(), cells.cols(), Vectors.plus(cells.values(), slope, model.cellsIn(error))));
    }

    /**
     * The error is mostly the same factor in every round, so that a test of the difference between two losses goes as it
     * did. It differs between the positions in a round, so that it does not cancel in a ratio.
     */
    private Reply other(AnsweredQuestion own, Question asked, Kind kind, int position) {
        if (kind != Kind.ALTERNATING
                || (isSame(own.question(), asked) && loop.ownPoint(asked).isEmpty())
                || !(own.reply().reply() instanceof Reply.Value(Matrix cells))) {
            return own.reply().reply();
        }
        double factor = 1 + ERROR_OF_OTHER_AGGREGATES * (1 + position) + ERROR * random.nextGaussian();
        return new Reply.Value(Cellwise.zip(BinaryOp.MULTIPLY, cells, Matrix.scalar(factor)));
    }

    /** The test's state. Errors are in units of the curvature's matrix, before a gradient's slope. */
    private final class Probe {
        private final Curvature curvature;
        private final double[] columnSizes;
        private final double[] steady;
        private final double largestEigenvalue;
        private final Swings swings;
        private double[] alternating;
        private double[] lastDeviation;
        private int responses;
        private double reach;
        private double size;
        private double furthest;
        private double amplification = 1;

        Probe(Curvature curvature, double reach, double mostCrossings) {
            this.curvature = curvature;
            this.reach = reach;
            this.columnSizes = curvature.design().columnSizes();
            this.steady = randomDirection();
            this.alternating =
                    CohortGram.leading(curvature.matrix(), List.of(), 1).getFirst();
            this.largestEigenvalue = Vectors.norm(Vectors.times(curvature.matrix(), alternating));
            this.swings = new Swings(curvature, mostCrossings);
        }

        /** Judges the deviations that the errors so far have led to, and returns the next errors. */
        Map<Kind, double[]> errors(AggregateModel.Point own, Map<Kind, double[]> deviations) {
            reach = Math.max(reach, Vectors.norm(own.coefficients()));
            furthest = Math.max(furthest, Vectors.norm(deviations.get(Kind.STEADY)));
            failed |= !(Vectors.norm(deviations.get(Kind.RANDOM)) <= 2 * furthest + ROUNDING * reach);

            // A fit that starts afresh has no errors yet to pump up.
            if (Vectors.norm(deviations.get(Kind.STEADY)) == 0) {
                swings.restart();
            }
            swings.add(own.coefficients());
            failed |= swings.areTooMany() || swings.haveGatheredSpeed();

            double[] deviation = deviations.get(Kind.ALTERNATING);
            // Coefficients that start at zero give the first error no size.
            if (size > 0) {
                failed |= responses++ == 0 && !isSymmetric(deviations);
                double[] response = Vectors.times(curvature.matrix(), Vectors.plus(deviation, -1, lastDeviation));
                double length = Vectors.norm(response);
                amplification *= Math.max(1, length / size - 1);
                failed |= !(amplification <= MOST_AMPLIFICATION);
                alternating = length > 0 ? Vectors.scaled(1 / length, response) : Vectors.scaled(-1, alternating);
            }
            lastDeviation = deviation;

            size = ERROR * largestEigenvalue * reach;
            double[] feedback = Vectors.times(curvature.matrix(), deviations.get(Kind.RANDOM));
            return Map.of(
                    Kind.STEADY, Vectors.scaled(size, steady),
                    Kind.RANDOM, Vectors.plus(feedback, size, randomDirection()),
                    Kind.ALTERNATING, Vectors.scaled(size, alternating));
        }

        /**
         * Whether the first step scaled two errors by one symmetric matrix. Only then does a loop that is stable under the
         * greatest curvature have to be so under every smaller one.
         */
        private boolean isSymmetric(Map<Kind, double[]> responses) {
            double[] toSteady = responses.get(Kind.STEADY);
            double[] toAlternating = responses.get(Kind.ALTERNATING);
            return Math.abs(Vectors.dot(steady, toAlternating) - Vectors.dot(alternating, toSteady))
                    <= MOST_ASYMMETRY * (Vectors.norm(toSteady) + Vectors.norm(toAlternating)) + Math.ulp(4 * reach);
        }

        private double[] randomDirection() {
            double[] direction = Arrays.stream(columnSizes)
                    .map(column -> random.nextBoolean() ? column : -column)
                    .toArray();
            return Vectors.scaled(1 / Vectors.norm(direction), direction);
        }
    }
}
