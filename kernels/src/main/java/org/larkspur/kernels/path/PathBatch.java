package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.SPECIES;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.scan.VectorFunctions;

/**
 * A few rows, and their residuals at every point of a path. The design is row-major within strips of {@link #STRIP} places. Whatever has a value for each point
 * and row is point-major, so that vectors run along the rows and any number of points fills them.
 */
public final class PathBatch {
    /** Whole register blocks for any length of vector, and few enough that a plain sum over them loses little. */
    public static final int ROWS = 48;

    /** Most designs fit in one, since rows that are cut short are slow to write. It is an odd number of cache lines. */
    public static final int STRIP = 456;

    private static final int SHARED_POINTS = 400;

    /** Eighty jobs' own arrays would push each other out of the cache. */
    private static final ThreadLocal<Room> SHARED =
            ThreadLocal.withInitial(() -> new Room(STRIP, SHARED_POINTS, SHARED_POINTS));

    private final PathShape shape;
    private final Points points;
    private final Room own;
    private final double[] label = new double[ROWS];
    private final double[] offset = new double[ROWS];
    private final double[] logarithms = new double[ROWS];
    private final double[] block = new double[BatchProducts.HEIGHT * BatchProducts.WIDTH];

    /** The scores, and then the losses without their weights. */
    double[] losses;

    /** The probabilities, and then the residuals without their weights. */
    double[] misses;

    final double[] weight = new double[ROWS];
    double[] design;
    int rows;

    /** @param reduced for the rows' products with the basis */
    private record Room(double[] design, double[] reduced, double[] losses, double[] misses) {
        Room(int stride, int rank, int points) {
            this(
                    new double[ROWS * stride],
                    new double[ROWS * rank],
                    new double[ROWS * points],
                    new double[ROWS * points]);
        }
    }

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
        int stride = isBrief(shape) ? 0 : shape.widthOfStrips();
        own = sharesValues(shape)
                ? new Room(stride, 0, 0)
                : new Room(stride, shape.rank(), BatchProducts.paddedHeight(shape.count()));
    }

    public static long bytes(PathShape shape) {
        long values = sharesValues(shape) ? 0 : 2L * shape.count() + shape.rank();
        return Double.BYTES * ROWS * (values + 24 + (isBrief(shape) ? 0 : shape.widthOfStrips()));
    }

    private static boolean sharesValues(PathShape shape) {
        return Math.max(shape.count(), shape.rank()) <= SHARED_POINTS;
    }

    /** Whether even a batch that is not full must be used before its thread begins another. */
    public static boolean isBrief(PathShape shape) {
        return shape.count() <= ROWS && shape.width() <= STRIP;
    }

    /** Where a place lies in the design's first row. In each further row it lies {@link #STRIP} cells on. */
    static int indexOf(int place) {
        return place / STRIP * STRIP * ROWS + place % STRIP;
    }

    /** Likewise for each vector of some places. */
    public static int[] indicesOfVectors(int first, int places) {
        return IntStream.range(0, places / LANES)
                .map(vector -> indexOf(first + vector * LANES))
                .toArray();
    }

    /** Where so many further rows are to be written, before they are {@link #append}ed. A batch that they fill must be used at once. */
    public double[] design(int coming) {
        if (rows == 0) {
            boolean shared = isBrief(shape) || (coming == ROWS && shape.width() <= STRIP);
            design = (shared ? SHARED.get() : own).design;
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

    /** Computes the scores and probabilities, which last until the thread's next batch does. Returns whether every row meets the path's terms. */
    public boolean predict() {
        Room room = sharesValues(shape) ? SHARED.get() : own;
        losses = room.losses;
        misses = room.misses;
        double[] reduced = points.mixing.isPresent() ? room.reduced : losses;
        points.basis.times(design, rows, block, reduced);
        if (rows < ROWS) {
            blankUnusedRows(reduced);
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
        double largest = Sigmoids.of(losses, misses, shape.count() * ROWS);
        return admitted && shape.terms().admitsScore(largest);
    }

    private void blankUnusedRows(double[] reduced) {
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
        return design[indexOf(place) + row * STRIP];
    }

    public double[] copyOf(int row) {
        double[] cells = new double[shape.width()];
        for (int place = 0; place < cells.length; place += STRIP) {
            System.arraycopy(design, indexOf(place) + row * STRIP, cells, place, Math.min(STRIP, cells.length - place));
        }
        return cells;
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
