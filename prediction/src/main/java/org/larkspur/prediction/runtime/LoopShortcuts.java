package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.larkspur.accuracy.Asker;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.Round;
import org.larkspur.algebra.Lineage;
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
 *   <li>Predicted or stepped, its perturbed runs are answered by {@link Linearization} for as long as a
 *       {@link StabilityCheck} clears it.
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

    /** The own run's points at which the loop is known to be stable. */
    private final Map<Lineage, Prediction.Predicted> stableReplies = new HashMap<>();

    /** A perturbed run that starts late asks again what an earlier one did. */
    private final Map<Lineage, Combined> linearized = new HashMap<>();

    private Optional<Stepped> stepped = Optional.empty();
    private PlannedRun ownRun;
    private int ownRounds;
    private int predictedIterations;
    private long cells;

    /** A loop that is being stepped, and has been stable so far. */
    private record Stepped(SmoothLoop loop, StabilityCheck test) {}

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
        return !linearized.isEmpty();
    }

    @Override
    public List<Combined> answer(Round round) throws InterruptedException {
        List<Round.Request> own = round.requests().stream()
                .filter(request -> request.asker() instanceof Asker.Own)
                .toList();
        List<Question> questions = own.stream().map(Round.Request::question).toList();
        boolean isNew = !own.isEmpty() && ownRounds++ == context.past().size() && cells < MOST_CELLS;

        // The own run gets the replies that a prediction has ready. A stepped gradient needs its rows' conditions
        // confirmed.
        Map<Round.Request, Combined> replies = new IdentityHashMap<>();
        List<AggregateModel.Point> points = new ArrayList<>();
        RowConditions conditions = new RowConditions();
        for (Round.Request request : own) {
            Prediction.Predicted known = stableReplies.get(nameOf(request));
            if (known != null) {
                replies.put(request, known.reply());
                points.add(known.point());
            } else if (isNew) {
                stepped.flatMap(loop -> loop.loop.ownPoint(request.question()))
                        .filter(point -> point.model().isGradient())
                        .ifPresent(point -> {
                            conditions.add(point);
                            points.add(point);
                        });
            }
        }
        List<Linearization.Neighbour> neighbours = neighboursIn(round, points, replies);
        // All else goes to the sites in one round trip, with the survey of any loop that has just been recognized.
        Set<Round.Request> here = Collections.newSetFromMap(new IdentityHashMap<>());
        here.addAll(replies.keySet());
        neighbours.forEach(neighbour -> here.add(neighbour.request()));
        SiteTrips trips = new SiteTrips(job.sites(), round, here::contains);

        List<ScoreAggregate> found = isNew ? untried(questions) : List.of();
        List<Question> confirmations = conditions.questions();
        boolean confirmed = confirmations.isEmpty() || RowConditions.hold(trips.ask(confirmations));
        Optional<SmoothLoop> loop = found.isEmpty() ? Optional.empty() : SmoothLoop.of(found, context.survey(), trips);
        replies.putAll(trips.replies());
        if (isNew) {
            remember(
                    own.stream()
                            .map(request -> new AnsweredQuestion(request.question(), replies.get(request)))
                            .toList(),
                    confirmed);
        }
        // Only now is it known at which points the perturbed runs may be answered here.
        linearize(neighbours, trips, replies);
        if (loop.isPresent()) {
            begin(loop.get(), found, trips);
        }
        return round.requests().stream().map(replies::get).toList();
    }

    /** Answers the accuracy check's requests that were answered before, and finds those that may be now. */
    private List<Linearization.Neighbour> neighboursIn(
            Round round, List<AggregateModel.Point> points, Map<Round.Request, Combined> replies) {
        List<Linearization.Neighbour> neighbours = new ArrayList<>();
        for (Round.Request request : round.requests()) {
            if (!(request.asker() instanceof Asker.Own) && !(points.isEmpty() && linearized.isEmpty())) {
                points.stream()
                        .flatMap(point -> Linearization.Neighbour.of(request, point).stream())
                        .findFirst()
                        .ifPresentOrElse(
                                neighbours::add,
                                () -> replies.compute(request, (_, _) -> linearized.get(nameOf(request))));
            }
        }
        return neighbours;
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
        if (stepped.isPresent() && confirmed && stepped.get().test.follow(round)) {
            for (AnsweredQuestion answered : round) {
                stepped.get()
                        .loop
                        .ownPoint(answered.question())
                        .filter(point -> point.model().isGradient())
                        .ifPresent(point -> AnsweredQuestion.totalOf(answered.reply())
                                .ifPresent(total -> {
                                    Prediction.Predicted truth =
                                            new Prediction.Predicted(point, new Combined.Summed(total));
                                    stableReplies.put(
                                            answered.question().fragment().lineage(), truth);
                                    linearization.offer(truth);
                                }));
            }
        } else {
            stopStepping();
        }
    }

    /** A neighbour whose point was not found stable after all is asked at the sites, in a round trip of its own. */
    private void linearize(
            List<Linearization.Neighbour> neighbours, SiteTrips trips, Map<Round.Request, Combined> replies)
            throws InterruptedException {
        Function<Linearization.Neighbour, Prediction.Predicted> base = neighbour ->
                stableReplies.get(neighbour.own().question().fragment().lineage());
        List<Linearization.Neighbour> stable = neighbours.stream()
                .filter(neighbour -> base.apply(neighbour) != null)
                .toList();
        for (Linearization.Neighbour neighbour : linearization.measure(stable, trips)) {
            Combined reply =
                    linearization.answer(neighbour, base.apply(neighbour).reply());
            replies.put(neighbour.request(), reply);
            linearized.put(nameOf(neighbour.request()), reply);
        }
        List<Round.Request> rest = neighbours.stream()
                .map(Linearization.Neighbour::request)
                .filter(request -> !replies.containsKey(request))
                .toList();
        Iterator<Combined> truths =
                trips.ask(rest.stream().map(Round.Request::question).toList()).iterator();
        rest.forEach(request -> replies.put(request, truths.next()));
    }

    private void begin(SmoothLoop loop, List<ScoreAggregate> found, SiteTrips trips) throws InterruptedException {
        stopStepping();
        ScoreAggregate gradient = found.stream()
                .filter(aggregate -> !aggregate.isPlainSum())
                .findFirst()
                .orElseThrow();
        if (isToBePredicted(gradient.template())) {
            Optional<LoopPrices> prices = Optional.of(pricesOf(gradient.template()))
                    .filter(_ -> ownRun.plan().forcing().loops().isEmpty());
            Prediction prediction = new Prediction(context, loop, prices, trips);
            Optional<Prediction.Accepted> accepted = prediction.run();
            accepted.ifPresent(this::accept);
            if (accepted.isPresent() || prediction.foundInstability()) {
                return;
            }
        }
        Optional<Curvature> bound = Curvature.ofLinks(loop.design(), loop.gradients());
        if (bound.isPresent()) {
            StabilityCheck test = new StabilityCheck(
                    loop, bound.get(), 0, Swings.OF_A_STEPPED_PATH, context.start(), context.random());
            stepped = Optional.of(new Stepped(loop, test));
            for (List<AnsweredQuestion> round : context.past()) {
                test.follow(round);
            }
        }
    }

    private void accept(Prediction.Accepted accepted) {
        accepted.replies()
                .forEach(reply ->
                        stableReplies.put(reply.point().question().fragment().lineage(), reply));
        accepted.anchors().forEach(linearization::offer);
        predictedIterations += accepted.iterations();
        context.progress().predicted(predictedIterations);
    }

    private void stopStepping() throws InterruptedException {
        if (stepped.isPresent()) {
            stepped.get().test.close();
        }
        stepped = Optional.empty();
    }

    private static Lineage nameOf(Round.Request request) {
        return request.question().fragment().lineage();
    }
}
