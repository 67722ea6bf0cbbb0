package org.larkspur.cli.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.larkspur.cli.generate.DatasetRecipe.Column;

/** The columns that cohorts are cut on (percentiles and integer codes), and the one-hot blocks. */
final class CodedColumns {
    private static final List<String> PERCENTILES = List.of(
            "score",
            "income",
            "age",
            "tenure",
            "loan_to_value",
            "debt_to_income",
            "amount",
            "savings",
            "rent",
            "spend",
            "price",
            "seasoning");

    /** How closely a cohort column follows one hidden factor, so that cohorts differ in more than size. */
    private static final double CORRELATION = 0.3;

    /** How many rows the two rare categories are expected to share at the smallest lender. */
    private static final double RARE_PAIR_ROWS = 15;

    private CodedColumns() {}

    /** Twelve columns that are uniform between 0 and 1, then eight codes that are uniform from 1 to their count. */
    static List<Column> forCohorts() {
        List<Column> columns = new ArrayList<>();
        for (String name : PERCENTILES) {
            int factor = columns.size() % Borrower.FACTORS;
            columns.add(new Column(name + "_percentile", (borrower, noise, _) -> rank(borrower, factor, noise)));
        }
        columns.add(code("grade", 5, 0));
        columns.add(code("vintage", 10, 1));
        columns.add(code("month", 12, 2));
        columns.add(code("industry", 20, 3));
        columns.add(code("occupation", 25, 4));
        columns.add(code("employer_size", 40, 5));
        columns.add(code("state", 50, 6));
        columns.add(code("branch", 100, 7));
        return columns;
    }

    /**
     * Five blocks. The last category of each of the last two is common enough to be released alone, but at the smallest
     * lender the two have too few rows in common.
     *
     * @param first the position in the row of the first of these columns
     */
    static List<Column> oneHot(int first, long smallestLender) {
        double rare = Math.min(0.25, Math.sqrt(RARE_PAIR_ROWS / Math.max(1, smallestLender)));
        List<Column> columns = new ArrayList<>();
        columns.addAll(block("purpose", 4, 1.0 / 4, first));
        columns.addAll(block("housing", 3, 1.0 / 3, first + columns.size()));
        columns.addAll(block("region", 5, 1.0 / 5, first + columns.size()));
        columns.addAll(block("channel", 4, rare, first + columns.size()));
        columns.addAll(block("collateral", 4, rare, first + columns.size()));
        return columns;
    }

    private static Column code(String name, int count, int factor) {
        return new Column(
                name, (borrower, noise, _) -> Math.min(count, 1 + Math.floor(count * rank(borrower, factor, noise))));
    }

    private static double rank(Borrower borrower, int factor, SplittableRandom noise) {
        return Borrower.percentile(CORRELATION * borrower.factors()[factor]
                + Math.sqrt(1 - CORRELATION * CORRELATION) * noise.nextGaussian());
    }

    /** Each category in turn takes its share of the rows that the ones before it left. */
    private static List<Column> block(String name, int categories, double lastShare, int first) {
        double share = (1 - lastShare) / (categories - 1);
        List<Column> columns = new ArrayList<>();
        for (int c = 0; c < categories; c++) {
            int position = first + c;
            double chance = c == categories - 1 ? 1 : share / (1 - c * share);
            columns.add(new Column(
                    name + "_" + (c + 1),
                    (_, noise, row) -> !anySet(row, first, position) && noise.nextDouble() < chance ? 1 : 0));
        }
        return columns;
    }

    private static boolean anySet(double[] row, int from, int to) {
        for (int c = from; c < to; c++) {
            if (row[c] != 0) {
                return true;
            }
        }
        return false;
    }
}
