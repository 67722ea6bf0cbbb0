package org.larkspur.accuracy.loops;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.accuracy.proof.EvaluatedPath;
import org.larkspur.accuracy.proof.Norms;
import org.larkspur.accuracy.proof.Unproved;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.kernels.dense.CompensatedSum;

/** What the sites found at every point of a path, in one pass. */
final class SitePath implements LoopReplies, EvaluatedPath {
    static final String STRAYED = "it left the path that was guessed";

    private final PathPoints points;
    private final Matrix cells;
    private final double misfit;
    private final int width;
    private final int[] rowOf;
    private final double[][] basis;
    private final double[] lengths;

    /**
     * @param order the number that a run gives to each of the points
     * @param cells the answer to their {@code LogisticPath}
     */
    SitePath(PathPoints points, List<Integer> order, Matrix cells, double misfit) {
        this.points = points;
        this.cells = cells;
        this.misfit = misfit;
        this.width = points.basis().rows();
        this.rowOf = new int[order.size()];
        IntStream.range(0, order.size()).forEach(row -> rowOf[order.get(row)] = row);
        Matrix vectors = points.basis().transpose();
        this.basis = IntStream.range(0, vectors.rows())
                .mapToObj(row -> Arrays.copyOfRange(vectors.values(), row * width, (row + 1) * width))
                .toArray(double[][]::new);
        this.lengths = Arrays.stream(basis).mapToDouble(Norms::of).toArray();
    }

    /** A guess that has come to rest has fewer points than the run. Any will do, since the proof pays for the gap. */
    private int row(int point) {
        return rowOf[Math.min(point, rowOf.length - 1)];
    }

    private double share(int vector, int row) {
        return points.mixing().map(mixing -> mixing.get(vector, row)).orElse(vector == row ? 1.0 : 0.0);
    }

    /** With the products' and the sums' own roundings carried along, since the proof pays thousands of times for each. */
    @Override
    public double[] gap(int point, Matrix asked) {
        double[] sums = new double[width];
        double[] carries = new double[width];
        for (int vector = 0; vector < basis.length; vector++) {
            double share = share(vector, row(point));
            double[] direction = basis[vector];
            for (int cell = 0; share != 0 && cell < width; cell++) {
                double term = share * direction[cell];
                double sum = sums[cell] + term;
                carries[cell] += CompensatedSum.lost(sums[cell], term, sum) + Math.fma(share, direction[cell], -term);
                sums[cell] = sum;
            }
        }
        Arrays.setAll(sums, cell -> (sums[cell] - asked.values()[cell]) + carries[cell]);
        return sums;
    }

    @Override
    public double reach(int point) {
        return IntStream.range(0, basis.length)
                .mapToDouble(vector -> Math.abs(share(vector, row(point))) * lengths[vector])
                .sum();
    }

    @Override
    public double[] gradient(int point) {
        int first = row(point) * cells.cols();
        return Arrays.copyOfRange(cells.values(), first, first + width);
    }

    @Override
    public double[] gradient(int point, Matrix asked) {
        return gradient(point);
    }

    @Override
    public double loss(int point, Matrix asked) {
        return cells.get(row(point), width);
    }

    @Override
    public double misfit() {
        return misfit;
    }

    @Override
    public SlopeChange drift(int from, int to) {
        if (from == to) {
            return SlopeChange.NONE;
        }
        Unproved.unless(row(to) == row(from) + 1, STRAYED);
        return new SlopeChange(cells.get(row(to), width + 1), cells.get(row(to), width + 2));
    }
}
