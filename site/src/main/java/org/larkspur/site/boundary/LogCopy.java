package org.larkspur.site.boundary;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Optional;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.FileStamp;
import org.larkspur.protocol.disk.PrivateFolder;

/** The growing end of one copy. What is written counts only once it is committed; until then it can be retracted. */
final class LogCopy implements AutoCloseable {
    /** The one call that a full disk breaks, passed in so that a test can fill the disk. */
    interface Disk {
        int write(FileChannel file, ByteBuffer bytes, long position) throws IOException;
    }

    private static final int READ_BYTES = 1 << 16;

    private final LogFolder folder;
    private final Disk disk;
    private FileChannel file;
    private long firstSeq;
    private Object identity;
    private long committed;
    private long written;
    private boolean inDoubt;
    private boolean disturbed;

    LogCopy(LogFolder folder, long firstSeq, Disk disk) throws IOException {
        this.folder = folder;
        this.disk = disk;
        open(firstSeq);
    }

    /** Continues in the file that starts at this line. */
    void open(long firstSeq) throws IOException {
        open(firstSeq, false);
    }

    /** The same, unless the open file is no longer in place. It may then be the only one that has its lines. */
    void rotateTo(long firstSeq) throws IOException {
        open(firstSeq, true);
    }

    private void open(long firstSeq, boolean rotating) throws IOException {
        PrivateFolder.forOwnerAndGroup(folder.path());
        Path path = folder.file(firstSeq);
        if (Files.notExists(path)) {
            Files.createFile(path);
        }
        // Asked first, so that a file which is replaced between the two calls counts as replaced.
        Object found = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
        if (rotating && !isInPlace()) {
            throw disturbance();
        }
        Durable.sync(folder.path());
        FileChannel next = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
        FileChannel last = file;
        committed = next.size();
        written = committed;
        inDoubt = false;
        disturbed = false;
        file = next;
        identity = found;
        this.firstSeq = firstSeq;
        if (last != null) {
            last.close();
        }
    }

    long firstSeq() {
        return firstSeq;
    }

    /** Whether a reader who opens the segment by its name gets this very file, and nobody has cut or extended it. */
    boolean isInPlace() {
        return !disturbed
                && FileStamp.of(folder.file(firstSeq))
                        .filter(stamp -> Objects.equals(stamp.identity(), identity) && stamp.size() == written)
                        .isPresent();
    }

    /** An open file keeps its lines even after it has been deleted. Empty if it does not have them all. */
    Optional<byte[]> committedBytes() {
        try {
            return Optional.of(read(0, Math.toIntExact(committed)));
        } catch (IOException cutOrStale) {
            return Optional.empty();
        }
    }

    long size() {
        return committed;
    }

    void write(byte[] lines) throws IOException {
        inDoubt = true;
        ByteBuffer bytes = ByteBuffer.wrap(lines);
        while (bytes.hasRemaining()) {
            written += disk.write(file, bytes, written);
        }
    }

    /** Returns only if what was written is on disk where an auditor will look for it. */
    void sync() throws IOException {
        file.force(false);
        // A write to a file that was cut just before leaves it at the right size, with zeros in place of its lines.
        if (!isInPlace() || (committed > 0 && read(committed - 1, 1)[0] != '\n')) {
            throw disturbance();
        }
    }

    void commit() {
        committed = written;
        inDoubt = false;
    }

    /** After a failed write or sync nothing is known of the uncommitted bytes, so they are cut off, never resumed. */
    void retract() throws IOException {
        if (inDoubt) {
            file.truncate(committed);
            written = committed;
            inDoubt = false;
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private IOException disturbance() {
        disturbed = true;
        return new IOException(folder.file(firstSeq) + " was replaced, cut or deleted");
    }

    private byte[] read(long position, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            // In pieces, since the channel takes as much memory outside the heap as it is asked to read.
            bytes.limit(Math.min(length, bytes.position() + READ_BYTES));
            if (file.read(bytes, position + bytes.position()) < 0) {
                throw new EOFException(folder.file(firstSeq) + " was cut");
            }
            bytes.limit(length);
        }
        return bytes.array();
    }
}
