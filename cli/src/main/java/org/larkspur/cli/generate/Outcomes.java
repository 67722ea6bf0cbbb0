package org.larkspur.cli.generate;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.larkspur.cli.generate.DatasetRecipe.Column;

/** The one-column datasets: what a model predicts, and what it may weight rows by. */
final class Outcomes {
    private static final double DEFAULT_RATE = 0.065;

    /**
     * In a small book the smallest lenders default more often, so that a tenth of their borrowers still holds the 50
     * defaults that the gate asks for. From 1.6 million rows up, no lender needs it.
     */
    private static final double FEWEST_DEFAULTS = 1_000;

    private static final double HIGHEST_DEFAULT_RATE = 0.45;

    private static final double LOWEST_TAPE_RATE = 0.025;
    private static final double HIGHEST_TAPE_RATE = 0.055;

    private Outcomes() {}

    static DatasetRecipe defaults(long[] lenderRows, SplittableRandom design) {
        double[] risk = direction(design);
        double[] rates = Arrays.stream(lenderRows)
                .mapToDouble(rows -> Math.clamp(FEWEST_DEFAULTS / rows, DEFAULT_RATE, HIGHEST_DEFAULT_RATE))
                .toArray();
        return defaults(rates, risk);
    }

    /** A few percent at every lender, however small. */
    static DatasetRecipe fewDefaults(SplittableRandom design) {
        double[] rates = design.doubles(LoanBook.LENDERS, LOWEST_TAPE_RATE, HIGHEST_TAPE_RATE)
                .toArray();
        return defaults(rates, direction(design));
    }

    private static DatasetRecipe defaults(double[] rates, double[] risk) {
        return single("defaults", "defaulted", (borrower, noise, _) -> {
            double status = Borrower.percentile(0.6 * borrower.score(risk) + 0.8 * noise.nextGaussian());
            return status < rates[borrower.lender()] ? 1 : 0;
        });
    }

    static DatasetRecipe margins(SplittableRandom design) {
        double[] earning = direction(design);
        return single(
                "margins", "margin", (borrower, noise, _) -> 2 + borrower.score(earning) + 0.7 * noise.nextGaussian());
    }

    static DatasetRecipe exposures(SplittableRandom design) {
        double[] size = direction(design);
        return single(
                "exposures",
                "exposure",
                (borrower, noise, _) -> Math.exp(0.2 * borrower.score(size) + 0.4 * noise.nextGaussian()));
    }

    private static DatasetRecipe single(String dataset, String column, DatasetRecipe.Recipe recipe) {
        return new DatasetRecipe(dataset, List.of(new Column(column, recipe)));
    }

    private static double[] direction(SplittableRandom design) {
        return direction(design, 1);
    }

    /**
     * Loadings of length one, so that a borrower's score on them is standard normal.
     *
     * @param decay how strong each factor tends to be, against the one before it
     */
    static double[] direction(SplittableRandom design, double decay) {
        double[] loadings = new double[Borrower.FACTORS];
        Arrays.setAll(loadings, f -> Math.pow(decay, f) * design.nextGaussian());
        double length = Math.sqrt(Arrays.stream(loadings).map(x -> x * x).sum());
        return Arrays.stream(loadings).map(x -> x / length).toArray();
    }
}
