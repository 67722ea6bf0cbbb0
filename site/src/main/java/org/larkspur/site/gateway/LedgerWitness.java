package org.larkspur.site.gateway;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.Checksum;
import org.larkspur.protocol.codec.LedgerProgress;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers how far the leader's ledger has come, to tell a coordinator that starts. A job opens only once its acceptance is
 * on disk here, so a ledger that has forgotten the job cannot run it again. One sync covers all that was heard during the last.
 */
final class LedgerWitness implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerWitness.class);
    private static final int FIELD_BYTES = 2 * Long.BYTES;
    private static final int BYTES = FIELD_BYTES + Integer.BYTES;

    /** Not virtual threads, whose carriers may be judging tables for seconds, while every reply waits for this write. */
    private static final Executor WRITERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("ledger-witness").daemon().factory());

    private final Path file;
    private LedgerProgress progress = LedgerProgress.NONE;
    private CompletableFuture<Boolean> written = CompletableFuture.completedFuture(true);
    private boolean writeWaits;
    private boolean nameIsDurable;
    private boolean failing;
    private boolean closed;

    LedgerWitness(Path markFolder) {
        file = markFolder.resolve("ledger-progress");
        try {
            if (Files.exists(file)) {
                progress = decode(Arrays.copyOf(Files.readAllBytes(file), BYTES));
                // A process that was killed may have left it in the page cache only.
                written = CompletableFuture.completedFuture(false);
            }
        } catch (IOException e) {
            LOG.warn("{} is of no use until a leader has been heard: {}", file, e.getMessage());
        }
    }

    synchronized LedgerProgress progress() {
        return progress;
    }

    /** For the word of the leader that the site follows. Its term may be lower than the last one's, if the ledger was begun anew. */
    synchronized void hear(LedgerProgress said) {
        if (closed || said.equals(LedgerProgress.NONE) || (said.term() == progress.term() && !said.isAfter(progress))) {
            return;
        }
        progress = said;
        writeSoon();
    }

    /** Gives a call that waits until what has been heard so far is on disk, and says whether it is. */
    synchronized BooleanSupplier storing() {
        if (!closed && !written.getNow(true)) {
            writeSoon();
        }
        return written::join;
    }

    /** Waits for the last write, unless the disk has stalled. */
    @Override
    public void close() {
        CompletableFuture<Boolean> last;
        synchronized (this) {
            closed = true;
            last = written;
        }
        last.copy().completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
    }

    private void writeSoon() {
        if (!writeWaits) {
            writeWaits = true;
            written = written.thenApplyAsync(_ -> write(), WRITERS);
        }
    }

    /** The file is far smaller than a sector, so it is overwritten in place. */
    private boolean write() {
        byte[] content;
        synchronized (this) {
            writeWaits = false;
            content = encode(progress);
        }
        try {
            Files.write(file, content, StandardOpenOption.CREATE);
            Durable.sync(file);
            if (!nameIsDurable) {
                Durable.sync(file.getParent());
                nameIsDurable = true;
            }
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.error("No job opens here until {} can be written: {}", file, e.toString());
            }
            failing = true;
        }
        return !failing;
    }

    private static byte[] encode(LedgerProgress value) {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(value.term()).putLong(value.writes());
        return bytes.putInt(Checksum.of(Arrays.copyOf(bytes.array(), FIELD_BYTES)))
                .array();
    }

    private static LedgerProgress decode(byte[] bytes) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(bytes);
        LedgerProgress value = new LedgerProgress(fields.getLong(), fields.getLong());
        if (!Arrays.equals(encode(value), bytes)) {
            throw new IOException("it fails its checksum");
        }
        return value;
    }
}
