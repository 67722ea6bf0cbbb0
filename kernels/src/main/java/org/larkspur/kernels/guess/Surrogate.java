package org.larkspur.kernels.guess;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * A cheap stand-in for the gradient: that of {@link GaussianRows}, plus the least linear function of the {@link Features}
 * that agrees with every true gradient so far. It keeps an orthonormal basis of the known points' features, since a
 * kernel matrix would square the condition number.
 *
 * <p>A point's <em>novelty</em> is the part of its features outside that basis. The surrogate's error there is roughly a
 * fixed linear function of it. Novelties are folded to a shorter length, which roughly keeps their lengths and angles.
 */
final class Surrogate {
    static final int NOVELTY_LENGTH = 256;

    /** A shorter novelty is mostly rounding. */
    static final double LEAST_NOVELTY = 4e-15;

    private static final double[] SIGNS = new Random(2)
            .doubles(Features.COUNT)
            .map(draw -> draw < 0.5 ? -1 : 1)
            .toArray();

    private final GaussianRows rows;
    private final Features madeUpRows;
    private final List<double[]> basis = new ArrayList<>();
    private final List<double[]> foldedBasis = new ArrayList<>();

    /** For each vector of the basis, what a unit of it adds to the gradient. */
    private final List<double[]> effects = new ArrayList<>();

    /** Features are measured from those of the first known point, where {@link #offset} supplies the labels' part. */
    private final double[] origin = new double[Features.COUNT];

    private final double[] offset;

    // Of the point that was last evaluated.
    private final double[] loadings;
    private final double[] features = new double[Features.COUNT];
    private final double[] novelty = new double[NOVELTY_LENGTH];

    Surrogate(RowMoments moments, double[] point, double[] gradient) {
        rows = new GaussianRows(moments);
        madeUpRows = new Features(point.length);
        loadings = new double[point.length];
        offset = new double[point.length];
        Vectors.addTo(offset, 1, miss(point, gradient, novelty));
        Vectors.addTo(origin, 1, features);
    }

    /** The guessed gradient. Also fills in the point's novelty. */
    double[] gradient(double[] point, double[] itsNovelty) {
        double meanScore = rows.score(point, loadings);
        double[] gradient = rows.gradient(meanScore, loadings);
        Vectors.addTo(gradient, 1, offset);
        madeUpRows.describe(meanScore, loadings, features);
        Vectors.addTo(features, -1, origin);
        fold(features, itsNovelty);
        for (int i = 0; i < basis.size(); i++) {
            double part = Vectors.dot(basis.get(i), features);
            Vectors.addTo(gradient, part, effects.get(i));
            Vectors.addTo(itsNovelty, -part, foldedBasis.get(i));
        }
        return gradient;
    }

    /** The true gradient less the guessed one. Also fills in the point's novelty. */
    double[] miss(double[] point, double[] truth, double[] itsNovelty) {
        double[] miss = truth.clone();
        Vectors.addTo(miss, -1, gradient(point, itsNovelty));
        return miss;
    }

    /** Makes the surrogate agree with a true gradient, unless the point tells nothing new. */
    void learn(double[] point, double[] truth) {
        double[] effect = miss(point, truth, novelty);
        double[] direction = features.clone();
        for (int round = 0; round < 2; round++) { // once loses orthogonality
            basis.forEach(earlier -> Vectors.remove(direction, earlier));
        }
        double length = Vectors.norm(direction);
        if (length > LEAST_NOVELTY / 2) {
            Vectors.scale(direction, 1 / length);
            Vectors.scale(effect, 1 / length);
            double[] folded = new double[NOVELTY_LENGTH];
            fold(direction, folded);
            basis.add(direction);
            foldedBasis.add(folded);
            effects.add(effect);
        }
    }

    /** The number of points learnt after the first. */
    int size() {
        return basis.size();
    }

    /** The error for each unit of novelty: its root mean square over the last {@code count} points, as they were learnt. */
    double errorPerNovelty(int count) {
        double squares = 0;
        for (double[] effect : effects.subList(size() - count, size())) {
            squares += Vectors.dot(effect, effect);
        }
        return Math.sqrt(squares / count);
    }

    private static void fold(double[] whole, double[] folded) {
        Arrays.fill(folded, 0);
        for (int from = 0; from < Features.COUNT; from += NOVELTY_LENGTH) {
            for (int i = 0; i < NOVELTY_LENGTH; i++) {
                folded[i] += SIGNS[from + i] * whole[from + i];
            }
        }
    }
}
