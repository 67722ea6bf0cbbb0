package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.UserPrincipal;
import java.util.Arrays;
import org.larkspur.algebra.Sha256;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest revision of the {@link HighWaterMark} since this machine was started, kept in the temporary folder. It lets a
 * coordinator whose process alone has restarted prove that its disks were not put back meanwhile. A restore of those disks
 * leaves the receipt ahead of the mark, and a restore of the whole machine leaves one from an earlier boot.
 */
final class MarkReceipt implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(MarkReceipt.class);

    /** Of a process's start time, among the fields that follow its name in {@code /proc/PID/stat}. */
    private static final int START_TIME_FIELD = 19;

    /** Null if no receipt can be kept here. Not a channel, which an interrupt would close for good. */
    private RandomAccessFile file;

    private String boot;

    /** Two ledgers count their revisions apart, and may reach the same. */
    private volatile LedgerId ledger = LedgerId.FIRST;

    /** Keeps and confirms nothing, for a {@link RecoveryGuard} that has no peers to wait for. */
    MarkReceipt() {}

    MarkReceipt(Path markDir) {
        try {
            boot = thisBoot();
            ledger = LedgerId.storedIn(markDir).orElse(LedgerId.FIRST);
            file = open(fileFor(markDir), Files.getOwner(markDir.resolve(HighWaterMark.FILE)));
        } catch (IOException e) {
            LOG.warn(
                    "no receipt for the mark can be kept, so each start will wait for all coordinators: {}",
                    e.toString());
        }
    }

    static Path fileFor(Path markDir) throws IOException {
        byte[] name = markDir.toRealPath().toString().getBytes(StandardCharsets.UTF_8);
        return Path.of(System.getProperty("java.io.tmpdir"), "larkspur-mark-" + Sha256.hex(name));
    }

    /** A crash between a mark and its receipt leaves the mark one ahead, before anything was promised under it. */
    synchronized boolean confirms(long revision) throws IOException {
        if (file == null || file.length() != content(revision).length) {
            return false;
        }
        byte[] stored = new byte[(int) file.length()];
        file.seek(0);
        file.readFully(stored);
        return Arrays.equals(stored, content(revision)) || Arrays.equals(stored, content(revision - 1));
    }

    /** Not synced, since it counts for nothing after a loss of power. */
    synchronized void write(long revision) throws IOException {
        if (file != null) {
            file.seek(0);
            file.write(content(revision));
        }
    }

    /** A receipt that confirms the mark goes on doing so. The mark's lock keeps it from moving meanwhile. */
    void moveTo(LedgerId id, HighWaterMark mark) throws IOException {
        synchronized (mark) {
            boolean confirmed = !id.equals(ledger) && confirms(mark.revision());
            ledger = id;
            if (confirmed) {
                write(mark.revision());
            }
        }
    }

    void withdraw() throws IOException {
        write(Long.MIN_VALUE);
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private byte[] content(long revision) {
        return Sha256.begin()
                .digest((boot + " " + revision + (ledger.equals(LedgerId.FIRST) ? "" : " " + ledger))
                        .getBytes(StandardCharsets.UTF_8));
    }

    /** The file gets its full length at once, so that a folder which fills up later fails no write. */
    private RandomAccessFile open(Path path, UserPrincipal owner) throws IOException {
        if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            if (!Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(owner)) {
                throw new IOException(path + " belongs to another user");
            }
            if (Files.size(path) == content(0).length) {
                return new RandomAccessFile(path.toFile(), "rw");
            }
            Files.delete(path);
        }
        Files.write(path, new byte[content(0).length], StandardOpenOption.CREATE_NEW);
        return new RandomAccessFile(path.toFile(), "rw");
    }

    /** A container shares its host's boot id, but has a first process of its own. */
    private static String thisBoot() throws IOException {
        String first = Files.readString(Path.of("/proc/1/stat"), StandardCharsets.ISO_8859_1);
        return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                + first.substring(first.lastIndexOf(')') + 2).split(" ", -1)[START_TIME_FIELD];
    }
}
