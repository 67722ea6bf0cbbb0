package org.larkspur.prediction.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.Question;
import org.larkspur.prediction.model.LinkSurvey;
import org.larkspur.prediction.model.ScoreAggregate;
import org.larkspur.prediction.surrogate.Covariate;
import org.larkspur.prediction.surrogate.GaussianPrior;
import org.larkspur.prediction.surrogate.Vectors;

/** One of a loop's aggregates, with all that the centre knows of it before any evaluation. */
final class AggregateModel {
    final ScoreAggregate aggregate;
    final Design design;
    final LinkSurvey survey;
    final GaussianPrior prior;
    private final List<Covariate> covariates;

    /** One asking of a model's aggregate. */
    record Point(AggregateModel model, ScoreAggregate.Instance instance) {
        double[] coefficients() {
            return instance.coefficients();
        }

        Question question() {
            return instance.question();
        }

        /** Whether the scores within so many deviations of their mean are in the link's smooth range. */
        boolean seemsInRange(double deviations) {
            double mean = model.aggregate.orientation()
                            * Vectors.dot(model.design.rows().mean(), coefficients())
                    + model.covariates.getLast().mean();
            // An offset may cancel much of the spread, as a target does that of its fit.
            double spread = model.aggregate.offset().variesByRow()
                    ? 0
                    : deviations * Math.sqrt(model.design.rows().varianceOf(coefficients()));
            return mean - spread >= model.survey.low() && mean + spread <= model.survey.high();
        }
    }

    private AggregateModel(ScoreAggregate aggregate, Design design, LinkSurvey survey, List<Covariate> covariates) {
        this.aggregate = aggregate;
        this.design = design;
        this.survey = survey;
        this.covariates = covariates;
        this.prior = new GaussianPrior(aggregate, survey, design.rows(), covariates);
    }

    /** Empty unless the aggregate's score is over this design, and its link is smooth. Only a plain sum may have another cohort. */
    static Optional<AggregateModel> of(ScoreAggregate aggregate, Design design) {
        List<Covariate> covariates = Stream.concat(
                        aggregate.link().covariates().stream(), Stream.of(aggregate.offset()))
                .flatMap(value -> design.covariate(value).stream())
                .toList();
        int ofLink = aggregate.link().covariates().size();
        if (covariates.size() <= ofLink
                || !aggregate.design().equals(design.columns())
                || !(aggregate.isPlainSum() || aggregate.cohort().equals(design.cohort()))) {
            return Optional.empty();
        }
        boolean[] labels = new boolean[ofLink];
        IntStream.range(0, ofLink).forEach(k -> labels[k] = covariates.get(k).isLabel());
        double[] coefficients =
                aggregate.match(aggregate.template()).orElseThrow().coefficients();
        double centre = aggregate.orientation() * Vectors.dot(design.rows().mean(), coefficients)
                + covariates.getLast().mean();
        return LinkSurvey.of(aggregate.link(), Covariate.combinations(covariates.subList(0, ofLink)), labels, centre)
                .map(survey -> new AggregateModel(aggregate, design, survey, covariates));
    }

    /**
     * Whether it is taken for a gradient, whose replies may steer the coefficients. The others are only observed. A plain
     * sum is the gradient of an intercept if it is monotone in the score.
     */
    boolean isGradient() {
        return !aggregate.isPlainSum()
                || (aggregate.firstColumn().isPresent()
                        && aggregate.cohort().equals(design.cohort())
                        && survey.steepestSlope().isPresent());
    }

    /** The steepest that any row's term can be in {@code x'w}, if the link has one direction and the labels are known. */
    OptionalDouble steepestSlope() {
        return survey.steepestSlope().isPresent()
                        && covariates.stream().limit(covariates.size() - 1L).allMatch(Covariate::isLabel)
                ? OptionalDouble.of(survey.steepestSlope().getAsDouble() * aggregate.orientation())
                : OptionalDouble.empty();
    }

    /** What each row must satisfy at this point for the survey of the link to speak for it. */
    Stream<RowExpr> conditions(Point point) {
        RowExpr score = aggregate.scoreOf(point.instance);
        Stream.Builder<RowExpr> conditions = Stream.<RowExpr>builder()
                .add(score.zip(BinaryOp.GREATER_OR_EQUAL, RowExpr.constant(survey.low())))
                .add(score.zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(survey.high())));
        for (int k = 0; k < covariates.size() - 1; k++) {
            RowExpr value = aggregate.link().covariates().get(k);
            if (covariates.get(k).isLabel()) {
                conditions.add(value.zip(
                                BinaryOp.SUBTRACT,
                                RowExpr.constant(covariates.get(k).low()))
                        .zip(
                                BinaryOp.MULTIPLY,
                                value.zip(
                                        BinaryOp.SUBTRACT,
                                        RowExpr.constant(covariates.get(k).high())))
                        .map(UnaryOp.NOT));
            }
        }
        return conditions.build();
    }

    /** A gradient's own cells of a vector that has one for each of the design's columns. */
    double[] cellsIn(double[] ofAllColumns) {
        int first = aggregate.firstColumn().orElseThrow();
        return Arrays.copyOfRange(ofAllColumns, first, first + aggregate.cells());
    }

    /** Each cell's error, given a few samples of them. A cell that happened to be nearly right is not taken to be so. */
    double[] errorBound(List<double[]> samples) {
        double[] sizes = aggregate.isPlainSum() ? new double[] {1} : cellsIn(design.columnSizes());
        double[] errors = new double[sizes.length];
        for (double[] sample : samples) {
            double typical = Math.sqrt(IntStream.range(0, sizes.length)
                    .filter(cell -> sizes[cell] > 0)
                    .mapToDouble(cell -> Math.pow(sample[cell] / sizes[cell], 2))
                    .average()
                    .orElse(0));
            Arrays.setAll(
                    errors, cell -> Math.max(errors[cell], Math.max(Math.abs(sample[cell]), typical * sizes[cell])));
        }
        return errors;
    }
}
