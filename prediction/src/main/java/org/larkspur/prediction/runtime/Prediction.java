package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.Question;
import org.larkspur.prediction.surrogate.Features;
import org.larkspur.prediction.surrogate.Vectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One try at running the rest of a loop at the centre. The script is run against surrogates, the sites evaluate the
 * iterates that those know least about, and so on until a pass of iterates that they have not seen agrees with them.
 */
final class Prediction implements PredictedRun.Answers {
    private static final Logger LOG = LoggerFactory.getLogger(Prediction.class);

    private static final int MOST_PASSES = 24;
    private static final int MOST_IN_A_STEP = 512;

    /** Each pass should gain a digit or two. Less than this factor in two passes means that none will. */
    private static final double LEAST_GAIN = 2;

    /** The loop's other aggregates, and its guards, show themselves within so many rounds. */
    private static final int OPENING_ROUNDS = 8;

    /** The novelty that is usually needed, and the evaluations that it takes for each that the first path would. */
    private static final double USUAL_NOVELTY = 1e-9;

    private static final double EVALUATIONS_PER_RANK = 1.6;

    /** Sites would hardly confirm a smooth range that ends within so many deviations of the mean score. */
    private static final double LEAST_DEVIATIONS = 3;

    private final LoopShortcuts.Context context;
    private final SmoothLoop loop;
    private final Optional<LoopPrices> prices;
    private final SiteTrips trips;
    private final Map<AggregateModel, Surrogate> surrogates = new LinkedHashMap<>();
    private final Map<Lineage, Combined> known = new HashMap<>();

    /** For each pass so far, its worst error as a multiple of the tolerable one. */
    private final List<Double> excesses = new ArrayList<>();

    private final Repeats repeats = new Repeats();

    /** That of the first path, and then that of each path that is checked. */
    private Stability stability;

    /** Empty until it is measured, if the link's steepest slope gives no bound that will do. */
    private Optional<Double> curvature = Optional.empty();

    /** @param references the check's true evaluations, of which {@link Linearization} keeps one for each model */
    record Accepted(List<PointReply> replies, List<PointReply> references, int iterations) {}

    /** The try ends, and the loop is stepped. The message says why, for the log. */
    private static final class GiveUp extends Exception {
        GiveUp(String reason) {
            super(reason, null, false, false);
        }
    }

    /** @param prices empty if the loop is to be predicted whatever that costs */
    Prediction(LoopShortcuts.Context context, SmoothLoop loop, Optional<LoopPrices> prices, SiteTrips trips) {
        this.context = context;
        this.loop = loop;
        this.prices = prices;
        this.trips = trips;
        context.past().forEach(round -> {
            repeats.in(round.stream().map(AnsweredQuestion::question).toList(), _ -> false);
            round.forEach(answered -> known.put(answered.question().fragment().lineage(), answered.reply()));
        });
    }

    Optional<Accepted> run() throws InterruptedException {
        try {
            trips.turn().take();
            PredictedRun run = firstRun();
            while (true) {
                Map<Surrogate, Double> errors = new LinkedHashMap<>();
                surrogates.values().stream()
                        .sorted(Comparator.comparing(
                                surrogate -> !surrogate.model().isGradient()))
                        .forEach(surrogate -> errors.put(surrogate, tolerableErrorOf(surrogate)));
                IterateSample sample = new IterateSample(run, errors, context.random());
                if (excesses.isEmpty()) {
                    int rank = sample.rankDownTo(USUAL_NOVELTY, Features.COUNT);
                    requireToPay(run, LoopPrices.USUAL_PASSES, EVALUATIONS_PER_RANK * rank);
                }
                Optional<Accepted> accepted = evaluate(run, sample);
                if (accepted.isPresent()) {
                    return accepted;
                }
                requireProgress(run);
                surrogates.values().forEach(Surrogate::forgetPath);
                run = predictedRun();
            }
        } catch (GiveUp reason) {
            LOG.info("stepping a loop after {} passes of prediction: {}", excesses.size(), reason.getMessage());
            return Optional.empty();
        } finally {
            trips.turn().giveUp();
            MemoryAccount.current().hold(this, 0);
        }
    }

    @Override
    public void expect(int round, List<Question> questions) throws InterruptedException {
        if (round < OPENING_ROUNDS && stability == null) {
            repeats.in(questions, question -> loop.ownPoint(question).isEmpty()).forEach(loop::adopt);
            List<Question> guards = questions.stream()
                    .filter(question -> known(question).isEmpty()
                            && Bound.countedBy(question.fragment()).isPresent())
                    .toList();
            List<Combined> replies = trips.ask(guards);
            IntStream.range(0, guards.size())
                    .forEach(i -> known.put(guards.get(i).fragment().lineage(), replies.get(i)));
        }
    }

    @Override
    public Optional<Combined> known(Question question) {
        return Optional.ofNullable(known.get(question.fragment().lineage()));
    }

    @Override
    public Optional<PredictedRun.Iterate> predict(int round, Question question) {
        return loop.ownPoint(question)
                .flatMap(point -> Optional.ofNullable(surrogates.computeIfAbsent(point.model(), this::surrogateOf))
                        .map(surrogate -> new PredictedRun.Iterate(round, point, surrogate.at(point.coefficients()))));
    }

    /** Null if the own run has had no true reply to it, or the first path did not come by it. */
    private Surrogate surrogateOf(AggregateModel model) {
        return truePoints(model)
                .filter(_ -> excesses.isEmpty())
                .map(truth -> new Surrogate(truth.point(), truth.reply().total()))
                .findFirst()
                .orElse(null);
    }

    private Stream<PointReply> truePoints(AggregateModel model) {
        return context.past().reversed().stream()
                .limit(OPENING_ROUNDS)
                .flatMap(List::stream)
                .flatMap(answered -> loop
                        .ownPoint(answered.question())
                        .filter(point -> point.model() == model)
                        .flatMap(point -> PointReply.trueAt(point, answered.reply()))
                        .stream());
    }

    /** The priors' path. It costs no pass, and shows whether the loop is stable and how exact its replies must be. */
    private PredictedRun firstRun() throws InterruptedException, GiveUp {
        PredictedRun run = predictedRun();
        require(
                run.iterates().stream().allMatch(iterate -> iterate.point().seemsInRange(LEAST_DEVIATIONS)),
                "its link is not smooth along the path");
        Design design = loop.design();
        List<AggregateModel.Point> path = run.gradients();
        double size = path.stream()
                .mapToDouble(point -> design.rows().sizeOf(point.coefficients()))
                .max()
                .orElseThrow();
        double scale = Math.min(2 * size, path.getFirst().model().survey.scale());
        Features features = new Features(design.rows(), path.getFirst().coefficients(), scale, context.random());
        for (Surrogate surrogate : surrogates.values()) {
            surrogate.use(features);
            truePoints(surrogate.model())
                    .forEach(truth -> surrogate.learn(
                            truth.point().coefficients(), truth.reply().total()));
        }
        Optional<Double> ofLink = Curvature.ofLink(loop);
        Supplier<Double> expected = () -> Curvature.expected(design, path);
        findStability(run, ofLink.orElseGet(expected));
        curvature = ofLink.filter(stability::mayHoldUnder);
        require(curvature.isPresent() || stability.mayHoldUnder(expected.get()), "it may amplify errors");
        return run;
    }

    /** The run that finds the recurrence may stop a little sooner, and then the last iterations are left to be stepped. */
    private void findStability(PredictedRun run, double roughCurvature) throws InterruptedException, GiveUp {
        stability = Stability.of(run, loop, roughCurvature, context);
        require(
                2 * run.upTo(stability.rounds()).iterations() > run.iterations(),
                "its update is not gradient descent, with or without momentum");
    }

    private PredictedRun predictedRun() throws InterruptedException, GiveUp {
        PredictedRun run = PredictedRun.of(context.start(), context.past(), this);
        require(run.isFinite(), "its predicted path is not finite");
        require(
                4 * run.placeholders() < run.iterations(),
                "it has too few iterations, or aggregates that are not smooth");
        return run;
    }

    /** Has the sites evaluate the sample. The path is accepted if that was a check and it held; if not, the surrogates learn. */
    private Optional<Accepted> evaluate(PredictedRun run, IterateSample sample) throws InterruptedException, GiveUp {
        List<PredictedRun.Iterate> iterates = sample.iterates();
        RowConditions conditions = new RowConditions();
        if (excesses.isEmpty() || sample.isCheck()) {
            iterates.forEach(iterate -> conditions.add(iterate.point()));
        }
        // By now the path has nearly settled, and little is lost if the curvature turns out too great.
        if (curvature.isEmpty() && !excesses.isEmpty()) {
            measureCurvature(run, conditions);
        }
        if (sample.isCheck()) {
            findStability(run, curvature.orElseThrow());
            require(stability.mayHoldUnder(curvature.orElseThrow()), "its final path may amplify errors");
            stability
                    .conditions(curvature.orElseThrow())
                    .forEach(condition -> conditions.add(loop.gradients().getFirst(), condition));
        }
        List<Question> questions = Stream.concat(
                        iterates.stream().map(iterate -> iterate.point().question()), conditions.questions().stream())
                .toList();
        List<Combined> replies = trips.ask(questions);
        context.progress().evaluated(iterates.size());
        require(
                RowConditions.hold(replies.subList(iterates.size(), replies.size())),
                "for some rows the link is not smooth or not monotone, or the score moves too fast for momentum");

        Map<AggregateModel, List<double[]>> misses = new LinkedHashMap<>();
        List<PointReply> truths = new ArrayList<>();
        for (int i = 0; i < iterates.size(); i++) {
            // The script might never reach a point that is refused. Stepping leaves that for the gate to say.
            Total truth = AnsweredQuestion.totalOf(replies.get(i))
                    .orElseThrow(() -> new GiveUp("an iterate was refused, or is not finite"));
            PredictedRun.Iterate iterate = iterates.get(i);
            truths.add(new PointReply(iterate.point(), new Combined.Summed(truth)));
            misses.computeIfAbsent(iterate.point().model(), _ -> new ArrayList<>())
                    .add(Vectors.plus(
                            truth.sum().values(),
                            -1,
                            iterate.reply().total().sum().values()));
        }
        excesses.add(excessOf(misses, sample));
        LOG.debug(
                "a pass of {} evaluations missed by {} times the tolerable error", iterates.size(), excesses.getLast());
        if (sample.isCheck() && excesses.getLast() <= 1) {
            require(avoidsKinks(run), "some rows reach a kink of its link");
            require(passesTheGate(run), "an iterate was refused");
            return Optional.of(accept(run.upTo(stability.rounds()), misses, truths));
        }
        truths.forEach(truth -> surrogates
                .get(truth.point().model())
                .learn(truth.point().coefficients(), truth.reply().total()));
        return Optional.empty();
    }

    private void measureCurvature(PredictedRun run, RowConditions conditions) throws InterruptedException, GiveUp {
        curvature = Curvature.measured(run.gradients(), context.survey(), conditions, trips);
        require(curvature.isPresent(), "its curvature was withheld");
        require(stability.mayHoldUnder(curvature.orElseThrow()), "its measured curvature may amplify errors");
    }

    /** A few rows can pass a kink at a few iterates and leave no trace at any other, so a sample of them will not do. */
    private boolean avoidsKinks(PredictedRun run) throws InterruptedException {
        return RowConditions.holdAt(
                run.iterates().stream()
                        .map(PredictedRun.Iterate::point)
                        .filter(point -> point.model().survey.mayHaveKinks())
                        .toList(),
                trips);
    }

    /**
     * Where a link vanishes, a sum can rest on a few rows at one iterate and on all of them at its neighbours. Only the
     * gate can tell, so it is shown every iterate of such an aggregate.
     */
    private boolean passesTheGate(PredictedRun run) throws InterruptedException {
        List<List<Question>> steps = run.iterates().stream()
                .map(PredictedRun.Iterate::point)
                .filter(point -> point.model().survey.mayVanish())
                .map(AggregateModel.Point::question)
                .gather(Gatherers.windowFixed(MOST_IN_A_STEP))
                .toList();
        for (List<Question> step : steps) {
            context.progress().evaluated(step.size());
            if (!trips.ask(step).stream()
                    .allMatch(reply -> AnsweredQuestion.totalOf(reply).isPresent())) {
                return false;
            }
        }
        return true;
    }

    /** How many times the tolerable error the worst of the misses is. */
    private double excessOf(Map<AggregateModel, List<double[]>> misses, IterateSample sample) {
        double excess = 0;
        for (Surrogate surrogate : surrogates.values()) {
            OptionalDouble error = misses.getOrDefault(surrogate.model(), List.of()).stream()
                    .mapToDouble(Vectors::norm)
                    .max();
            if (error.isPresent()) {
                surrogate.noteError(error.getAsDouble(), sample.noveltyFor(surrogate));
                excess = Math.max(excess, error.getAsDouble() / tolerableErrorOf(surrogate));
            }
        }
        return excess;
    }

    private Accepted accept(PredictedRun run, Map<AggregateModel, List<double[]>> misses, List<PointReply> truths) {
        Map<AggregateModel, double[]> errors = new HashMap<>();
        misses.forEach((model, samples) -> errors.put(model, model.errorBound(samples)));
        List<PointReply> replies = run.iterates().stream()
                .map(iterate -> new PointReply(
                        iterate.point(),
                        iterate.reply().withError(errors.get(iterate.point().model()))))
                .toList();
        return new Accepted(replies, truths, run.iterations());
    }

    private double tolerableErrorOf(Surrogate surrogate) {
        return surrogate.model().isGradient()
                ? stability.tolerableError(surrogate.model(), context.tolerance())
                : surrogate.tolerableError(context.tolerance());
    }

    private void requireProgress(PredictedRun run) throws GiveUp {
        int passes = excesses.size();
        require(
                passes < MOST_PASSES
                        && surrogates.values().stream()
                                .allMatch(surrogate -> 3 * surrogate.nodes() < 2 * Features.COUNT),
                "it needs too many evaluations");
        if (passes > 2 && excesses.getLast() > 1) {
            require(excesses.get(passes - 3) > LEAST_GAIN * excesses.getLast(), "its errors have stopped falling");
            double more = Math.log(excesses.getLast()) / Math.log(excesses.getFirst() / excesses.getLast());
            int nodes = surrogates.values().stream()
                    .mapToInt(Surrogate::nodes)
                    .max()
                    .orElseThrow();
            requireToPay(run, more * passes, more * nodes);
        }
    }

    private void requireToPay(PredictedRun run, double passes, double evaluations) throws GiveUp {
        require(
                surrogates.values().stream()
                        .allMatch(surrogate -> surrogate.roundingError() <= tolerableErrorOf(surrogate)),
                "its replies would have to be exact");
        require(
                prices.stream()
                        .allMatch(known -> known.predicting(run.rounds().size(), passes, evaluations)
                                < known.stepping(run.iterations())),
                "stepping is cheaper");
    }

    private static void require(boolean condition, String otherwise) throws GiveUp {
        if (!condition) {
            throw new GiveUp(otherwise);
        }
    }
}
