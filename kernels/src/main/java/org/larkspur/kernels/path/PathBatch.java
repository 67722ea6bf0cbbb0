package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.SPECIES;

import java.util.Arrays;
import java.util.Optional;
import jdk.incubator.vector.DoubleVector;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.scan.VectorFunctions;

/**
 * A few rows, and their residuals at every point of a path. The design is row-major. Whatever has a value for each point
 * and row is point-major, so that vectors run along the rows and any number of points fills them.
 */
public final class PathBatch {
    /** Whole register blocks for any length of vector, and few enough that a plain sum over them loses little. */
    public static final int ROWS = 48;

    private static final int SHARED_STRIDE = 528;

    /** Eighty jobs' own copies of the rows would push each other out of the cache, which few points cannot pay for. */
    private static final ThreadLocal<double[]> SHARED_DESIGN =
            ThreadLocal.withInitial(() -> new double[ROWS * SHARED_STRIDE]);

    private final PathShape shape;
    private final Points points;
    private final double[] label = new double[ROWS];
    private final double[] offset = new double[ROWS];
    private final double[] logarithms = new double[ROWS];
    private final double[] block = new double[BatchProducts.HEIGHT * BatchProducts.WIDTH];

    /** The scores, and then the losses without their weights. */
    final double[] losses;

    /** The probabilities, and then the residuals without their weights. */
    final double[] misses;

    /** The rows' products with the basis. */
    final double[] reduced;

    final double[] weight = new double[ROWS];
    final int stride;
    double[] design;
    int rows;

    /** A path's points as the products read them. All the batches of a pass share one. */
    public static final class Points {
        private final PathShape shape;
        private final Basis basis;
        private final Optional<Factor> mixing;

        public Points(PathShape shape) {
            this.shape = shape;
            basis = new Basis(shape);
            mixing = shape.points().mixing().map(Matrix::transpose).map(Factor::new);
        }

        public static long bytes(PathShape shape) {
            long mixing = shape.points().mixing().isPresent()
                    ? (long) (shape.rank() + ROWS) * BatchProducts.paddedHeight(shape.count())
                    : 0;
            return Basis.bytes(shape) + Double.BYTES * mixing;
        }
    }

    public PathBatch(Points points) {
        this.points = points;
        shape = points.shape;
        stride = shape.stride();
        losses = new double[BatchProducts.paddedHeight(shape.count()) * ROWS];
        misses = new double[losses.length];
        reduced = points.mixing.isPresent() ? new double[shape.rank() * ROWS] : losses;
        design = isBrief(shape) ? null : new double[ROWS * stride];
    }

    public static long bytes(PathShape shape) {
        return (long) Double.BYTES
                * ROWS
                * (2L * shape.count() + shape.rank() + 16 + (isBrief(shape) ? 0 : shape.stride()));
    }

    /** Whether a batch's rows last only until its thread fills another batch. */
    public static boolean isBrief(PathShape shape) {
        return shape.count() <= ROWS && shape.stride() <= SHARED_STRIDE;
    }

    /** Where the design's next rows are to be written, before they are {@link #append}ed. */
    public double[] design() {
        if (rows == 0 && isBrief(shape)) {
            design = SHARED_DESIGN.get();
        }
        return design;
    }

    public void append(double[] labels, double[] weights, double[] offsets, int from, int count) {
        System.arraycopy(labels, from, label, rows, count);
        System.arraycopy(weights, from, weight, rows, count);
        System.arraycopy(offsets, from, offset, rows, count);
        rows += count;
    }

    public int rows() {
        return rows;
    }

    public void clear() {
        rows = 0;
    }

    /** Computes the scores and probabilities, and returns whether every row meets the path's terms. */
    public boolean predict() {
        int cells = shape.count() * ROWS;
        points.basis.times(design, rows, block, reduced);
        if (rows < ROWS) {
            blankUnusedRows();
        }
        points.mixing.ifPresent(mixing -> mixing.times(reduced, 0, shape.count(), losses));
        boolean admitted = true;
        boolean offsets = false;
        for (int row = 0; row < rows; row++) {
            admitted &= shape.terms().admitsRow(label[row], weight[row]);
            offsets |= offset[row] != 0;
        }
        if (offsets) {
            PointValues.add(losses, shape.count(), offset, 1);
        }
        VectorFunctions.map(UnaryOp.SIGMOID, losses, misses, cells);
        return admitted
                && PointValues.allWithin(losses, cells, Math.min(shape.terms().mostScore(), Double.MAX_VALUE));
    }

    private void blankUnusedRows() {
        for (int k = 0; k < shape.rank(); k++) {
            Arrays.fill(reduced, k * ROWS + rows, (k + 1) * ROWS, 0);
        }
        Arrays.fill(label, rows, ROWS, 0);
        Arrays.fill(weight, rows, ROWS, 0);
        Arrays.fill(offset, rows, ROWS, 0);
    }

    /** Turns the scores into losses, if those are wanted, and the probabilities into residuals. */
    public void compareWithLabels() {
        for (int point = 0; shape.terms().loss() && point < shape.count(); point++) {
            likelierChances(point * ROWS);
            VectorFunctions.map(UnaryOp.LOG, logarithms, logarithms, ROWS);
            scoresToLosses(point * ROWS);
        }
        PointValues.add(misses, shape.count(), label, -1);
    }

    private void likelierChances(int at) {
        for (int row = 0; row < ROWS; row += LANES) {
            DoubleVector.fromArray(SPECIES, misses, at + row)
                    .sub(0.5)
                    .abs()
                    .add(0.5)
                    .intoArray(logarithms, row);
        }
    }

    /** {@code softplus(z)} is {@code max(z, 0) - log(sigmoid(|z|))}, which needs no second exponential. */
    private void scoresToLosses(int at) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        for (int row = 0; row < ROWS; row += LANES) {
            DoubleVector score = DoubleVector.fromArray(SPECIES, losses, at + row);
            score.blend(zero, score.lt(zero))
                    .sub(DoubleVector.fromArray(SPECIES, logarithms, row))
                    .sub(score.mul(DoubleVector.fromArray(SPECIES, label, row)))
                    .intoArray(losses, at + row);
        }
    }

    public double cell(int row, int place) {
        return design[row * stride + place];
    }

    public double[] copyOf(int row) {
        return Arrays.copyOfRange(design, row * stride, row * stride + shape.width());
    }

    /** The residuals, once the batch has been compared with its labels. */
    public PointValues residuals() {
        return new PointValues(misses, shape.count(), weight);
    }

    /** Likewise the losses, if they are wanted. */
    public PointValues losses() {
        return new PointValues(losses, shape.count(), weight);
    }
}
