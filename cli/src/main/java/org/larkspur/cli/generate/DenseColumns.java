package org.larkspur.cli.generate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.larkspur.cli.generate.DatasetRecipe.Column;

/**
 * Measurements as a modeller gets them: already scaled to about one, correlated through the borrower's factors, and a
 * little different from lender to lender. Each factor is weaker than the one before, so the leading principal
 * components are well apart.
 */
final class DenseColumns {
    private static final double STRONGEST_LOADING = 0.4;
    private static final double LOADING_DECAY = 0.78;
    private static final double LENDER_SHIFT = 0.04;
    private static final int HEAVY_TAILED_EVERY = 6;
    private static final double TAIL = 0.6;
    private static final double TAIL_MEAN = Math.exp(TAIL * TAIL / 2);
    private static final double TAIL_DEVIATION = TAIL_MEAN * Math.sqrt(Math.expm1(TAIL * TAIL));

    private DenseColumns() {}

    /** Columns named {@code <family>_01} and so on, {@code each} for every family. */
    static List<Column> of(List<String> families, int each, SplittableRandom design) {
        List<Column> columns = new ArrayList<>();
        for (String family : families) {
            for (int i = 1; i <= each; i++) {
                columns.add(
                        column(String.format(Locale.ROOT, "%s_%02d", family, i), i % HEAVY_TAILED_EVERY == 0, design));
            }
        }
        return columns;
    }

    private static Column column(String name, boolean heavyTailed, SplittableRandom design) {
        double[] loadings = new double[Borrower.FACTORS];
        Arrays.setAll(loadings, f -> STRONGEST_LOADING * Math.pow(LOADING_DECAY, f) * design.nextGaussian());
        double mean = design.nextDouble(-0.3, 0.3);
        double[] means = new double[LoanBook.LENDERS];
        Arrays.setAll(means, _ -> mean + LENDER_SHIFT * design.nextGaussian());
        double deviation = design.nextDouble(0.35, 1.1);
        return new Column(name, (borrower, noise, _) -> {
            double z = noise.nextGaussian();
            double own = heavyTailed ? (Math.exp(TAIL * z) - TAIL_MEAN) / TAIL_DEVIATION : z;
            return means[borrower.lender()] + borrower.score(loadings) + deviation * own;
        });
    }
}
