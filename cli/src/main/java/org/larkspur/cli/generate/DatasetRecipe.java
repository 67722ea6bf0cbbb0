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

        Column rounded(int decimals) {
            return new Column(
                    name, (borrower, noise, row) -> TapeField.rounded(recipe.draw(borrower, noise, row), decimals));
        }
    }

    DatasetRecipe rounded(int decimals) {
        return new DatasetRecipe(
                name, columns.stream().map(column -> column.rounded(decimals)).toList());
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
