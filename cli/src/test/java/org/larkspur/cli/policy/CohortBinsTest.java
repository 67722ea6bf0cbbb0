package org.larkspur.cli.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Matrix;
import org.larkspur.cli.policy.Lender.Loan;

class CohortBinsTest {
    private final Random random = new Random(3);

    @TempDir
    Path root;

    @Test
    void aSmallLenderWithNoRowOfACohortDoesNotCoarsenItsBins() throws IOException {
        try (Lender north = open("north", 8000, 1500);
                Lender small = open("small", 200, 0)) {
            Matrix bins = binsOfShortLoans(List.of(north, small));

            assertThat(bins.rows()).isGreaterThanOrEqualTo(16);
            assertThat(bins).isEqualTo(binsOfShortLoans(List.of(north)));
        }
    }

    private static Matrix binsOfShortLoans(List<Lender> lenders) {
        Map<String, Object> args = Map.of("data", "loans", "columns", "debt", "where", "months < 36");
        return Consortium.run("histogram", args, lenders).outputs().stream()
                .filter(output -> output.name().equals("bins"))
                .findFirst()
                .orElseThrow()
                .value();
    }

    /** A lender without short loans has no debts either, so its own rows forbid no edge. */
    private Lender open(String name, int rows, int shortLoans) throws IOException {
        SortedMap<Long, Loan> book = new TreeMap<>();
        for (int row = 0; row < rows; row++) {
            double income = random.nextInt(20_000, 90_000);
            double debt = shortLoans > 0 ? random.nextDouble(5000) : 0;
            int months = row < shortLoans ? 24 : 60;
            book.put((long) row, new Loan(row, income, debt, random.nextInt(6), months, random.nextInt(2)));
        }
        return new Lender(root.resolve(name), 50, "\"months\": [36]", book);
    }
}
