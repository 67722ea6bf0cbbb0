package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.accuracy.Asker;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Round;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.planner.Question;
import org.larkspur.prediction.model.ScoreAggregate;
import org.larkspur.prediction.surrogate.RowDistribution;
import org.larkspur.prediction.surrogate.Vectors;

/**
 * Answers a perturbed run at an iterate up to which {@link ErrorGrowth} is bounded: with the own run's reply, plus what the
 * prior makes of the difference in the coefficients.
 *
 * <p>A perturbed run's rows differ too, in their rounding and in any constants that the script has computed. The effect of
 * that is measured, by having the sites evaluate its rows at coefficients where the own run's true reply is known. It
 * is carried as an error of every reply, partly random as rounding is, and partly steady as a constant's error is.
 *
 * <p>The bound says that errors do not grow, but not that they shrink as the prior has them do. So a run that brings an
 * error from elsewhere, such as an inexact start, is asked at the sites until their true curvature has damped it.
 */
final class Linearization {
    /** A perturbed run that is further away than this, relatively, is asked at the sites. */
    private static final double NEAR = 1e-6;

    /** Up to this relative size, it does not matter if the prior damps a difference that the real rows would keep. */
    private static final double NEGLIGIBLE = 1e-12;

    /** The differences that a gradient's own errors build up change it by less than so many times those errors. */
    private static final double MOST_BUILD_UP = 16;

    /** The steady part of a measured error. The random part is at least the whole error, so the two never cancel. */
    private static final double STEADY_SHARE = 0.5;

    /** The difference is stretched by this much, so that the prior's own rounding does not show in it. */
    private static final double STRETCH = 256;

    /** The own run's replies at the iterates up to which errors are known to be bounded. */
    private final Map<Lineage, PointReply> stableReplies = new HashMap<>();

    /** A perturbed run that starts late asks again what an earlier one did. */
    private final Map<Lineage, Combined> answered = new HashMap<>();

    /** For each aggregate, the true reply at whose coefficients a perturbed run's rows are measured. */
    private final Map<AggregateModel, PointReply> references = new HashMap<>();
    /** How far each variant of the rows is from its reference. Null if the sites gave no finite value. */
    private final Map<Lineage, double[]> measured = new HashMap<>();
    /** The greatest such distances so far, for each aggregate and perturbed run, with the signs of the latest. */
    private final Map<AggregateModel, Map<Asker, double[]>> errors = new HashMap<>();

    /** A perturbed run's request, and the own run's point in the same round that it is near to. */
    record Neighbour(Round.Request request, ScoreAggregate.Instance instance, AggregateModel.Point own) {
        static Optional<Neighbour> of(Round.Request request, AggregateModel.Point own) {
            double limit = NEAR * Vectors.norm(own.coefficients());
            return own.model()
                    .aggregate
                    .match(request.question())
                    .filter(instance ->
                            Vectors.norm(Vectors.plus(instance.coefficients(), -1, own.coefficients())) <= limit)
                    .map(instance -> new Neighbour(request, instance, own));
        }
    }

    /** Perturbed runs may be answered near this point. */
    void markStable(PointReply own) {
        stableReplies.put(nameOf(own.point().question()), own);
    }

    Optional<PointReply> stableReplyTo(Question question) {
        return Optional.ofNullable(stableReplies.get(nameOf(question)));
    }

    Optional<Combined> earlierReplyTo(Question question) {
        return answered.isEmpty() ? Optional.empty() : Optional.ofNullable(answered.get(nameOf(question)));
    }

    boolean hasAnswered() {
        return !answered.isEmpty();
    }

    /** A neighbour whose point has not proved stable after all is asked at the sites, in a round trip of its own. */
    Map<Round.Request, Combined> answer(List<Neighbour> neighbours, SiteTrips trips) throws InterruptedException {
        Map<Round.Request, Combined> replies = new IdentityHashMap<>();
        List<Neighbour> stable = neighbours.stream()
                .filter(neighbour -> stableReplyTo(neighbour.own.question()).isPresent())
                .toList();
        for (Neighbour neighbour : measure(stable, trips)) {
            PointReply own = stableReplyTo(neighbour.own.question()).orElseThrow();
            replyTo(neighbour, own.reply()).ifPresent(reply -> {
                replies.put(neighbour.request, reply);
                answered.put(nameOf(neighbour.request.question()), reply);
            });
        }
        List<Round.Request> rest = neighbours.stream()
                .map(Neighbour::request)
                .filter(request -> !replies.containsKey(request))
                .toList();
        Iterator<Combined> truths =
                trips.ask(rest.stream().map(Round.Request::question).toList()).iterator();
        rest.forEach(request -> replies.put(request, truths.next()));
        return replies;
    }

    /** Offers a true reply at which to measure. It is taken if its scores are much larger than those of the last. */
    void offerReference(PointReply truth) {
        RowDistribution rows = truth.point().model().design.rows();
        references.merge(
                truth.point().model(),
                truth,
                (old, _) -> rows.sizeOf(truth.point().coefficients())
                                > 2 * rows.sizeOf(old.point().coefficients())
                        ? truth
                        : old);
    }

    /** Measures what has not been measured yet, and returns those of the neighbours that can then be answered. */
    private List<Neighbour> measure(List<Neighbour> neighbours, SiteTrips trips) throws InterruptedException {
        Map<Lineage, Question> open = new LinkedHashMap<>();
        Map<Lineage, AggregateModel> models = new HashMap<>();
        List<Lineage> variants = new ArrayList<>();
        for (Neighbour neighbour : neighbours) {
            AggregateModel model = neighbour.own.model();
            Question variant = model.aggregate.withCoefficientsOf(
                    neighbour.instance, references.get(model).point().instance());
            Lineage name = nameOf(variant);
            variants.add(name);
            if (neighbour.instance.isOwn()) {
                measured.put(name, new double[model.aggregate.cells()]);
            } else if (!measured.containsKey(name)) {
                open.put(name, variant);
                models.put(name, model);
            }
        }
        Iterator<Combined> replies = trips.ask(List.copyOf(open.values())).iterator();
        for (Lineage name : open.keySet()) {
            double[] own =
                    references.get(models.get(name)).reply().total().sum().values();
            measured.put(
                    name,
                    AnsweredQuestion.totalOf(replies.next())
                            .map(total -> Vectors.plus(total.sum().values(), -1, own))
                            .orElse(null));
        }
        List<Neighbour> answerable = new ArrayList<>();
        for (int i = 0; i < neighbours.size(); i++) {
            Neighbour neighbour = neighbours.get(i);
            double[] difference = measured.get(variants.get(i));
            if (difference != null) {
                AggregateModel model = neighbour.own.model();
                double[] error = errors.computeIfAbsent(model, _ -> new HashMap<>())
                        .compute(
                                neighbour.request.asker(),
                                (_, old) ->
                                        model.errorBound(old == null ? List.of(difference) : List.of(difference, old)));
                Arrays.setAll(error, cell -> Math.copySign(error[cell], difference[cell]));
                answerable.add(neighbour);
            }
        }
        return answerable;
    }

    /** Empty if the prior would damp an error that the loop's own replies cannot have caused. */
    private Optional<Combined> replyTo(Neighbour neighbour, Combined.Summed own) {
        AggregateModel model = neighbour.own.model();
        double[] coefficients = neighbour.own.coefficients();
        double[] deviation = Vectors.plus(neighbour.instance.coefficients(), -1, coefficients);
        double[] here = model.prior.at(coefficients).cells();
        double[] there =
                model.prior.at(Vectors.plus(coefficients, STRETCH, deviation)).cells();
        Matrix sum = own.total().sum();
        double[] change = Vectors.scaled(1 / STRETCH, Vectors.plus(there, -1, here));
        double[] signed = errors.get(model).get(neighbour.request.asker());
        double[] error = Arrays.stream(signed).map(Math::abs).toArray();
        boolean isProbe = neighbour.request.asker() instanceof Asker.Probe;
        double ownErrors =
                Vectors.norm(Vectors.plus(error, Math.ulp(1.0), own.total().magnitudes()));
        if (model.isGradient()
                && !isProbe
                && Vectors.norm(deviation) > NEGLIGIBLE * Vectors.norm(coefficients)
                && Vectors.norm(change) > MOST_BUILD_UP * ownErrors) {
            return Optional.empty();
        }
        double[] cells = Vectors.plus(sum.values(), 1, change);
        // A probe's reply is only compared with the own run's, so all of the error has to show in it.
        Vectors.addTo(cells, isProbe ? 1 : STEADY_SHARE, signed);
        Total total =
                new Total(new Matrix(sum.rows(), sum.cols(), cells), own.total().magnitudes());
        return Optional.of(new Combined.Summed(total).withError(error));
    }

    private static Lineage nameOf(Question question) {
        return question.fragment().lineage();
    }
}
