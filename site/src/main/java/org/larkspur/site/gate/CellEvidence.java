package org.larkspur.site.gate;

/** All that the rules ask about one cell's terms, counted exactly. */
public final class CellEvidence {
    private final Variety variety;
    private long contributing;
    private long undefined;
    private long aboveAll;
    private long belowAll;
    private double mass;
    private double largest;
    private double second;

    public CellEvidence(int threshold) {
        variety = new Variety(threshold);
    }

    /** Adds the first {@code count} terms. */
    public void add(double[] terms, int count) {
        variety.add(terms, 0, 1, count);
        for (int i = 0; i < count; i++) {
            add(terms[i]);
        }
    }

    private void add(double term) {
        contributing += term != 0 ? 1 : 0;
        if (Double.isFinite(term)) {
            mass += Math.abs(term);
            rank(Math.abs(term));
        } else if (Double.isNaN(term)) {
            undefined++;
        } else if (term > 0) {
            aboveAll++;
        } else {
            belowAll++;
        }
    }

    private void rank(double magnitude) {
        if (magnitude > second) {
            second = Math.min(magnitude, largest);
            largest = Math.max(magnitude, largest);
        }
    }

    /** Adds what was counted on other rows. */
    public void merge(CellEvidence other) {
        variety.merge(other.variety);
        contributing += other.contributing;
        undefined += other.undefined;
        aboveAll += other.aboveAll;
        belowAll += other.belowAll;
        mass += other.mass;
        rank(other.largest);
        rank(other.second);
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

    public Variety variety() {
        return variety;
    }

    public boolean finite() {
        return undefined + aboveAll + belowAll == 0;
    }

    long undefined() {
        return undefined;
    }

    long aboveAll() {
        return aboveAll;
    }

    long belowAll() {
        return belowAll;
    }
}
