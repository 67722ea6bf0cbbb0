package org.larkspur.cli.generate;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.cli.generate.DatasetRecipe.Column;

/**
 * All the consortium's borrowers, and who holds what about them.
 *
 * <p>The lenders hold {@code loans}, {@code defaults}, {@code margins} and {@code exposures}. In {@code loans}, columns
 * 1 to 360 are dense, 361 to 372 are percentiles, 373 to 380 are codes and 381 to 400 are one-hot. The partners hold
 * {@code bureau}, {@code telco} and {@code payroll}, of 40 dense columns each. In a {@link Book#TAPE}, {@link TapeColumns} take the place of the dense ones.
 */
public final class LoanBook {
    /** One row for the smallest lender. */
    public static final long FEWEST_ROWS = 100;

    static final int LENDERS = 14;
    static final String LOANS = "loans";

    private static final int[] PERCENT = {24, 16, 12, 9, 8, 6, 5, 5, 4, 3, 3, 2, 2, 1};
    private static final List<String> FAMILIES = List.of(
            "balance", "payment", "utilisation", "arrears", "inflow", "outflow", "enquiries", "limit", "fees", "cash");
    private static final List<String> PARTNER_DATASETS = List.of("bureau", "telco", "payroll");

    /** One site's part of a dataset. The file has the book's rows {@code order(i)}, or at a partner those people, if it knows them. */
    record Share(
            String site, DatasetRecipe dataset, long firstRow, long rows, LongUnaryOperator order, boolean lends) {}

    private final long rows;
    private final long seed;
    private final Keys keys;
    private final long[] firstRows = new long[LENDERS + 1];
    private final List<DatasetRecipe> lenderDatasets;
    private final List<DatasetRecipe> partnerDatasets;

    public LoanBook(long rows, long seed, Keys keys) {
        this(Book.DENSE, rows, seed, 0, keys);
    }

    /** @param missingShare of the cells in the dense columns of {@code loans} */
    LoanBook(Book book, long rows, long seed, double missingShare, Keys keys) {
        if (rows < FEWEST_ROWS) {
            throw new IllegalArgumentException("a loan book has at least " + FEWEST_ROWS + " rows");
        }
        this.rows = rows;
        this.seed = seed;
        this.keys = keys;
        int percent = 0;
        for (int lender = 0; lender < LENDERS; lender++) {
            percent += PERCENT[lender];
            firstRows[lender + 1] = rows * percent / 100;
        }
        long[] sizes = IntStream.range(0, LENDERS).mapToLong(this::rowsOf).toArray();
        SplittableRandom design = new SplittableRandom(seed).split();
        lenderDatasets = switch (book) {
            case DENSE ->
                List.of(
                        loans(DenseColumns.of(FAMILIES, 36, design), missingShare, CodedColumns.forCohorts()),
                        Outcomes.defaults(sizes, design),
                        Outcomes.margins(design),
                        Outcomes.exposures(design));
            case TAPE ->
                List.of(
                        loans(
                                TapeColumns.of(TapeField.ALL, TapeColumns.ACCOUNTS, design),
                                missingShare,
                                CodedColumns.forCohorts().stream()
                                        .map(column -> column.rounded(3))
                                        .toList()),
                        Outcomes.fewDefaults(design),
                        Outcomes.margins(design).rounded(2),
                        Outcomes.exposures(design).rounded(4));
        };
        partnerDatasets = PARTNER_DATASETS.stream()
                .map(name -> new DatasetRecipe(
                        name,
                        switch (book) {
                            case DENSE -> DenseColumns.of(List.of(name), 40, design);
                            case TAPE -> TapeColumns.ofPartner(name, design);
                        }))
                .toList();
    }

    long rows() {
        return rows;
    }

    List<DatasetRecipe> datasets() {
        return Stream.concat(lenderDatasets.stream(), partnerDatasets.stream()).toList();
    }

    Borrower borrower(long row) {
        int lender = 0;
        while (row >= firstRows[lender + 1]) {
            lender++;
        }
        Borrower own = Borrower.at(row, lender, seed);
        return keys == Keys.RANGES
                ? own
                : own.as(
                        1_000 + LENDERS * (row - firstRows[lender]) + lender,
                        Borrower.at(keys.personOf(row), lender, seed));
    }

    /** The same person at a partner. */
    Borrower person(long person) {
        return keys == Keys.RANGES ? borrower(person) : Borrower.at(person, 0, seed);
    }

    Keys keys() {
        return keys;
    }

    List<Share> shares() {
        List<Share> shares = new ArrayList<>();
        for (int lender = 0; lender < LENDERS; lender++) {
            String site = String.format(Locale.ROOT, "lender-%02d", lender + 1);
            long first = firstRows[lender];
            for (DatasetRecipe dataset : lenderDatasets) {
                shares.add(new Share(site, dataset, first, rowsOf(lender), line -> first + line, true));
            }
        }
        for (int partner = 0; partner < partnerDatasets.size(); partner++) {
            shares.add(new Share(
                    "partner-" + (partner + 1),
                    partnerDatasets.get(partner),
                    0,
                    keys.people(rows),
                    scrambled(partner, keys.people(rows)),
                    false));
        }
        return shares;
    }

    private long rowsOf(int lender) {
        return firstRows[lender + 1] - firstRows[lender];
    }

    private DatasetRecipe loans(List<Column> features, double missingShare, List<Column> forCohorts) {
        List<Column> columns = new ArrayList<>(features);
        if (missingShare > 0) {
            columns.replaceAll(column -> column.withGaps(missingShare));
        }
        columns.addAll(forCohorts);
        columns.addAll(CodedColumns.oneHot(columns.size(), rowsOf(LENDERS - 1)));
        return new DatasetRecipe(LOANS, columns);
    }

    /** Every row once, in long strides around the book: a shuffle that needs no memory. */
    private static LongUnaryOperator scrambled(int partner, long rows) {
        BigInteger stride = BigInteger.valueOf((long) (rows * (0.382 + 0.137 * partner)));
        while (!stride.gcd(BigInteger.valueOf(rows)).equals(BigInteger.ONE)) {
            stride = stride.add(BigInteger.ONE);
        }
        long step = stride.longValue();
        return line -> Math.multiplyExact(line + 1, step) % rows;
    }
}
