package org.larkspur.cli.generate;

import java.util.List;
import java.util.SplittableRandom;

/** One named matrix, as a recipe for a borrower's row. */
record DatasetRecipe(String name, List<Column> columns) {
    @FunctionalInterface
    interface Recipe {
        /** The value of one column. {@code row} holds the columns before it. */
        double draw(Borrower borrower, SplittableRandom noise, double[] row);
    }

    record Column(String name, Recipe recipe) {
        Column withGaps(double share) {
            return new Column(
                    name,
                    (borrower, noise, row) ->
                            noise.nextDouble() < share ? Double.NaN : recipe.draw(borrower, noise, row));
        }
    }

    int width() {
        return columns.size();
    }

    void fill(Borrower borrower, double[] row) {
        SplittableRandom noise = borrower.noise(name);
        for (int c = 0; c < row.length; c++) {
            row[c] = columns.get(c).recipe().draw(borrower, noise, row);
        }
    }
}
