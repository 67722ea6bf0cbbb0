package org.larkspur.cli.generate;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * What lies behind one row: the hidden factors that all its columns, at every site, are drawn around.
 *
 * @param lender counted from 0
 * @param factors independent and standard normal
 */
record Borrower(long key, int lender, double[] factors, long seed) {
    static final int FACTORS = 10;

    static Borrower at(long row, int lender, long bookSeed) {
        SplittableRandom random = new SplittableRandom(new SplittableRandom(bookSeed).nextLong() + row);
        double[] factors = new double[FACTORS];
        Arrays.setAll(factors, _ -> random.nextGaussian());
        // Every seed gives the same keys, so that one book can be published as the next version of another.
        long key = 1_000 + 5 * row + new SplittableRandom(row).nextInt(4);
        // The benchmark's figures are of books whose values come after this draw.
        var _ = random.nextInt(4);
        return new Borrower(key, lender, factors, random.nextLong());
    }

    /** The same loan under another number, and as that person's. */
    Borrower as(long number, Borrower person) {
        return new Borrower(number, lender, person.factors, seed);
    }

    /** This borrower's own noise in one dataset, the same each time it is asked for. */
    SplittableRandom noise(String dataset) {
        return new SplittableRandom(seed + dataset.hashCode());
    }

    double score(double[] loadings) {
        double sum = 0;
        for (int f = 0; f < FACTORS; f++) {
            sum += loadings[f] * factors[f];
        }
        return sum;
    }

    /** The share of a standard normal population below {@code z}, to within 0.0002. */
    static double percentile(double z) {
        return 1 / (1 + Math.exp(-1.5976 * z - 0.070566 * z * z * z));
    }
}
