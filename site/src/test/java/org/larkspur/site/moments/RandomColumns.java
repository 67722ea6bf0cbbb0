package org.larkspur.site.moments;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;

/** Columns of the kinds that strain the gate: heavy tails, spikes, rare categories, large means and gaps. */
final class RandomColumns {
    private RandomColumns() {}

    /** Column 0 is uniform, for cutting cohorts, and column 1 is positive, for weights. */
    static Matrix draw(SplittableRandom random, int rows, int cols) {
        List<IntToDoubleFunction> columns = new ArrayList<>();
        columns.add(_ -> random.nextDouble());
        columns.add(_ -> Math.exp(0.5 * random.nextGaussian()));
        while (columns.size() < cols) {
            if (random.nextInt(8) == 0) {
                columns.addAll(oneHot(random, rows));
            } else {
                columns.add(single(random, rows));
            }
        }
        return MomentSite.columns(rows, columns.toArray(IntToDoubleFunction[]::new));
    }

    private static IntToDoubleFunction single(SplittableRandom random, int rows) {
        int marked = random.nextInt(rows);
        double share = Math.pow(10, -2.5 * random.nextDouble());
        double spike = Math.pow(10, 4 * random.nextDouble());
        return switch (random.nextInt(12)) {
            case 0 -> _ -> Math.exp(1.5 * random.nextGaussian());
            case 1 -> _ -> random.nextGaussian() / Math.sqrt(random.nextExponential());
            case 2 -> _ -> 1e6 + random.nextGaussian();
            case 3 -> _ -> random.nextDouble() < share ? random.nextGaussian() : 0;
            case 4 -> _ -> random.nextDouble() < share ? 3 + random.nextInt(3) : 7;
            case 5 -> row -> row == marked ? spike : random.nextGaussian();
            case 6 -> row -> row == marked && share < 0.02 ? Double.NaN : random.nextInt(5);
            case 7 -> _ -> share < 0.05 ? 0 : share;
            case 8 -> _ -> random.nextDouble() < share ? 0 : 1;
            case 9 -> row -> (random.nextBoolean() ? 1 : -1) * (row == marked ? 2 : 1);
            default -> _ -> random.nextGaussian();
        };
    }

    private static List<IntToDoubleFunction> oneHot(SplittableRandom random, int rows) {
        int levels = random.nextInt(2, 5);
        double skew = 1 + 2 * random.nextDouble();
        int[] level = random.doubles(rows)
                .mapToInt(u -> (int) (levels * Math.pow(u, skew)))
                .toArray();
        return IntStream.range(0, levels)
                .<IntToDoubleFunction>mapToObj(l -> row -> level[row] == l ? 1 : 0)
                .toList();
    }
}
