package org.larkspur.kernels.guess;

import java.util.Arrays;
import java.util.Random;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;

/** Labelled rows: correlated and partly skewed measurements, then standardized rare categories, then a column of ones. */
final class MadeUpData {
    private static final int ONE_IN = 500;

    private final double[][] rows;
    private final double[] labels;

    MadeUpData(int count, int measurements, int categories) {
        Random random = new Random(7);
        rows = new double[count][measurements + categories + 1];
        labels = new double[count];
        for (int i = 0; i < count; i++) {
            double factor = random.nextGaussian();
            double score = -2;
            for (int col = 0; col < measurements; col++) {
                double own = col % 6 == 0 ? Math.expm1(0.6 * random.nextGaussian()) : random.nextGaussian();
                rows[i][col] = 0.5 * Math.sin(col) * factor + (0.7 + 0.3 * Math.cos(col)) * own;
                score += rows[i][col] * Math.cos(3 * col) / Math.sqrt(measurements);
            }
            for (int category = 0; category < categories; category++) {
                rows[i][measurements + category] = (i % ONE_IN == category ? ONE_IN - 1 : -1) / Math.sqrt(ONE_IN - 1);
            }
            rows[i][measurements + categories] = 1;
            labels[i] = random.nextDouble() < sigmoid(score) ? 1 : 0;
        }
    }

    int count() {
        return rows.length;
    }

    int width() {
        return rows[0].length;
    }

    RowMoments moments() {
        Matrix all = Vectors.stack(Arrays.asList(rows), width());
        Matrix gram = Products.times(all.transpose(), all);
        double[] mean = Vectors.row(gram, width() - 1);
        Vectors.scale(mean, 1.0 / count());
        return new RowMoments(
                count(),
                mean,
                Cellwise.tabulate(width(), width(), (i, j) -> gram.get(i, j) / count() - mean[i] * mean[j]));
    }

    double[] gradient(double[] point) {
        double[] sum = new double[width()];
        for (int i = 0; i < rows.length; i++) {
            Vectors.addTo(sum, sigmoid(Vectors.dot(rows[i], point)) - labels[i], rows[i]);
        }
        return sum;
    }

    Matrix gradients(Matrix points) {
        return Vectors.stack(Vectors.rows(points).stream().map(this::gradient).toList(), width());
    }

    private static double sigmoid(double score) {
        return 1 / (1 + StrictMath.exp(-score));
    }
}
