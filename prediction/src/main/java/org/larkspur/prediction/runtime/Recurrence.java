package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Progress;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.prediction.model.ScoreAggregate;
import org.larkspur.prediction.surrogate.Vectors;

/**
 * Finds out how a loop turns gradients into coefficients, without reading the script. It runs the script again on the own
 * run's replies, each with a small random error. In every iteration the coefficients must then move as some {@link Update}
 * says, to within rounding. An update has four numbers and the errors have many more, so no other rule would fit by chance.
 *
 * <p>The loop's other aggregates get errors too, which no update can explain. So they must not steer any coefficients.
 */
final class Recurrence {
    /** The errors' size, relative to the greatest gradient that coefficients of their size could have. */
    private static final double ERROR = 1e-10;

    /** What an update may leave unexplained, relative to the coefficients. */
    private static final double ROUNDING = 16 * Math.ulp(1.0);

    /** A model with fewer coefficients is run several times, with other errors, to give a fit this many equations. */
    private static final int FEWEST_EQUATIONS = 8;

    /**
     * The first gradients get no error. The sites evaluate them for every run, and a later fit from the same start takes
     * them up again without asking.
     */
    private static final int EXACT_GRADIENTS = 2;

    /** The part of another aggregate's error that changes. It is small, so that a test of two losses goes as it did. */
    private static final double JITTER = 1e-3;

    /**
     * The update that led from one gradient's coefficients to those of the next.
     *
     * @param age how many steps have come before it since the fit began. The first has no errors to pass on.
     */
    record Step(Update update, double[] from, double[] to, int age) {}

    /** An aggregate's point, how far the runs' are from it, and the update that explains that. */
    private record Arrival(AggregateModel.Point point, double[] deviation, Update update) {
        boolean isAt(Arrival other) {
            return Arrays.equals(point.coefficients(), other.point.coefficients())
                    && Arrays.equals(deviation, other.deviation);
        }
    }

    private final SmoothLoop loop;
    private final double curvature;
    private final SplittableRandom random;
    private final List<Replay> runs;
    private final long seedOfShares;
    private final List<Step> steps = new ArrayList<>();
    private Update.State state;
    private double[] coefficients;
    private double reach;
    private double errorSize;
    private int gradients;
    private int rounds;
    private boolean ended;

    /** @param curvature roughly the gradient's, which sets the size of the errors */
    Recurrence(SmoothLoop loop, double curvature, Supplier<PlannedRun> start, SplittableRandom random) {
        int width = loop.design().width();
        this.loop = loop;
        this.curvature = Math.abs(curvature);
        this.random = random;
        this.runs = Stream.generate(() -> new Replay(start))
                .limit(Math.ceilDiv(FEWEST_EQUATIONS, width))
                .toList();
        this.seedOfShares = random.nextLong();
        this.state = Update.State.none(runs.size() * width);
        this.coefficients = new double[width];
        this.reach = loop.usualSizeOfCoefficients();
    }

    /** Takes the own run's next round. Returns whether updates explain the loop up to its questions; once not, never again. */
    boolean follow(List<AnsweredQuestion> round) {
        List<Optional<AggregateModel.Point>> points = round.stream()
                .map(answered -> loop.ownPoint(answered.question()))
                .toList();
        ended = ended || !runs.stream().allMatch(run -> isLike(round, run.questions())) || !explains(points);
        if (!ended) {
            rounds++;
            IntStream.range(0, runs.size()).forEach(run -> answer(run, round, points));
        }
        return !ended;
    }

    /** How many rounds have been explained, from the script's first. */
    int rounds() {
        return rounds;
    }

    List<Step> steps() {
        return steps;
    }

    /** How far the errors have moved the outputs, relatively, for each unit of their size. Zero if the script has not ended. */
    double sensitivityOf(Progress.Finished own) {
        List<Progress.Output> others = runs.getFirst()
                .result()
                .filter(_ -> !ended)
                .map(Progress.Finished::outputs)
                .orElse(List.of());
        // An output that is not finite may rest on an aggregate after the loop, which is not known yet.
        return IntStream.range(0, Math.min(own.outputs().size(), others.size()))
                .mapToDouble(i -> RelativeError.of(
                                own.outputs().get(i).value(), others.get(i).value())
                        / errorSize)
                .filter(Double::isFinite)
                .max()
                .orElse(0);
    }

    void close() throws InterruptedException {
        for (Replay run : runs) {
            run.close();
        }
    }

    private boolean explains(List<Optional<AggregateModel.Point>> points) {
        List<Arrival> arrivals = new ArrayList<>();
        for (int position = 0; position < points.size(); position++) {
            if (points.get(position).isPresent()) {
                AggregateModel.Point own = points.get(position).orElseThrow();
                reach = Math.max(reach, Vectors.norm(own.coefficients()));
                double[] deviation = deviationFrom(own, position);
                Optional<Update> update = Update.fit(state, deviation, ROUNDING * reach * Math.sqrt(runs.size()));
                if (update.isEmpty()) {
                    return false;
                }
                if (own.model().isGradient()) {
                    arrivals.add(new Arrival(own, deviation, update.get()));
                }
            }
        }
        // One path is followed. Nothing would be known of a second, such as another fit of a parfor.
        return arrivals.isEmpty()
                || (arrivals.stream().allMatch(arrivals.getFirst()::isAt) && advance(arrivals.getFirst()));
    }

    /** Returns false for a fit that starts afresh, and yet inherits the errors of the last through its momentum. */
    private boolean advance(Arrival arrival) {
        double[] next = arrival.point.coefficients();
        boolean isFresh = Vectors.norm(state.deviation()) == 0;
        if (Vectors.norm(arrival.deviation) > 0) {
            steps.add(new Step(arrival.update, coefficients, next, isFresh ? 0 : steps.getLast().age + 1));
        }
        coefficients = next;
        errorSize = ++gradients > EXACT_GRADIENTS ? ERROR * curvature * reach : 0;
        double[] error = new double[arrival.deviation.length];
        Arrays.setAll(error, _ -> errorSize * random.nextGaussian() / Math.sqrt(next.length));
        state = state.then(arrival.deviation, error);
        return !(isFresh && arrival.update.hasMomentum());
    }

    /** Those of all the runs, end to end. They are not numbers if a run asks another question. */
    private double[] deviationFrom(AggregateModel.Point own, int position) {
        int width = own.coefficients().length;
        double[] deviation = new double[runs.size() * width];
        Arrays.fill(deviation, Double.NaN);
        for (int run = 0; run < runs.size(); run++) {
            int first = run * width;
            own.model()
                    .aggregate
                    .match(runs.get(run).questions().get(position))
                    .filter(ScoreAggregate.Instance::isOwn)
                    .map(instance -> Vectors.plus(instance.coefficients(), -1, own.coefficients()))
                    .ifPresent(part -> System.arraycopy(part, 0, deviation, first, width));
        }
        return deviation;
    }

    private void answer(int run, List<AnsweredQuestion> round, List<Optional<AggregateModel.Point>> points) {
        List<Question> asked = runs.get(run).questions();
        int width = loop.design().width();
        double[] error = Arrays.copyOfRange(state.error(), run * width, (run + 1) * width);
        List<Reply> replies = new ArrayList<>();
        for (AnsweredQuestion own : round) {
            Optional<AggregateModel> model = points.get(replies.size()).map(AggregateModel.Point::model);
            if (!(own.reply().reply() instanceof Reply.Value(Matrix cells))
                    || Bound.countedBy(own.question().fragment()).isPresent()
                    || (model.isEmpty() && isSame(own.question(), asked.get(replies.size())))) {
                replies.add(own.reply().reply());
            } else {
                double[] values = model.filter(AggregateModel::isGradient)
                        .map(gradient ->
                                Vectors.plus(cells.values(), gradient.aggregate.sideFactor(), gradient.cellsIn(error)))
                        .orElseGet(() -> Vectors.plus(
                                cells.values(), shareOf(run, replies.size()), sizesOf(own.reply(), cells)));
                replies.add(new Reply.Value(new Matrix(cells.rows(), cells.cols(), values)));
            }
        }
        runs.get(run).answer(replies);
    }

    /** Another aggregate's relative error. It differs between the positions in a round, so that it does not cancel in a ratio. */
    private double shareOf(int run, int position) {
        double steady = new SplittableRandom(seedOfShares + (long) position * runs.size() + run).nextDouble(1, 2);
        return ERROR * (steady + JITTER * random.nextGaussian());
    }

    /** A sum whose terms cancel may steer as hard as any other, so its error must not vanish with it. */
    private static double[] sizesOf(Combined reply, Matrix cells) {
        double[] added = AnsweredQuestion.totalOf(reply).map(Total::magnitudes).orElse(cells.values());
        return IntStream.range(0, added.length)
                .mapToDouble(cell -> Math.max(Math.abs(cells.values()[cell]), added[cell]))
                .map(size -> size == 0 ? 1 : size)
                .toArray();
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
}
