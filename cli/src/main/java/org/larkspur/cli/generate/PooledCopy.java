package org.larkspur.cli.generate;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.larkspur.cli.generate.DatasetRecipe.Column;

/**
 * A loan book as if pooling were allowed, for computing reference answers: one NumPy file for each dataset, in key
 * order, and {@code lender.npy} with the number of the lender that holds each row.
 */
record PooledCopy(LoanBook book, long firstRow, long rows) {
    private static final int HEADER_BYTES = 128;
    private static final int CHUNK_ROWS = 1024;
    private static final DatasetRecipe LENDER =
            new DatasetRecipe("lender", List.of(new Column("lender", (borrower, _, _) -> borrower.lender() + 1)));

    /** One of so many equal runs of rows, counted from 1. */
    static PooledCopy slice(LoanBook book, int number, int slices) {
        long first = book.rows() * (number - 1) / slices;
        return new PooledCopy(book, first, book.rows() * number / slices - first);
    }

    void write(Path folder) throws IOException {
        Files.createDirectories(folder);
        for (DatasetRecipe dataset : book.datasets()) {
            write(dataset, folder);
        }
        write(LENDER, folder);
    }

    private void write(DatasetRecipe dataset, Path folder) throws IOException {
        try (FileChannel file =
                FileChannel.open(folder.resolve(dataset.name() + ".npy"), CREATE, WRITE, TRUNCATE_EXISTING)) {
            writeAt(file, 0, header(dataset));
            LongStream.range(0, Math.ceilDiv(rows, CHUNK_ROWS))
                    .map(chunk -> chunk * CHUNK_ROWS)
                    .parallel()
                    .forEach(first -> writeAt(
                            file, HEADER_BYTES + first * dataset.width() * Double.BYTES, chunk(dataset, first)));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private ByteBuffer header(DatasetRecipe dataset) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        header.put("\u0093NUMPY\1\0".getBytes(StandardCharsets.ISO_8859_1));
        header.putShort((short) (header.remaining() - Short.BYTES));
        String layout = "{'descr': '<f8', 'fortran_order': False, 'shape': (" + rows + ", " + dataset.width() + ")}";
        String padded = layout + " ".repeat(header.remaining() - layout.length() - 1) + "\n";
        return header.put(padded.getBytes(StandardCharsets.US_ASCII)).flip();
    }

    private ByteBuffer chunk(DatasetRecipe dataset, long first) {
        int lines = (int) Math.min(CHUNK_ROWS, rows - first);
        double[] row = new double[dataset.width()];
        ByteBuffer bytes =
                ByteBuffer.allocate(lines * row.length * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        var doubles = bytes.asDoubleBuffer();
        for (int i = 0; i < lines; i++) {
            dataset.fill(book.borrower(firstRow + first + i), row);
            doubles.put(row);
        }
        return bytes;
    }

    private static void writeAt(FileChannel file, long position, ByteBuffer bytes) {
        try {
            while (bytes.hasRemaining()) {
                file.write(bytes, position + bytes.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
