package org.larkspur.cli.generate;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.cli.generate.DatasetRecipe.Column;
import org.larkspur.cli.generate.LoanBook.Share;
import org.larkspur.ingest.RowSource;

/** A share's rows in key order, so that a site's store can take them with no file and no sort between. */
record GeneratedRows(LoanBook book, Share share) implements RowSource {
    private static final int CHUNK_ROWS = 2048;

    /** Empty if the book has no such site. */
    static Map<DatasetName, RowSource> of(LoanBook book, String site) {
        return book.shares().stream()
                .filter(share -> share.site().equals(site))
                .collect(Collectors.toMap(
                        share -> new DatasetName(share.dataset().name()), share -> new GeneratedRows(book, share)));
    }

    @Override
    public List<String> columns() {
        return share.dataset().columns().stream().map(Column::name).toList();
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        long[] keys = new long[CHUNK_ROWS];
        double[][] rows = new double[CHUNK_ROWS][share.dataset().width()];
        for (long done = 0; done < share.rows(); done += CHUNK_ROWS) {
            long first = share.firstRow() + done;
            int lines = (int) Math.min(CHUNK_ROWS, share.rows() - done);
            IntStream.range(0, lines).parallel().forEach(line -> {
                Borrower borrower = book.borrower(first + line);
                keys[line] = borrower.key();
                share.dataset().fill(borrower, rows[line]);
            });
            for (int line = 0; line < lines; line++) {
                sink.accept(keys[line], rows[line], 0);
            }
        }
    }
}
