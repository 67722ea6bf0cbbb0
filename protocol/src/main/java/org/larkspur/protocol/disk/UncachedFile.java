package org.larkspur.protocol.disk;

import static java.nio.file.StandardOpenOption.READ;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Reads what the disk holds, and not what the page cache remembers of a write. Where the file system has no such reads, it
 * reads as usual. For one thread.
 */
public final class UncachedFile implements Closeable {
    private static final int WINDOW_BYTES = 1 << 20;

    private final Path file;
    private final FileChannel channel;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer window =
            arena.allocate(WINDOW_BYTES, WINDOW_BYTES).asByteBuffer().limit(0);
    private long windowStart = -1;

    public UncachedFile(Path file) throws IOException {
        this.file = file;
        try {
            channel = open(file);
        } catch (IOException e) {
            arena.close();
            throw e;
        }
    }

    /** Throws unless the disk gives back exactly this. */
    public static void require(Path file, byte[] content) throws IOException {
        try (UncachedFile stored = new UncachedFile(file)) {
            if (Files.size(file) != content.length || !Arrays.equals(stored.read(0, content.length), content)) {
                throw new IOException(file + " does not read back as it was written");
            }
        }
    }

    public byte[] read(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; ) {
            int at = (int) ((offset + done) % WINDOW_BYTES);
            moveWindowTo(offset + done - at);
            int taken = Math.min(length - done, window.limit() - at);
            if (taken <= 0) {
                throw new EOFException(file + " ends before byte " + (offset + length));
            }
            window.get(at, bytes, done, taken);
            done += taken;
        }
        return bytes;
    }

    private void moveWindowTo(long start) throws IOException {
        if (start != windowStart) {
            windowStart = -1;
            channel.read(window.clear(), start);
            window.flip();
            windowStart = start;
        }
    }

    private static FileChannel open(Path file) throws IOException {
        try {
            if (WINDOW_BYTES % Files.getFileStore(file).getBlockSize() == 0) {
                return FileChannel.open(file, READ, ExtendedOpenOption.DIRECT);
            }
        } catch (IOException | UnsupportedOperationException _) {
            // If the file itself is at fault, the plain call says so.
        }
        return FileChannel.open(file, READ);
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            channel.close();
        }
    }
}
