package org.larkspur.cli.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DatasetName;

class LoanBookTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource
    void theSitesFilesHoldExactlyThePooledMatricesInKeyOrder(FileFormat format) throws Exception {
        LoanBook book = new LoanBook(1_234, 7, Keys.RANGES);
        new DataFolder(book, format).write(folder.resolve("sites"));
        PooledCopy.slice(book, 1, 1).write(folder);

        for (String dataset : List.of("loans", "telco")) {
            assertThat(inKeyOrder(folder + "/sites/*/" + dataset + "." + format.extension))
                    .isEqualTo(pooled(dataset));
        }
    }

    @Test
    void slicesAndTheRowsForAStoreAreThePooledMatrixToo() throws Exception {
        LoanBook book = new LoanBook(9_001, 7, Keys.RANGES);
        DoubleBuffer sliced = DoubleBuffer.allocate(9_001 * 400);
        for (int slice = 1; slice <= 3; slice++) {
            PooledCopy.slice(book, slice, 3).write(folder);
            sliced.put(pooled("loans"));
        }
        DoubleBuffer stored = DoubleBuffer.allocate(sliced.capacity());
        for (int lender = 1; lender <= LoanBook.LENDERS; lender++) {
            GeneratedRows.of(book, "lender-%02d".formatted(lender))
                    .get(new DatasetName("loans"))
                    .sendTo((_, cells, from) -> stored.put(cells, from, 400));
        }

        PooledCopy.slice(book, 1, 1).write(folder);
        assertThat(sliced.flip()).isEqualTo(stored.flip()).isEqualTo(pooled("loans"));
    }

    @Test
    void theSeedDecidesTheData() {
        assertThat(loan(new LoanBook(1_000, 1, Keys.RANGES), 500))
                .isEqualTo(loan(new LoanBook(1_000, 1, Keys.RANGES), 500))
                .isNotEqualTo(loan(new LoanBook(1_000, 2, Keys.RANGES), 500));
    }

    @Test
    void everySeedGivesTheSameKeys() {
        for (long row = 0; row < 100; row++) {
            assertThat(Borrower.at(row, 0, 1).key())
                    .isEqualTo(Borrower.at(row, 0, 2).key());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {100_000, 2_100_000})
    void atTheSmallestLenderRareCategoriesPassTheGateAloneButNotTogether(long rows) {
        LoanBook book = new LoanBook(rows, 1, Keys.RANGES);
        int channel = 0;
        int collateral = 0;
        int both = 0;
        for (long row = rows - rows / 100; row < rows; row++) {
            double[] loan = loan(book, row);
            assertThat(Arrays.stream(loan, 380, 400).sum())
                    .as("one category in each of five blocks")
                    .isEqualTo(5);
            channel += (int) loan[395];
            collateral += (int) loan[399];
            both += (int) (loan[395] * loan[399]);
        }
        assertThat(Math.min(channel, collateral)).isGreaterThanOrEqualTo(50);
        assertThat(both).isBetween(1, 49);
    }

    @Test
    void aTapeHasShortDecimalsGapsHeavyTailsRareFlagsAndFewDefaultsEvenAtTheSmallestLender() {
        LoanBook book = new LoanBook(Book.TAPE, 500_000, 1, 0, Keys.RANGES);
        List<double[]> loans = LongStream.range(495_000, 500_000)
                .mapToObj(row -> loan(book, row))
                .toList();
        double[] known = loans.stream()
                .flatMapToDouble(Arrays::stream)
                .filter(Double::isFinite)
                .toArray();
        DoubleSummaryStatistics balances =
                loans.stream().mapToDouble(loan -> loan[0]).summaryStatistics();
        double defaults = 0;
        double[] label = new double[1];
        for (long row = 495_000; row < 500_000; row++) {
            book.datasets().get(1).fill(book.borrower(row), label);
            defaults += label[0];
        }

        assertThat(Arrays.stream(known).filter(cell -> Math.rint(cell * 1e4) / 1e4 != cell))
                .isEmpty();
        assertThat(known.length / (5_000.0 * 400)).isBetween(0.75, 0.9);
        assertThat(balances.getMax()).isGreaterThan(15 * balances.getAverage());
        assertThat(loans.stream().filter(loan -> loan[350] == 1).count()).isBetween(1L, 49L);
        assertThat(defaults / 5_000).isBetween(0.02, 0.065);
    }

    private DoubleBuffer pooled(String dataset) throws IOException {
        ByteBuffer npy = ByteBuffer.wrap(Files.readAllBytes(folder.resolve(dataset + ".npy")));
        return npy.position(128).order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer();
    }

    private static double[] loan(LoanBook book, long row) {
        DatasetRecipe loans = book.datasets().getFirst();
        double[] values = new double[loans.width()];
        loans.fill(book.borrower(row), values);
        return values;
    }

    private static DoubleBuffer inKeyOrder(String files) throws SQLException {
        DoubleBuffer values = DoubleBuffer.allocate(1_000_000);
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                ResultSet rows = duck.createStatement()
                        .executeQuery("SELECT * EXCLUDE (key) FROM '" + files + "' ORDER BY key")) {
            int width = rows.getMetaData().getColumnCount();
            while (rows.next()) {
                for (int column = 1; column <= width; column++) {
                    values.put(rows.getDouble(column));
                }
            }
        }
        return values.flip();
    }
}
