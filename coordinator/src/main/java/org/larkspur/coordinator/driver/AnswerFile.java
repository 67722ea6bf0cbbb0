package org.larkspur.coordinator.driver;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.accuracy.ranges.AnswerStore;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt's temporary file of aggregates. It is made when first needed, and goes with the attempt or the process. */
final class AnswerFile implements AnswerStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AnswerFile.class);

    /** The ledger may be on the same disk. A file leaves this much free, and as much again as it holds. */
    private static final long BYTES_LEFT_FREE = 2L << 30;

    private final Path folder;
    private final long bytesLeftFree;
    private FileChannel file;
    private long end;
    private boolean failed;

    AnswerFile() {
        this(Path.of(System.getProperty("java.io.tmpdir")), BYTES_LEFT_FREE);
    }

    AnswerFile(Path folder, long bytesLeftFree) {
        this.bytesLeftFree = bytesLeftFree;
        this.folder = folder;
    }

    @Override
    public Optional<Supplier<Matrix>> put(Matrix answer) {
        if (failed || folder.toFile().getUsableSpace() < bytesLeftFree + end) {
            return Optional.empty();
        }
        long start = end;
        int rows = answer.rows();
        int cols = answer.cols();
        ByteBuffer bytes = ByteBuffer.allocate(Double.BYTES * rows * cols);
        bytes.asDoubleBuffer().put(answer.values());
        try {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile(folder, "larkspur-answers", null), READ, WRITE, DELETE_ON_CLOSE);
            }
            while (bytes.hasRemaining()) {
                end += file.write(bytes, end);
            }
            return Optional.of(() -> read(start, rows, cols));
        } catch (ClosedByInterruptException _) {
            throw cancelled();
        } catch (IOException e) {
            LOG.warn(
                    "a long job keeps its aggregates on the heap, since {} cannot be written: {}",
                    folder,
                    e.toString());
            failed = true;
            return Optional.empty();
        }
    }

    private Matrix read(long start, int rows, int cols) {
        ByteBuffer bytes = ByteBuffer.allocate(Double.BYTES * rows * cols);
        try {
            while (bytes.hasRemaining()) {
                if (file.read(bytes, start + bytes.position()) < 0) {
                    throw new EOFException();
                }
            }
        } catch (ClosedByInterruptException _) {
            throw cancelled();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read a job's aggregates back from " + folder, e);
        }
        double[] cells = new double[rows * cols];
        bytes.flip().asDoubleBuffer().get(cells);
        return new Matrix(rows, cols, cells);
    }

    private static LarkspurException cancelled() {
        return new LarkspurException(ErrorCode.CANCELLED, "the job was cancelled", "Submit it again to rerun it.");
    }

    @Override
    public void clear() {
        end = 0;
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            LOG.warn("cannot close a temporary file in {}: {}", folder, e.toString());
        }
    }
}
