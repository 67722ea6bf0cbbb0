package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.larkspur.accuracy.Asker;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.Round;
import org.larkspur.language.Rounding;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.Plan;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.GramPlace;
import org.larkspur.planner.physical.LoopStrategy;
import org.larkspur.prediction.model.ScoreAggregate;

/**
 * Spares the sites two kinds of work in a loop whose gradient is a smooth function of a linear score.
 *
 * <ul>
 *   <li>The loop may be <em>predicted</em>. The script's own run then takes a reply from the {@link Prediction} for
 *       exactly the questions on the checked path, and asks the sites any other.
 *   <li>Predicted or stepped, its perturbed runs are answered by {@link Linearization} for as long as its
 *       {@link ErrorGrowth} is bounded.
 * </ul>
 *
 * <p>Either way the accuracy check runs as ever, and carries the errors that were measured through to every output and
 * branch.
 */
final class LoopShortcuts implements ReplySource {
    /** A run that has been told more than this is not replayed, and its later loops are stepped plainly. */
    private static final long MOST_CELLS = 16 << 20;

    /** What a loop needs of the job. The past is the own run's rounds so far. */
    record Context(
            Supplier<PlannedRun> start,
            List<List<AnsweredQuestion>> past,
            DesignSurvey survey,
            double tolerance,
            SplittableRandom random,
            LoopProgress progress) {}

    private final Function<Rounding, PlannedRun> start;
    private final ShortcutRunner job;
    private final boolean mayPredict;
    private final Context context;
    private final Repeats repeats = new Repeats();
    private final Linearization linearization = new Linearization();

    /** The aggregates of each call site's last try, so that a loop is tried once. */
    private final Map<CallSite, List<ScoreAggregate>> tried = new HashMap<>();

    private Optional<SteppedLoop> stepped = Optional.empty();
    private PlannedRun ownRun;
    private int ownRounds;
    private int predictedIterations;
    private long cells;

    LoopShortcuts(Function<Rounding, PlannedRun> start, ShortcutRunner job, double tolerance, boolean mayPredict) {
        this.start = start;
        this.job = job;
        this.mayPredict = mayPredict;
        this.context = new Context(
                () -> start.apply(Rounding.NONE),
                new ArrayList<>(),
                new DesignSurvey(job.groups(), job.conditions()),
                tolerance,
                new SplittableRandom(job.seed()),
                job.progress());
        job.progress().predicted(0);
    }

    /** Starts one of the accuracy check's runs. */
    PlannedRun start(Rounding rounding) {
        PlannedRun run = start.apply(rounding);
        if (rounding.isExact()) {
            ownRun = run;
            ownRounds = 0;
        }
        return run;
    }

    @Override
    public boolean isApproximate() {
        return hasPredicted();
    }

    boolean hasPredicted() {
        return predictedIterations > 0;
    }

    boolean hasLinearized() {
        return linearization.hasAnswered();
    }

    @Override
    public List<Combined> answer(Round round) throws InterruptedException {
        List<Round.Request> own = round.requests().stream()
                .filter(request -> request.asker() instanceof Asker.Own)
                .toList();
        // The own run may have started again, and be repeating rounds that are known.
        boolean isNew = !own.isEmpty() && ownRounds++ == context.past().size() && cells < MOST_CELLS;
        List<Question> unseen =
                isNew ? own.stream().map(Round.Request::question).toList() : List.of();
        List<AggregateModel.Point> steps = steppedGradientsAmong(unseen);
        List<ScoreAggregate> found = untried(unseen);

        RoundAtCentre centre = new RoundAtCentre(round, linearization, steps);
        SiteTrips trips = new SiteTrips(job.sites(), round, centre::answers);
        boolean confirmed = RowConditions.holdAt(steps, trips);
        Optional<SmoothLoop> loop = found.isEmpty() ? Optional.empty() : SmoothLoop.of(found, context.survey(), trips);
        Map<Round.Request, Combined> replies = new IdentityHashMap<>(trips.replies());
        replies.putAll(centre.ready());
        if (isNew) {
            remember(
                    own.stream()
                            .map(request -> new AnsweredQuestion(request.question(), replies.get(request)))
                            .toList(),
                    confirmed);
        }
        // Only now is it known whether a stepped loop is still stable.
        replies.putAll(linearization.answer(centre.neighbours(), trips));
        if (loop.isPresent()) {
            begin(loop.get(), trips);
        }
        return round.requests().stream().map(replies::get).toList();
    }

    private List<AggregateModel.Point> steppedGradientsAmong(List<Question> questions) {
        return questions.stream()
                .filter(question -> linearization.stableReplyTo(question).isEmpty())
                .flatMap(question -> stepped.flatMap(loop -> loop.gradientAt(question)).stream())
                .toList();
    }

    /** The round's repeated aggregates, if a gradient that has not been tried is among them. */
    private List<ScoreAggregate> untried(List<Question> questions) {
        List<ScoreAggregate> found = repeats.in(
                questions,
                question -> tried.getOrDefault(question.origin(), List.of()).stream()
                        .noneMatch(aggregate -> aggregate
                                .match(question)
                                .filter(ScoreAggregate.Instance::isOwn)
                                .isPresent()));
        if (found.stream()
                .noneMatch(aggregate -> aggregate.isNonlinearGradient() && isWorthTrying(aggregate.template()))) {
            return List.of();
        }
        tried.putAll(found.stream()
                .collect(Collectors.groupingBy(aggregate -> aggregate.template().origin())));
        return found;
    }

    private boolean isToBePredicted(Question question) {
        return mayPredict && ownRun.plan().at(question.origin()).strategy() == LoopStrategy.PREDICT;
    }

    /** A loop that outlasts its estimate is bounded once that would have paid. */
    private boolean isWorthTrying(Question question) {
        Plan.CallSitePlan planned = ownRun.plan().at(question.origin());
        return planned.gram().stream().allMatch(decision -> decision.place() == GramPlace.SCAN)
                && job.groups().answerAnything(question.sites())
                && !ownRun.plan().forcing().naive()
                && (isToBePredicted(question)
                        || pricesOf(question).isWorthBounding(Math.max(planned.times(), ownRounds)));
    }

    private LoopPrices pricesOf(Question gradient) {
        return LoopPrices.of(gradient.fragment(), job.groups(), job.conditions());
    }

    /** @param confirmed whether the rows meet the conditions of the round's stepped points */
    private void remember(List<AnsweredQuestion> round, boolean confirmed) throws InterruptedException {
        context.past().add(round);
        cells += 2 * round.stream().mapToLong(AnsweredQuestion::cells).sum();
        MemoryAccount.current().hold(this, cells);
        if (stepped.isEmpty() || !confirmed || !stepped.get().follow(round)) {
            stopStepping();
            return;
        }
        for (AnsweredQuestion answered : round) {
            stepped.get()
                    .gradientAt(answered.question())
                    .flatMap(point -> PointReply.trueAt(point, answered.reply()))
                    .ifPresent(truth -> {
                        linearization.markStable(truth);
                        linearization.offerReference(truth);
                    });
        }
    }

    private void begin(SmoothLoop loop, SiteTrips trips) throws InterruptedException {
        stopStepping();
        Question gradient = loop.gradients().getFirst().aggregate.template();
        Optional<Prediction.Accepted> accepted = Optional.empty();
        if (isToBePredicted(gradient)) {
            Optional<LoopPrices> prices = Optional.of(pricesOf(gradient))
                    .filter(_ -> ownRun.plan().forcing().loops().isEmpty());
            accepted = new Prediction(context, loop, prices, trips).run();
        }
        accepted.ifPresentOrElse(
                this::accept,
                () -> stepped = Curvature.ofLink(loop).map(curvature -> new SteppedLoop(loop, curvature, context)));
    }

    private void accept(Prediction.Accepted accepted) {
        accepted.replies().forEach(linearization::markStable);
        accepted.references().forEach(linearization::offerReference);
        predictedIterations += accepted.iterations();
        context.progress().predicted(predictedIterations);
    }

    private void stopStepping() throws InterruptedException {
        if (stepped.isPresent()) {
            stepped.get().close();
        }
        stepped = Optional.empty();
    }
}
