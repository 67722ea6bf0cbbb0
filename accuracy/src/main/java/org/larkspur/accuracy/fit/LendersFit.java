package org.larkspur.accuracy.fit;

import java.util.Arrays;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;
import org.larkspur.kernels.dense.Solvers;

/**
 * Gives a joined fit a better start, by fitting the lenders' columns alone. Their gradient needs no partner and one round trip. It is the
 * joined gradient where the partner's coefficients are zero, so it tells nothing new. On a loan tape this halves the joined passes.
 */
final class LendersFit {
    /** A longer search has met a separation, or costs more than it saves. */
    private static final int MOST_GRADIENTS = 64;

    private LendersFit() {}

    /**
     * The same problem from the lenders' optimum, with the curvature that their search has learned. If they have none, or refuse a gradient,
     * the joined search is left to find that out by itself.
     *
     * @param own the lenders' columns, which come first
     */
    static LogitSearch.Problem improve(LogitSearch.Problem whole, int own, LogitSearch.Gradients lenders)
            throws InterruptedException {
        int size = whole.start().length;
        Matrix assumed = Cellwise.tabulate(own, own, whole.curvature()::get);
        double[] start = whole.start().clone();
        Matrix learned;
        try {
            LogitSearch search = new LogitSearch(
                    new LogitSearch.Problem(Arrays.copyOf(whole.ridge(), own), Arrays.copyOf(start, own), assumed),
                    MOST_GRADIENTS,
                    lenders);
            System.arraycopy(search.descend(Arrays.copyOf(start, own)), 0, start, 0, own);
            learned = search.curvature();
        } catch (JoinedFitting.Refused | LogitSearch.NotConverged _) {
            return whole;
        }
        // Each column's regression on the lenders' carries the change over to the partner's.
        Matrix slopes = Solvers.solve(
                Cellwise.tabulate(own, own, (i, j) -> assumed.get(i, j) + (i == j ? whole.ridge()[i] : 0)),
                Cellwise.tabulate(own, size, (i, j) -> whole.curvature().get(i, j) + (i == j ? whole.ridge()[i] : 0)));
        Matrix change = Products.times(
                Cellwise.tabulate(size, own, (i, j) -> slopes.get(j, i)),
                Products.times(Cellwise.zip(BinaryOp.SUBTRACT, learned, assumed), slopes));
        return new LogitSearch.Problem(whole.ridge(), start, Cellwise.zip(BinaryOp.ADD, whole.curvature(), change));
    }
}
