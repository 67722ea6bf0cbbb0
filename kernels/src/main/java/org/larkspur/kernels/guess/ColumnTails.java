package org.larkspur.kernels.guess;

/**
 * Learns what each column's far-out rows add to its own cell of the gradient. Rows that lie k deviations out in a column,
 * as those of a rare category do, score about k times the column's <em>shift</em> above the mean score. So the cell is
 * regressed on the sigmoid of that score, for a few k.
 */
final class ColumnTails {
    /** For k = 2, 4, ..., 64, and then -4. */
    static final int SHAPES = 7;

    /** The standard deviation of a coefficient before anything is known. */
    private static final double EXPECTED = 0.3;

    /** A column whose misses are smaller, in its own units, is near enough to normal. A fit would only follow its noise. */
    private static final double LEAST_MISS = 0.01;

    /** A fit that explains a smaller share is dropped. Rows that are far out in every column would make it unstable. */
    private static final double LEAST_EXPLAINED = 0.5;

    private final double[] units;

    // Each column's regression.
    private final double[][][] products;
    private final double[][] withMisses;
    private final double[] squaredMisses;
    private final double[][] coefficients;
    private int observations;
    private boolean anyFitted;

    /** @param units for each column, the rows' weight times its standard deviation */
    ColumnTails(double[] units) {
        this.units = units;
        products = new double[units.length][SHAPES][SHAPES];
        withMisses = new double[units.length][SHAPES];
        squaredMisses = new double[units.length];
        coefficients = new double[SHAPES][units.length];
    }

    /** Fills {@code shapes}, which has an array over the columns for each k. */
    void describe(double meanScore, double[] shifts, double[][] shapes) {
        double odds = StrictMath.exp(-Math.clamp(meanScore, -500, 500));
        double atMean = 1 / (1 + odds);
        for (int col = 0; col < units.length; col++) {
            double factor = StrictMath.exp(-2 * shifts[col]);
            shapes[SHAPES - 1][col] = (atMean - 1 / (1 + odds / (factor * factor))) / 4;
            double share = 0.5;
            for (int shape = 0; shape < SHAPES - 1; shape++) {
                shapes[shape][col] = share * (1 / (1 + odds * factor) - atMean);
                factor *= factor;
                share /= 2;
            }
        }
    }

    /** Adds {@code sign} times what the shapes are thought to add to the gradient. */
    void addTo(double[] gradient, double sign, double[][] shapes) {
        for (int shape = 0; shape < SHAPES; shape++) {
            double[] values = shapes[shape];
            double[] factors = coefficients[shape];
            for (int col = 0; col < gradient.length; col++) {
                gradient[col] += sign * factors[col] * values[col];
            }
        }
    }

    /** Each observation's noise must be independent of the others', and of about the same size. */
    void observe(double[][] shapes, double[] misses) {
        observations++;
        for (int col = 0; col < units.length; col++) {
            double miss = units[col] == 0 ? 0 : misses[col] / units[col];
            squaredMisses[col] += miss * miss;
            for (int shape = 0; shape < SHAPES; shape++) {
                withMisses[col][shape] += shapes[shape][col] * miss;
                for (int other = 0; other <= shape; other++) {
                    products[col][shape][other] += shapes[shape][col] * shapes[other][col];
                }
            }
        }
    }

    /** False if {@link #addTo} adds nothing. */
    boolean anyFitted() {
        return anyFitted;
    }

    /** A first fit takes all of a column's misses for noise, and the second only what the first left of them. */
    void fit() {
        anyFitted = false;
        for (int col = 0; col < units.length; col++) {
            double[] fitted = new double[SHAPES];
            if (squaredMisses[col] > observations * LEAST_MISS * LEAST_MISS) {
                double explained = Vectors.dot(fit(col, squaredMisses[col]), withMisses[col]);
                if (explained > LEAST_EXPLAINED * squaredMisses[col]) {
                    fitted = fit(col, squaredMisses[col] - explained);
                    anyFitted = true;
                }
            }
            for (int shape = 0; shape < SHAPES; shape++) {
                coefficients[shape][col] = units[col] * fitted[shape];
            }
        }
    }

    private double[] fit(int col, double squaredNoise) {
        double penalty = squaredNoise / observations / (EXPECTED * EXPECTED);
        return Triangle.factor(SHAPES, (i, j) -> products[col][i][j] + (i == j ? penalty : 0), Math.abs(penalty) / 2)
                .map(factor -> Triangle.solve(factor, withMisses[col]))
                .orElseGet(() -> new double[SHAPES]);
    }
}
