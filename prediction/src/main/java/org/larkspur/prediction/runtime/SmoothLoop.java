package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.planner.Question;
import org.larkspur.prediction.model.ScoreAggregate;
import org.larkspur.prediction.surrogate.Vectors;

/**
 * The aggregates that one of a script's loops repeats, as far as they are smooth functions of one design's score.
 *
 * <p>It has one gradient for each of the design's columns. The curvatures of two could offset each other in a
 * {@link Recurrence} and not in the data, so a second is left to the sites like any other aggregate. So is
 * one that sums another term, since the Jacobian would then not be symmetric.
 */
final class SmoothLoop {
    private final Design design;
    private final List<AggregateModel> models = new ArrayList<>();

    private SmoothLoop(Design design) {
        this.design = design;
    }

    /** Surveys the design of the first gradient among the aggregates. Empty unless that has a smooth link. */
    static Optional<SmoothLoop> of(List<ScoreAggregate> aggregates, DesignSurvey survey, SiteTrips trips)
            throws InterruptedException {
        ScoreAggregate gradient = aggregates.stream()
                .filter(ScoreAggregate::isNonlinearGradient)
                .findFirst()
                .orElseThrow();
        List<ScoreAggregate> related = Stream.concat(Stream.of(gradient), aggregates.stream())
                .filter(other -> other.cohort().equals(gradient.cohort())
                        && other.design().equals(gradient.design()))
                .toList();
        Optional<SmoothLoop> loop = survey.of(related, trips)
                .filter(design -> AggregateModel.of(gradient, design).isPresent())
                .map(SmoothLoop::new);
        loop.ifPresent(
                found -> Stream.concat(Stream.of(gradient), aggregates.stream()).forEach(found::adopt));
        return loop;
    }

    /** Takes in one more aggregate, if the design fits it and it is not a second gradient. */
    void adopt(ScoreAggregate aggregate) {
        if (ownPoint(aggregate.template()).isEmpty()) {
            AggregateModel.of(aggregate, design)
                    .filter(model -> !model.isGradient()
                            || gradients().stream()
                                    .allMatch(other -> aggregate.hasTermOf(other.aggregate)
                                            && !other.aggregate.firstColumn().equals(aggregate.firstColumn())))
                    .ifPresent(models::add);
        }
    }

    Design design() {
        return design;
    }

    List<AggregateModel> gradients() {
        return models.stream().filter(AggregateModel::isGradient).toList();
    }

    /** How much the logarithm of a row's slope can change for each unit that its score moves. */
    double bend() {
        return models.getFirst().survey.bend();
    }

    /** The norm of coefficients that, all in one direction, spread the scores over the link's bend at most. */
    double usualSizeOfCoefficients() {
        return models.getFirst().survey.scale() * Math.sqrt(design.rows().rows()) / Vectors.norm(design.columnSizes());
    }

    /** Empty unless the question differs from one of the loop's aggregates in nothing but the coefficients. */
    Optional<AggregateModel.Point> ownPoint(Question question) {
        return models.stream()
                .flatMap(model -> model
                        .aggregate
                        .match(question)
                        .filter(ScoreAggregate.Instance::isOwn)
                        .map(instance -> new AggregateModel.Point(model, instance))
                        .stream())
                .findFirst();
    }
}
