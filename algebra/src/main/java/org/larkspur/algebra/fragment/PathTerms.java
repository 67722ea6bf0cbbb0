package org.larkspur.algebra.fragment;

import org.larkspur.algebra.Lineage;

/**
 * What a {@link Fragment.LogisticPath} asks for beside its gradients, and what the site must confirm of every row.
 *
 * @param binaryLabel whether every label must be 0 or 1, and not merely between them
 * @param mostScore bounds the magnitude of every score. It is 16, 512 or infinite
 * @param misfit how far the probability that is used may be from the one computed: 0, or a power of two from 2^-48 to
 *     2^-36
 * @param steadyRatio between 0 and 1: a row's slope may rise by its inverse from point to point without counting
 *     as drift. It is 0 if no drift is wanted
 */
public record PathTerms(boolean loss, boolean binaryLabel, double mostScore, double misfit, double steadyRatio) {
    /** Plain gradients, at any finite scores. */
    public static final PathTerms GRADIENTS = new PathTerms(false, false, Double.POSITIVE_INFINITY, 0, 0);

    public PathTerms {
        if (mostScore != 16 && mostScore != 512 && mostScore != Double.POSITIVE_INFINITY) {
            throw new IllegalArgumentException("scores are bounded by 16, by 512 or not at all");
        }
        if (misfit != 0
                && !(misfit >= 0x1p-48 && misfit <= 0x1p-36 && misfit == Math.scalb(1.0, Math.getExponent(misfit)))) {
            throw new IllegalArgumentException("a misfit is 0, or a power of two from 2^-48 to 2^-36");
        }
        if (!(steadyRatio >= 0 && steadyRatio < 1)) {
            throw new IllegalArgumentException("a steady ratio is at least 0 and less than 1");
        }
    }

    public boolean drift() {
        return steadyRatio > 0;
    }

    public boolean admitsRow(double label, double weight) {
        return (binaryLabel ? label == 0 || label == 1 : label >= 0 && label <= 1)
                && weight >= 0
                && Double.isFinite(weight);
    }

    public boolean admitsScore(double score) {
        return Double.isFinite(score) && Math.abs(score) <= mostScore;
    }

    public Lineage lineage() {
        return Lineage.of("path terms")
                .add(new double[] {loss ? 1 : 0, binaryLabel ? 1 : 0, mostScore, misfit, steadyRatio})
                .build();
    }
}
