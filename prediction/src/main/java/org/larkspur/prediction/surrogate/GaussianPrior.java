package org.larkspur.prediction.surrogate;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.prediction.model.LinkSurvey;
import org.larkspur.prediction.model.ScoreAggregate;

/**
 * What an aggregate would be if the rows were Gaussian, given their covariates. The score is then Gaussian too, so the
 * mean of the link is an integral over one variable, and Stein's lemma gives its mean product with each column. It is
 * a first guess: where it is poor, the interpolant needs more evaluations.
 */
public final class GaussianPrior {
    /** The trapezoid rule, which for a smooth function under a Gaussian is as good as any. */
    private static final double[] NODES =
            IntStream.rangeClosed(-12, 12).mapToDouble(i -> i / 2.0).toArray();

    private static final double[] WEIGHTS = Arrays.stream(NODES)
            .map(node -> Math.exp(-node * node / 2) / Math.sqrt(8 * Math.PI))
            .toArray();

    /** The least spread of scores, in units of the link's scale, so that the slope is defined where all are zero. */
    private static final double LEAST_SPREAD = 0.01;

    private final ScoreAggregate aggregate;
    private final LinkSurvey survey;
    private final RowDistribution rows;
    private final List<Covariate> covariates;
    private final List<double[]> combinations;

    /** @param covariates the link's, and then the score's offset */
    public GaussianPrior(
            ScoreAggregate aggregate, LinkSurvey survey, RowDistribution rows, List<Covariate> covariates) {
        this.aggregate = aggregate;
        this.survey = survey;
        this.rows = rows;
        this.covariates = covariates;
        this.combinations = Covariate.combinations(covariates);
    }

    /**
     * @param cells the aggregate's
     * @param slope the link's mean slope, by {@code x'w}
     */
    public record Guess(double[] cells, double slope) {}

    public Guess at(double[] coefficients) {
        double[] covariance = rows.covarianceWith(coefficients).clone();
        double[] effects = new double[covariates.size()];
        for (int k = 0; k < effects.length; k++) {
            effects[k] = Vectors.dot(covariates.get(k).slopes(), coefficients);
            Vectors.addTo(
                    covariance,
                    -effects[k] * covariates.get(k).variance(),
                    covariates.get(k).slopes());
        }
        double spread =
                Math.hypot(Math.sqrt(Math.abs(Vectors.dot(covariance, coefficients))), LEAST_SPREAD * survey.scale());
        double meanScore = Vectors.dot(rows.mean(), coefficients);
        double sum = 0;
        double slope = 0;
        double[] sumsByCovariate = new double[effects.length];
        for (int bits = 0; bits < combinations.size(); bits++) {
            double[] values = combinations.get(bits);
            double share = 1;
            double centre = meanScore;
            for (int k = 0; k < values.length; k++) {
                double shareOfHigh = covariates.get(k).shareOfHigh();
                share *= (bits >> k & 1) == 1 ? shareOfHigh : 1 - shareOfHigh;
                centre += effects[k] * (values[k] - covariates.get(k).mean());
            }
            double[] ofLink = Arrays.copyOf(values, values.length - 1);
            double part = 0;
            for (int node = 0; share > 0 && node < NODES.length; node++) {
                double argument = aggregate.orientation() * (centre + spread * NODES[node]) + values[ofLink.length];
                double term = share * WEIGHTS[node] * aggregate.link().apply(survey.confine(argument), ofLink);
                part += term;
                slope += term * NODES[node] / spread;
            }
            sum += part;
            for (int k = 0; k < values.length; k++) {
                sumsByCovariate[k] += part * (values[k] - covariates.get(k).mean());
            }
        }
        double[] cells =
                aggregate.isPlainSum() ? new double[] {sum} : products(sum, slope, covariance, sumsByCovariate);
        return new Guess(Vectors.scaled(rows.rows() * aggregate.sideFactor(), cells), slope);
    }

    private double[] products(double sum, double slope, double[] covariance, double[] sumsByCovariate) {
        double[] all = Vectors.plus(Vectors.scaled(sum, rows.mean()), slope, covariance);
        for (int k = 0; k < sumsByCovariate.length; k++) {
            Vectors.addTo(all, sumsByCovariate[k], covariates.get(k).slopes());
        }
        int first = aggregate.firstColumn().orElseThrow();
        return Arrays.copyOfRange(all, first, first + aggregate.cells());
    }
}
