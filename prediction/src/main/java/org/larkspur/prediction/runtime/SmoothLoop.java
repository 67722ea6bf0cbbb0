package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.Question;
import org.larkspur.prediction.model.ScoreAggregate;

/** The aggregates that one of a script's loops repeats, as far as they are smooth functions of a score. */
final class SmoothLoop {
    private final List<Design> designs = new ArrayList<>();
    private final List<AggregateModel> models = new ArrayList<>();

    /** Surveys the design of each gradient among the aggregates. Empty if none of those has a smooth link. */
    static Optional<SmoothLoop> of(List<ScoreAggregate> aggregates, DesignSurvey survey, SiteTrips trips)
            throws InterruptedException {
        SmoothLoop loop = new SmoothLoop();
        for (ScoreAggregate gradient : aggregates) {
            if (!gradient.isPlainSum()
                    && loop.designs.stream().noneMatch(design -> isOver(gradient, design.cohort(), design.columns()))) {
                List<ScoreAggregate> related = Stream.concat(Stream.of(gradient), aggregates.stream())
                        .filter(other -> isOver(other, gradient.cohort(), gradient.design()))
                        .toList();
                survey.of(related, trips)
                        .filter(design -> AggregateModel.of(gradient, design).isPresent())
                        .ifPresent(loop.designs::add);
            }
        }
        aggregates.forEach(loop::adopt);
        return loop.designs.isEmpty() ? Optional.empty() : Optional.of(loop);
    }

    /** Takes in one more aggregate, if one of the designs fits it. That of its own cohort fits best. */
    void adopt(ScoreAggregate aggregate) {
        if (ownPoint(aggregate.template()).isEmpty()) {
            designs.stream()
                    .sorted(Comparator.comparing(design -> !design.cohort().equals(aggregate.cohort())))
                    .flatMap(design -> AggregateModel.of(aggregate, design).stream())
                    .findFirst()
                    .ifPresent(models::add);
        }
    }

    List<Design> designs() {
        return designs;
    }

    List<AggregateModel> gradientsOf(Design design) {
        return models.stream()
                .filter(model -> model.design == design && model.isGradient())
                .toList();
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

    private static boolean isOver(ScoreAggregate aggregate, Cohort cohort, List<RowExpr> columns) {
        return aggregate.cohort().equals(cohort) && aggregate.design().equals(columns);
    }
}
