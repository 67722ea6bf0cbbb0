package org.larkspur.cli.generate;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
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
        table.addResultColumn("key", DuckDBColumnType.BIGINT);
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
        long first = call.<AtomicLong>getInitData().getAndAdd(chunk.capacity());
        int lines = (int) Math.clamp(share.rows() - first, 0, chunk.capacity());
        long[] keys = new long[lines];
        double[][] rows = new double[lines][share.dataset().width()];
        IntStream.range(0, lines).parallel().forEach(line -> {
            Borrower borrower = book.borrower(share.order().applyAsLong(first + line));
            keys[line] = borrower.key();
            share.dataset().fill(borrower, rows[line]);
        });
        for (int line = 0; line < lines; line++) {
            chunk.vector(0).setLong(line, keys[line]);
        }
        for (int column = 0; column < share.dataset().width(); column++) {
            DuckDBWritableVector values = chunk.vector(column + 1);
            for (int line = 0; line < lines; line++) {
                values.setDouble(line, rows[line][column]);
            }
        }
        return lines;
    }
}
