package org.larkspur.prediction.surrogate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Products;

/**
 * The linear function of least norm that takes given values at given vectors of {@link Features}. It keeps an orthonormal
 * basis of those vectors, since a kernel matrix would square their condition number.
 */
public final class Interpolant {
    /** What is left of a vector below this is rounding. */
    static final double LEAST_NOVELTY = 4e-15;

    private final List<double[]> basis = new ArrayList<>();
    private final List<double[]> values = new ArrayList<>();
    private final int cells;
    private Matrix basisByRows;
    private Matrix valuesByColumns;

    public Interpolant(int cells) {
        this.cells = cells;
    }

    public int nodes() {
        return basis.size();
    }

    public void add(double[] features, double[] value) {
        double[] rest = Vectors.orthogonalTo(basis, features);
        double novelty = Vectors.norm(rest);
        if (novelty > LEAST_NOVELTY) {
            double[] miss = value.clone();
            for (int node = 0; node < basis.size(); node++) {
                Vectors.addTo(miss, -Vectors.dot(basis.get(node), features), values.get(node));
            }
            basis.add(Vectors.scaled(1 / novelty, rest));
            values.add(Vectors.scaled(1 / novelty, miss));
            basisByRows = null;
        }
    }

    public double[] at(double[] features) {
        pack();
        return Vectors.times(valuesByColumns, Vectors.times(basisByRows, features));
    }

    /** How little it knows of each of these points. */
    public Novelty noveltyOf(List<double[]> points) {
        pack();
        Matrix all = Vectors.asRows(points, Features.COUNT);
        Matrix known = Products.times(Products.times(all, basisByRows.transpose()), basisByRows);
        double[][] rests = new double[points.size()][];
        Arrays.setAll(rests, point -> Vectors.plus(points.get(point), -1, Vectors.row(known, point)));
        return new Novelty(basis, rests);
    }

    private void pack() {
        if (basisByRows == null) {
            basisByRows = Vectors.asRows(basis, Features.COUNT);
            valuesByColumns = Vectors.asRows(values, cells).transpose();
        }
    }
}
