package org.larkspur.cli.generate;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;
import org.larkspur.cli.generate.LoanBook.Share;

/** One file's rows as a DuckDB table function, so that they stream to disk and no size needs more memory. */
record ShareRows(LoanBook book, Share share) implements DuckDBTableFunction<Share, AtomicLong, Void> {
    @Override
    public Share bind(DuckDBTableFunctionBindInfo table) {
        if (hasKeys()) {
            table.addResultColumn("key", DuckDBColumnType.BIGINT);
        }
        if (namesBorrowers()) {
            table.addResultColumn("borrower", DuckDBColumnType.VARCHAR);
        }
        share.dataset().columns().forEach(column -> table.addResultColumn(column.name(), DuckDBColumnType.DOUBLE));
        return share;
    }

    /** The state of a scan is its next line. One thread keeps the lines in order. */
    @Override
    public AtomicLong init(DuckDBTableFunctionInitInfo scan) {
        scan.setMaxThreads(1);
        return new AtomicLong();
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo call, DuckDBDataChunkWriter chunk) {
        long[] numbers = LongStream.generate(call.<AtomicLong>getInitData()::getAndIncrement)
                .takeWhile(line -> line < share.rows())
                .map(share.order())
                .filter(number -> share.lends() || book.keys().isKnown(number, share.site()))
                .limit(chunk.capacity())
                .toArray();
        long[] keys = new long[numbers.length];
        double[][] rows = new double[numbers.length][share.dataset().width()];
        IntStream.range(0, numbers.length).parallel().forEach(line -> {
            Borrower borrower = share.lends() ? book.borrower(numbers[line]) : book.person(numbers[line]);
            keys[line] = borrower.key();
            share.dataset().fill(borrower, rows[line]);
        });
        int next = 0;
        if (hasKeys()) {
            DuckDBWritableVector values = chunk.vector(next++);
            IntStream.range(0, numbers.length).forEach(line -> values.setLong(line, keys[line]));
        }
        if (namesBorrowers()) {
            DuckDBWritableVector values = chunk.vector(next++);
            for (int line = 0; line < numbers.length; line++) {
                values.setString(line, Keys.idOf(share.lends() ? book.keys().personOf(numbers[line]) : numbers[line]));
            }
        }
        for (int column = 0; column < share.dataset().width(); column++) {
            DuckDBWritableVector values = chunk.vector(next++);
            for (int line = 0; line < numbers.length; line++) {
                values.setDouble(line, rows[line][column]);
            }
        }
        return numbers.length;
    }

    private boolean hasKeys() {
        return share.lends() || book.keys() == Keys.RANGES;
    }

    /** A lender's other datasets go with its loans by their keys. */
    private boolean namesBorrowers() {
        return book.keys() == Keys.REAL
                && (!share.lends() || share.dataset().name().equals(LoanBook.LOANS));
    }
}
