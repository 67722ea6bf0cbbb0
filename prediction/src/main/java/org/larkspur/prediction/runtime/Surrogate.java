package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.List;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.Matrix;
import org.larkspur.prediction.surrogate.Features;
import org.larkspur.prediction.surrogate.Interpolant;
import org.larkspur.prediction.surrogate.Novelty;
import org.larkspur.prediction.surrogate.Vectors;

/** A model's prior, corrected by an interpolant through every true evaluation so far. */
final class Surrogate {
    /** A margin over the perturbed runs' errors, which the accuracy check multiplies by 30. */
    private static final double SHARE_OF_TOLERANCE = 0.01;

    /** Sites' sums are only so exact, relative to what was added up. */
    private static final double ROUNDING = 0x1p-49;

    private final AggregateModel model;
    private final Interpolant interpolant;
    private final double scale;
    private final double[] offset;
    private final List<double[]> evaluated = new ArrayList<>();
    private Total latest;
    private Features features;

    /** The last pass's greatest error, for each unit of the novelty that it had. */
    private double errorPerNovelty = Double.NaN;

    /** @param first a true evaluation, at which the prior is made to agree. That restores what is linear in the labels. */
    Surrogate(AggregateModel.Point point, Total first) {
        this.model = point.model();
        this.interpolant = new Interpolant(model.aggregate.cells());
        this.latest = first;
        double[] guess = model.prior.at(point.coefficients()).cells();
        // The prior counts the rows of the design's cohort.
        double ratio = first.sum().get(0, 0) / guess[0];
        this.scale = !model.aggregate.cohort().equals(model.design.cohort()) && Double.isFinite(ratio) ? ratio : 1;
        this.offset = Vectors.plus(first.sum().values(), -scale, guess);
    }

    AggregateModel model() {
        return model;
    }

    /** Their scale depends on how far the path goes, so the first path is made with the prior alone. */
    void use(Features chosen) {
        features = chosen;
    }

    Combined.Summed at(double[] coefficients) {
        double[] cells = priorAt(coefficients);
        if (interpolant.nodes() > 0) {
            Vectors.addTo(cells, 1, interpolant.at(features.of(coefficients)));
        }
        return new Combined.Summed(
                new Total(new Matrix(latest.sum().rows(), latest.sum().cols(), cells), latest.magnitudes()));
    }

    void learn(double[] coefficients, Total truth) {
        interpolant.add(features.of(coefficients), Vectors.plus(truth.sum().values(), -1, priorAt(coefficients)));
        evaluated.add(coefficients);
        latest = truth;
    }

    /** By how much some coefficient differs from that of even the nearest point that has been evaluated. */
    double gapAt(double[] coefficients) {
        double least = Double.POSITIVE_INFINITY;
        for (double[] point : evaluated) {
            double gap = 0;
            for (int i = 0; i < point.length && gap < least; i++) {
                gap = Math.max(gap, Math.abs(point[i] - coefficients[i]));
            }
            least = Math.min(least, gap);
        }
        return least;
    }

    Novelty noveltyOf(List<double[]> path) {
        return interpolant.noveltyOf(path.stream().map(features::of).toList());
    }

    void forgetPath() {
        features.forgetPath();
    }

    int nodes() {
        return interpolant.nodes();
    }

    void noteError(double error, double novelty) {
        errorPerNovelty = error / novelty;
    }

    /** The novelty at which its error should be as small as this, or NaN before the first pass. */
    double noveltyFor(double error) {
        return error / errorPerNovelty;
    }

    /** For an aggregate that is only observed, each value of which may be an output. */
    double tolerableError(double tolerance) {
        return Math.max(
                roundingError(),
                SHARE_OF_TOLERANCE * tolerance * Vectors.norm(latest.sum().values()));
    }

    double roundingError() {
        return ROUNDING * Vectors.norm(latest.magnitudes());
    }

    private double[] priorAt(double[] coefficients) {
        return Vectors.plus(offset, scale, model.prior.at(coefficients).cells());
    }
}
