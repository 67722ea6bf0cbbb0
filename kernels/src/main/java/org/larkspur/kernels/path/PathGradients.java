package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.PathBatch.ROWS;
import static org.larkspur.kernels.path.PathBatch.STRIP;

/**
 * The gradients at every point of a path. The first rows are added in full, and suggest a {@link ResidualSkeleton}. From then on
 * only the rows that it does not fit are.
 */
public final class PathGradients {
    private final transient PathShape shape;
    private final ProductSums sums;
    private transient volatile MadeUpRows sample;
    private transient volatile Shortcut shortcut;
    private long fittedRows;

    private record Shortcut(ResidualSkeleton skeleton, ProductSums sums) {}

    public PathGradients(PathShape shape) {
        this.shape = shape;
        sums = new ProductSums(shape.count(), shape.width());
        sample = shape.mostSkeletonRank() > 0 ? new MadeUpRows(shape.count()) : null;
    }

    public static long sharedBytes(PathShape shape) {
        long skeleton = Double.BYTES * 3L * shape.mostSkeletonRank() * (shape.stride() + shape.count());
        return 2 * shape.bytesOfGradients()
                + (skeleton > 0 ? skeleton + Math.max(MadeUpRows.bytes(shape.count()), shape.bytesOfGradients()) : 0);
    }

    public static long bytesOfAPart(PathShape shape) {
        long rank = shape.mostSkeletonRank();
        return shape.bytesOfGradients()
                + (rank > 0
                        ? Double.BYTES
                                * ((rank + ROWS) * ROWS
                                        + (rank + BatchProducts.HEIGHT) * shape.stride()
                                        + (long) ROWS * shape.widthOfStrips()
                                        + (long) ROWS * shape.count())
                        : 0);
    }

    /** Is shown each batch while that still holds its scores. */
    public void learnFrom(PathBatch batch) {
        MadeUpRows open = sample;
        if (open != null && open.completedBy(batch.losses, batch.rows)) {
            sample = null;
            shortcut = ResidualSkeleton.of(open.probabilities(), shape.terms().misfit(), shape.mostSkeletonRank())
                    .map(skeleton -> new Shortcut(skeleton, new ProductSums(skeleton.rank(), shape.width())))
                    .orElse(null);
        }
    }

    /** One thread's rows. */
    public final class Part {
        private final ProductSums.Part inFull = sums.new Part();
        private Fitting fitting;

        /** It spoils the batch's residuals. */
        public void add(PathBatch batch) {
            if (fitting == null && shortcut != null) {
                fitting = new Fitting(shortcut, inFull);
            }
            if (fitting == null) {
                inFull.add(batch.residuals().weighInPlace(), batch.design, batch.rows);
            } else {
                fitting.add(batch);
            }
        }

        /** Parts finish one after another. */
        public void finish() {
            if (fitting != null) {
                fitting.finish();
            }
            inFull.close();
        }
    }

    /** One thread's rows from the moment that there is a skeleton. Those that it does not fit wait until they fill a batch. */
    private final class Fitting {
        private final ResidualSkeleton.Fit fit;
        private final ProductSums.Part fitted;
        private final ProductSums.Part inFull;
        private final PointValues coefficients;
        private final double[] oddDesign = new double[ROWS * shape.widthOfStrips()];
        private final double[] oddResiduals = new double[BatchProducts.paddedHeight(shape.count()) * ROWS];
        private int oddRows;
        private long rows;

        Fitting(Shortcut shortcut, ProductSums.Part inFull) {
            this.inFull = inFull;
            fit = shortcut.skeleton().new Fit();
            fitted = shortcut.sums().new Part();
            coefficients = new PointValues(fit.coefficients, shortcut.skeleton().rank(), new double[ROWS]);
        }

        void add(PathBatch batch) {
            fit.to(batch.misses);
            for (int row = 0; row < batch.rows; row++) {
                if (fit.holds(row, shape.terms().misfit())) {
                    rows++;
                } else {
                    setAside(batch, row);
                }
            }
            System.arraycopy(batch.weight, 0, coefficients.weights(), 0, ROWS);
            fitted.add(coefficients.weighInPlace(), batch.design, batch.rows);
        }

        private void setAside(PathBatch batch, int row) {
            for (int curve = 0; curve < coefficients.points(); curve++) {
                fit.coefficients[curve * ROWS + row] = 0;
            }
            for (int place = 0; place < shape.width(); place += STRIP) {
                int top = PathBatch.indexOf(place);
                System.arraycopy(
                        batch.design,
                        top + row * STRIP,
                        oddDesign,
                        top + oddRows * STRIP,
                        Math.min(STRIP, shape.width() - place));
            }
            for (int at = 0, end = shape.count() * ROWS; at < end; at += ROWS) {
                oddResiduals[at + oddRows] = batch.weight[row] * batch.misses[at + row];
            }
            if (++oddRows == ROWS) {
                addOddRows();
            }
        }

        private void addOddRows() {
            inFull.add(oddResiduals, oddDesign, oddRows);
            oddRows = 0;
        }

        void finish() {
            if (oddRows > 0) {
                addOddRows();
            }
            fitted.close();
            fittedRows += rows;
        }
    }

    /** Call it once every part has finished, and before the sums are read or merged. */
    public void conclude() {
        Shortcut taken = shortcut;
        if (taken != null) {
            sums.addRows(taken.skeleton().spread(taken.sums(), shape.stride()), shape.stride());
        }
        shortcut = null;
        sample = null;
    }

    /** Adds the sums of other rows. */
    public void merge(PathGradients other) {
        sums.merge(other.sums);
        fittedRows += other.fittedRows;
    }

    public double sum(int point, int place) {
        return sums.sum(point, place);
    }

    /** The rows that were not added in full. */
    public long fittedRows() {
        return fittedRows;
    }
}
