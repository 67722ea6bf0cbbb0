package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.SPECIES;
import static org.larkspur.kernels.path.PathBatch.ROWS;
import static org.larkspur.kernels.path.PathBatch.STRIP;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import org.larkspur.kernels.dense.CompensatedSum;

/** The sums that a path has one of for each point: the loss, and how far the rows' slopes have risen and fallen. */
public final class PointTotals {
    private final CompensatedSum[] losses;
    private final double[] rises;
    private final double[] falls;

    public PointTotals(int points) {
        losses = new CompensatedSum[points];
        Arrays.setAll(losses, _ -> new CompensatedSum());
        rises = new double[points];
        falls = new double[points];
    }

    public void addLosses(PointValues terms) {
        for (int point = 0; point < losses.length; point++) {
            losses[point].add(terms.sumAt(point));
        }
    }

    /**
     * Is shown a batch while that holds its probabilities.
     *
     * @param lengths is given each row's weight times its squared length
     */
    public void addDrift(PathBatch batch, int width, double steadyRatio, double[] lengths) {
        for (int row = 0; row < ROWS; row++) {
            lengths[row] = row < batch.rows ? batch.weight[row] * squares(batch.design, row * STRIP, width) : 0;
        }
        for (int point = 1; point < rises.length; point++) {
            addDrift(batch.misses, point, -1 / steadyRatio, lengths);
        }
    }

    private static double squares(double[] cells, int from, int width) {
        DoubleVector sum = DoubleVector.zero(SPECIES);
        for (int col = 0; col < width; col += LANES) {
            DoubleVector cell = DoubleVector.fromArray(SPECIES, cells, from + PathBatch.indexOf(col));
            sum = sum.add(cell.mul(cell));
        }
        return sum.reduceLanes(VectorOperators.ADD);
    }

    /** {@code x + |x|} is twice {@code max(x, 0)}, in fewer instructions. */
    private void addDrift(double[] chances, int point, double lessSteady, double[] lengths) {
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        DoubleVector ratio = DoubleVector.broadcast(SPECIES, lessSteady);
        DoubleVector risen = DoubleVector.zero(SPECIES);
        DoubleVector fallen = risen;
        for (int row = 0; row < ROWS; row += LANES) {
            DoubleVector earlier = DoubleVector.fromArray(SPECIES, chances, (point - 1) * ROWS + row);
            DoubleVector chance = DoubleVector.fromArray(SPECIES, chances, point * ROWS + row);
            DoubleVector length = DoubleVector.fromArray(SPECIES, lengths, row);
            DoubleVector before = earlier.mul(one.sub(earlier));
            DoubleVector slope = chance.mul(one.sub(chance));
            DoubleVector rise = before.fma(ratio, slope);
            DoubleVector fall = before.sub(slope);
            risen = rise.add(rise.abs()).fma(length, risen);
            fallen = fall.add(fall.abs()).fma(length, fallen);
        }
        rises[point] += risen.reduceLanes(VectorOperators.ADD) / 2;
        falls[point] += fallen.reduceLanes(VectorOperators.ADD) / 2;
    }

    /** Adds the sums of other rows. */
    public void merge(PointTotals other) {
        for (int point = 0; point < losses.length; point++) {
            losses[point].merge(other.losses[point]);
            rises[point] += other.rises[point];
            falls[point] += other.falls[point];
        }
    }

    public double loss(int point) {
        return losses[point].value();
    }

    /** They may rest on few rows. Read them only. */
    public double[] rises() {
        return rises;
    }

    /** Likewise. */
    public double[] falls() {
        return falls;
    }
}
