package org.larkspur.kernels.path;

import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;

/**
 * A path, and where its design's columns lie in a row of a {@link PathBatch}.
 *
 * @param places for each column of the design, its place in a row
 * @param width the places in a row, in whole vectors. Those that the design does not take hold finite numbers
 */
public record PathShape(PathPoints points, PathTerms terms, int[] places, int width) {
    /** What a probability costs, or a loss, in the flops of a product. */
    private static final int FLOPS_OF_A_FUNCTION = 80;

    /** The residuals' rank is not known before the pass. It is mostly this much above that of the points. */
    private static final int LIKELY_FURTHER_RANK = 16;

    private static final int FEWEST_POINTS_OF_A_SKELETON = 64;

    public int count() {
        return points.count();
    }

    int rank() {
        return points.basis().cols();
    }

    int widthOfStrips() {
        return Math.ceilDiv(width, PathBatch.STRIP) * PathBatch.STRIP;
    }

    /** The length of an array that has a number for each place. */
    public int stride() {
        return Math.ceilDiv(width, PathBatch.ROWS) * PathBatch.ROWS;
    }

    /** The highest rank at which a {@link ResidualSkeleton} saves a fifth of the plain product, or 0 if none is likely to. */
    int mostSkeletonRank() {
        int most = (int) (0.8 * count() * width / (count() + width));
        return terms.misfit() > 0 && count() >= FEWEST_POINTS_OF_A_SKELETON && most >= 2 * LIKELY_FURTHER_RANK
                ? most
                : 0;
    }

    /** For a row's residuals and losses. */
    public long flopsOfResiduals() {
        return 2L * rank() * (width + (points.mixing().isPresent() ? count() : 0))
                + (long) FLOPS_OF_A_FUNCTION * count() * (terms.loss() ? 2 : 1);
    }

    /** For adding a row to the gradients. */
    public long flopsOfSums() {
        int likely = rank() + LIKELY_FURTHER_RANK;
        return likely <= mostSkeletonRank() ? 2L * likely * (width + count()) : 2L * width * count();
    }

    /** The heap of a number for each point and place. */
    public long bytesOfGradients() {
        return (long) Double.BYTES * ProductSums.cells(count(), width);
    }
}
