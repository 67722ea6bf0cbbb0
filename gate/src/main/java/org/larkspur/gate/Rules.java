package org.larkspur.gate;

import java.util.Optional;
import org.larkspur.algebra.fragment.Refusal;

/**
 * The disclosure rules, numbered as in {@code docs/security.md}. A cell of an aggregate is a sum with one term for each row
 * of the cohort.
 *
 * @param threshold the fewest rows that may be told apart from the rest
 * @param rowsPerPerson no person has more of the rows than this. The threshold allows for that already
 */
public record Rules(int threshold, int rowsPerPerson) {
    /** Rule 4: the share of a cell's magnitude that its two largest terms must stay under. */
    public static final double DOMINANT_SHARE = 0.9;

    /** Rule 4: what the other terms must add up to, as a share of the {@link #leadingRows} largest. */
    public static final double LEAST_REST = 0x1p-10;

    /** Where each row is another person's. */
    public Rules(int threshold) {
        this(threshold, 1);
    }

    /** The same rules, for people who have up to so many rows each. */
    public Rules forPeopleWith(int rows) {
        return new Rules(Math.clamp((long) threshold * rows, 0, Integer.MAX_VALUE), rowsPerPerson * rows);
    }

    public Rules stricterOf(Rules other) {
        return new Rules(Math.max(threshold, other.threshold), Math.max(rowsPerPerson, other.rowsPerPerson));
    }

    /** Whether so many rows are some, but too few to hide among. */
    public boolean few(long rows) {
        return rows > 0 && rows < threshold;
    }

    /**
     * Rule 4, given the two largest magnitudes added together, and the sum of all the magnitudes. Two people may have several such rows
     * each.
     */
    public boolean dominated(double twoLargest, double mass) {
        // A mass that has overflowed is only known to be at least the largest double.
        return twoLargest > 0 && !(rowsPerPerson * twoLargest < DOMINANT_SHARE * Math.min(mass, Double.MAX_VALUE));
    }

    /** The most rows that are still too few. */
    public int leadingRows() {
        return threshold - 1;
    }

    /**
     * Rule 4: whether the cell is, to three digits, the sum over too few rows. The few smallest terms of an honest cell may
     * be tiny by chance, so less is asked of a rest that has under a threshold of rows.
     *
     * @param leading the {@link #leadingRows} largest magnitudes, added together
     * @param rest the sum of the other magnitudes
     * @param contributing the terms that are not zero, or an upper bound
     */
    public boolean concentrated(double leading, double rest, long contributing) {
        double fullness = Math.clamp((double) (contributing - leadingRows()) / threshold, 0, 1);
        return leading > 0 && !(rest >= LEAST_REST * Math.pow(fullness, 4) * Math.min(leading, Double.MAX_VALUE));
    }

    /** Rule 5: a filter takes no rows or enough, and leaves no rows or enough. */
    public boolean narrow(long taken, long rows) {
        return few(taken) || few(rows - taken);
    }

    /** Rule 5: most rows of a summed vector share one value, and only a few differ. */
    public boolean nearlyConstant(Variety values) {
        long exceptions = values.exceptions();
        return few(exceptions) && exceptions < values.rows() - exceptions;
    }

    /** Rules 3, 4 and 5, for one cell. */
    public Optional<Refusal> judge(CellEvidence cell) {
        Optional<Refusal> refusal = judgeTerms(cell);
        return refusal.isEmpty() && nearlyConstant(cell.variety()) ? Optional.of(Refusal.NEARLY_CONSTANT) : refusal;
    }

    /** Rules 3 and 4. An infinite or undefined sum is the work of its non-finite terms alone. */
    public Optional<Refusal> judgeTerms(CellEvidence cell) {
        if (few(cell.contributing())
                || few(cell.undefined())
                || few(cell.positiveInfinities())
                || few(cell.negativeInfinities())) {
            return Optional.of(Refusal.FEW_ROWS_IN_CELL);
        }
        return cell.finite()
                        && (dominated(cell.twoLargest(), cell.mass())
                                || concentrated(cell.leading(), cell.rest(), cell.contributing()))
                ? Optional.of(Refusal.DOMINATED_CELL)
                : Optional.empty();
    }

    /** Rule 6: a minimum or maximum leaves only if enough rows share it. */
    public Optional<Refusal> judgeExtreme(long sharing) {
        return few(sharing) ? Optional.of(Refusal.RARE_EXTREME) : Optional.empty();
    }

    /** Rule 7: a new version of a dataset differs from an earlier one in no rows or enough. */
    public boolean allowsChange(long differingRows) {
        return !few(differingRows);
    }
}
