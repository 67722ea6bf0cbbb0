package org.larkspur.gate;

import org.larkspur.kernels.dense.CompensatedSum;
import org.larkspur.kernels.scan.Lanes;
import org.larkspur.kernels.scan.Magnitudes;

/** One cell's sum, and all that the rules ask about its terms, counted exactly. */
public final class CellEvidence {
    private static final int BYTES_BESIDE_VARIETY = 240;

    private final Variety variety;
    private final LargestTerms leading;
    private final Magnitudes tile = new Magnitudes();
    private final CompensatedSum sum = new CompensatedSum();
    private long contributing;
    private long solid;
    private long undefined;
    private long positiveInfinities;
    private long negativeInfinities;
    private double mass;
    private double largest;
    private double second;

    public CellEvidence(int threshold) {
        variety = new Variety(threshold);
        leading = new LargestTerms(Math.max(2, threshold - 1));
    }

    /** The most heap that one takes. */
    public static long mostBytes(Rules rules) {
        return BYTES_BESIDE_VARIETY + Variety.mostBytes(rules) + (long) Double.BYTES * rules.leadingRows();
    }

    /** Adds the first {@code count} terms, and returns their plain sum. */
    public double add(double[] terms, int count) {
        sum.addAll(terms, count);
        return weighAll(terms, count);
    }

    /** Adds terms that are the rounded products of those factors. The sum is that of the exact ones. */
    public void addProducts(double[] left, double[] right, double[] terms, int count) {
        double _ = add(terms, count);
        sum.addRests(left, right, terms, count);
    }

    private double weighAll(double[] terms, int count) {
        variety.add(terms, 0, 1, count);
        double bar = leading.least();
        tile.measure(terms, count, bar);
        contributing += count - tile.zeros();
        solid += count - tile.faint();
        if (Double.isFinite(tile.mass())) {
            mass += tile.mass();
            leading.addToRest(tile.plainMass());
            for (int i = 0, left = tile.notable(); left > 0; i++) {
                if (Math.abs(terms[i]) > bar) {
                    rank(Math.abs(terms[i]));
                    left--;
                }
            }
        } else {
            for (int i = 0; i < count; i++) {
                weigh(terms[i]);
            }
        }
        return tile.sum();
    }

    private void weigh(double term) {
        if (Double.isFinite(term)) {
            mass += Math.abs(term);
            rank(Math.abs(term));
        } else if (Double.isNaN(term)) {
            undefined++;
        } else if (term > 0) {
            positiveInfinities++;
        } else {
            negativeInfinities++;
        }
    }

    private void rank(double magnitude) {
        leading.add(magnitude);
        rankAmongTwo(magnitude);
    }

    private void rankAmongTwo(double magnitude) {
        if (magnitude > second) {
            second = Math.min(magnitude, largest);
            largest = Math.max(magnitude, largest);
        }
    }

    /** Adds what was counted on other rows. */
    public void merge(CellEvidence other) {
        variety.merge(other.variety);
        sum.merge(other.sum);
        contributing += other.contributing;
        solid += other.solid;
        undefined += other.undefined;
        positiveInfinities += other.positiveInfinities;
        negativeInfinities += other.negativeInfinities;
        mass += other.mass;
        leading.merge(other.leading);
        rankAmongTwo(other.largest);
        rankAmongTwo(other.second);
    }

    /** The rows whose term is not zero. */
    public long contributing() {
        return contributing;
    }

    /** The sum of the finite terms' magnitudes. */
    public double mass() {
        return mass;
    }

    public double twoLargest() {
        return largest + second;
    }

    /** The {@link Rules#leadingRows} largest magnitudes, added together. */
    double leading() {
        return leading.sum();
    }

    /** The sum of the other finite magnitudes. */
    double rest() {
        return leading.rest();
    }

    public Variety variety() {
        return variety;
    }

    public boolean finite() {
        return undefined + positiveInfinities + negativeInfinities == 0;
    }

    Terms.Sizes sizes() {
        return new Terms.Sizes(contributing == 0 ? 0 : mass / Math.sqrt((double) contributing), mass, 0);
    }

    double sum() {
        return sum.value();
    }

    /** The rows whose term is not under {@link Lanes#FAINT}. */
    long solid() {
        return solid;
    }

    long undefined() {
        return undefined;
    }

    long positiveInfinities() {
        return positiveInfinities;
    }

    long negativeInfinities() {
        return negativeInfinities;
    }
}
