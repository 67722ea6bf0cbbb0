package org.larkspur.site.boundary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.larkspur.protocol.disk.Durable;

/** The growing end of one copy. What is written counts only once it is committed; until then it can be retracted. */
final class LogCopy implements AutoCloseable {
    /** The one call that a full disk breaks, passed in so that a test can fill the disk. */
    interface Disk {
        int write(FileChannel file, ByteBuffer bytes, long position) throws IOException;
    }

    private final LogFolder folder;
    private final Disk disk;
    private FileChannel file;
    private long committed;
    private long written;
    private boolean inDoubt;

    LogCopy(LogFolder folder, long firstSeq, Disk disk) throws IOException {
        this.folder = folder;
        this.disk = disk;
        open(firstSeq);
    }

    /** Continues in the file that starts at this line. */
    void open(long firstSeq) throws IOException {
        Durable.createFolder(folder.path());
        Path path = folder.file(firstSeq);
        FileChannel next = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        close();
        file = next;
        committed = next.size();
        written = committed;
        Durable.sync(folder.path());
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

    void sync() throws IOException {
        file.force(false);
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
        if (file != null) {
            file.close();
        }
    }
}
