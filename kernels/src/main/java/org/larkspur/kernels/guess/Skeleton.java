package org.larkspur.kernels.guess;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.larkspur.algebra.Matrix;

/**
 * A path in few directions: point t is {@code basis} times column t of {@code mixing}.
 *
 * @param basis d x r, with orthonormal columns
 * @param mixing r x T
 */
public record Skeleton(Matrix basis, Matrix mixing) {
    /** No tolerance is tighter: a smaller miss has no direction to speak of. */
    private static final double ROUNDING = 0x1p-49;

    /**
     * Adds the direction of the point that is missed most, until the points keep closely enough to a descent's update rule. A
     * miss that changes slowly from point to point hardly breaks the rule, so this takes fewer directions than a limit on
     * each miss would. A point of zeros stays exactly zero, and a path of zeros has rank 0.
     *
     * <p>The last three quarters of the path are served first. They need few directions, so their columns of the mixing
     * end in zeros, which a site skips.
     *
     * @param path T x d, finite
     * @param stiffness how much a step changes for each unit that its point moves
     * @param tolerance for the sum of what the misses add to each step, as a share of the path's largest norm
     */
    public static Skeleton of(Matrix path, double momentum, double stiffness, double tolerance) {
        if (!Vectors.isFinite(path)) {
            throw new IllegalArgumentException("the path is not finite");
        }
        // In units of a power of two near the largest cell, so that no square overflows or vanishes.
        double largest = Arrays.stream(path.values()).map(Math::abs).max().orElse(0);
        double unit = Math.scalb(1.0, Math.getExponent(largest));
        List<double[]> missed = Vectors.rows(path);
        for (double[] point : missed) {
            Vectors.scale(point, 1 / unit);
        }
        double size = Vectors.largestNorm(missed);
        List<double[]> directions = new ArrayList<>();
        List<double[]> mixing = new ArrayList<>();
        int open = missed.size();
        while (open > 0 && directions.size() < Math.min(path.rows(), path.cols())) {
            int first = open == missed.size() ? open / 4 : 0;
            List<double[]> stretch = missed.subList(first, open);
            double[] direction = stretch.get(Vectors.longest(stretch)).clone();
            directions.forEach(earlier -> Vectors.remove(direction, earlier));
            double length = Vectors.norm(direction);
            double allowed = (first > 0 ? tolerance / 2 : tolerance) * size;
            if (length <= ROUNDING * size
                    || (length <= allowed / (1 - momentum)
                            && defects(missed.subList(first, missed.size()), momentum, stiffness) <= allowed)) {
                open = first;
                continue;
            }
            Vectors.scale(direction, 1 / length);
            // Twice, or the rounding of the first dot product stays behind as a miss along this direction.
            double[] parts = new double[missed.size()];
            for (int t = 0; t < open; t++) {
                parts[t] = unit * (Vectors.remove(missed.get(t), direction) + Vectors.remove(missed.get(t), direction));
            }
            directions.add(direction);
            mixing.add(parts);
        }
        return new Skeleton(Vectors.stack(directions, path.cols()).transpose(), Vectors.stack(mixing, path.rows()));
    }

    private static double defects(List<double[]> misses, double momentum, double stiffness) {
        double[] change = new double[misses.getFirst().length];
        double sum = 0;
        for (int t = 0; t < misses.size(); t++) {
            System.arraycopy(misses.get(t), 0, change, 0, change.length);
            sum += stiffness * Vectors.norm(change);
            if (t > 0) {
                Vectors.addTo(change, -1 - momentum, misses.get(t - 1));
            }
            if (t > 1) {
                Vectors.addTo(change, momentum, misses.get(t - 2));
            }
            sum += Vectors.norm(change);
        }
        return sum;
    }
}
