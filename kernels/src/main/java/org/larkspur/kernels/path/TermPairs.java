package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.SPECIES;
import static org.larkspur.kernels.path.PathBatch.ROWS;
import static org.larkspur.kernels.path.PathBatch.STRIP;

import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalDouble;
import jdk.incubator.vector.DoubleVector;
import org.larkspur.algebra.Matrix;

/**
 * Looks, for each point of a path and each column, for enough disjoint pairs of rows whose terms clearly differ, and
 * likewise for each column by itself. Most cells have enough after three batches. Only the rest are followed further,
 * such as a rare flag's, or those of a point at which all the scores are zero.
 */
public final class TermPairs {
    /** Terms that are closer may differ only by their rounding. */
    private static final double CLEARLY = 0x1p-40;

    private static final double[] ONES = Matrix.filled(1, ROWS, 1).values();

    private final int points;
    private final int width;
    private final int enough;

    /** Point-major. After the last point come the columns by themselves. */
    private final double[] pairs;

    /** For each place, the first point that lacks pairs, or the number of points. */
    private final int[] lacking;

    /** The places that have such a point. */
    private final BitSet open;

    /** The columns that lack pairs by themselves, and so have had their range taken in every row. */
    private final BitSet unvaried;

    private final double[] low;
    private final double[] high;

    /** @param wanted the places that will be asked about */
    public TermPairs(PathShape shape, BitSet wanted, int enough) {
        this.enough = enough;
        points = shape.count();
        width = shape.width();
        pairs = new double[(points + 1) * width];
        lacking = new int[width];
        Arrays.setAll(lacking, place -> wanted.get(place) ? 0 : points);
        open = (BitSet) wanted.clone();
        unvaried = (BitSet) wanted.clone();
        low = new double[width];
        high = new double[width];
        Arrays.fill(low, Double.POSITIVE_INFINITY);
        Arrays.fill(high, Double.NEGATIVE_INFINITY);
    }

    /**
     * Returns whether it wants to see further batches.
     *
     * @param most the greatest magnitude of each row's residuals
     */
    public boolean add(PathBatch batch, double[] most) {
        addColumns(batch);
        int counted = -1;
        for (int place = open.nextSetBit(0); place >= 0; place = open.nextSetBit(place + 1)) {
            if (place - place % LANES != counted && hasTerms(batch, place, most)) {
                counted = place - place % LANES;
                addTerms(batch, counted);
            }
            while (lacking[place] < points && varied(lacking[place], place)) {
                lacking[place]++;
            }
            open.set(place, lacking[place] < points);
        }
        return !(open.isEmpty() && unvaried.isEmpty());
    }

    private void addTerms(PathBatch batch, int col) {
        for (int point = 0; point < points; point++) {
            if (lacks(point, col)) {
                count(batch, col, batch.misses, point * ROWS, batch.weight, point * width + col);
            }
        }
    }

    private void addColumns(PathBatch batch) {
        int counted = -1;
        for (int place = unvaried.nextSetBit(0); place >= 0; place = unvaried.nextSetBit(place + 1)) {
            if (place - place % LANES != counted) {
                counted = place - place % LANES;
                count(batch, counted, ONES, 0, ONES, points * width + counted);
            }
            for (int row = 0; row < batch.rows && low[place] >= high[place]; row++) {
                low[place] = Math.min(low[place], batch.cell(row, place));
                high[place] = Math.max(high[place], batch.cell(row, place));
            }
            unvaried.set(place, !variedByItself(place));
        }
    }

    private static boolean hasTerms(PathBatch batch, int place, double[] most) {
        for (int row = 0; row < batch.rows; row++) {
            if (batch.cell(row, place) != 0 && most[row] != 0) {
                return true;
            }
        }
        return false;
    }

    private boolean lacks(int point, int col) {
        for (int place = col; place < col + LANES; place++) {
            if (lacking[place] <= point && !varied(point, place)) {
                return true;
            }
        }
        return false;
    }

    private void count(PathBatch batch, int col, double[] factors, int from, double[] weights, int at) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        DoubleVector clearly = DoubleVector.broadcast(SPECIES, CLEARLY);
        DoubleVector found = DoubleVector.fromArray(SPECIES, pairs, at);
        int top = PathBatch.indexOf(col);
        for (int row = 1; row < batch.rows; row += 2) {
            DoubleVector first = DoubleVector.fromArray(SPECIES, batch.design, top + (row - 1) * STRIP)
                    .mul(DoubleVector.broadcast(SPECIES, factors[from + row - 1] * weights[row - 1]));
            DoubleVector second = DoubleVector.fromArray(SPECIES, batch.design, top + row * STRIP)
                    .mul(DoubleVector.broadcast(SPECIES, factors[from + row] * weights[row]));
            found = found.add(zero.blend(
                    one, first.abs().mul(clearly).lt(first.sub(second).abs())));
        }
        found.intoArray(pairs, at);
    }

    /** Adds what was found in other rows. */
    public void merge(TermPairs other) {
        Arrays.setAll(pairs, at -> pairs[at] + other.pairs[at]);
        Arrays.setAll(low, place -> Math.min(low[place], other.low[place]));
        Arrays.setAll(high, place -> Math.max(high[place], other.high[place]));
    }

    public boolean varied(int point, int place) {
        return pairs[point * width + place] >= enough;
    }

    public boolean variedByItself(int place) {
        return varied(points, place);
    }

    /** The one value that a column was found to have in every row, if any. */
    public OptionalDouble onlyValue(int place) {
        return low[place] == high[place] ? OptionalDouble.of(low[place]) : OptionalDouble.empty();
    }
}
