package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.larkspur.algebra.Checksum;
import org.larkspur.algebra.id.JobId;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.UncachedFile;

/**
 * The documents of all jobs, appended to a few large files. A snapshot seals the open pack and then simply names the
 * packs, so a result is written once however many snapshots it outlives.
 *
 * <p>A pack is deleted only once nothing in it is needed. So each job's recovery log has packs of its own, which no
 * long-lived result keeps on the disk.
 *
 * <p>Appending does not sync: until the next snapshot the Raft log holds the same bytes, and a restart replays it.
 */
final class PackFiles implements Closeable {
    private static final String PREFIX = "pack-";

    private static final String RECOVERY_PREFIX = "recovery-";

    private final Path folder;
    private final Map<JobId, String> openRecovery = new HashMap<>();
    private final List<Extent> appended = new ArrayList<>();
    private String openName;
    private RandomAccessFile open;

    PackFiles(Path folder) {
        this.folder = folder;
    }

    Extent append(byte[] bytes) throws IOException {
        if (open == null) {
            openName = PREFIX + UUID.randomUUID();
            open = new RandomAccessFile(path(openName).toFile(), "rw");
        }
        Extent extent = new Extent(openName, open.getFilePointer(), bytes.length, Checksum.of(bytes));
        open.write(bytes);
        appended.add(extent);
        return extent;
    }

    /** What has been appended since the last call, but for recovery logs. */
    List<Extent> takeAppended() {
        List<Extent> taken = List.copyOf(appended);
        appended.clear();
        return taken;
    }

    /** Those of one sealed pack's extents that the disk itself does not give back as they were written. */
    List<Extent> unsoundOnDisk(List<Extent> extents) throws IOException {
        List<Extent> unsound = new ArrayList<>();
        if (!extents.isEmpty()) {
            try (UncachedFile pack = new UncachedFile(path(extents.getFirst().pack()))) {
                for (Extent extent : extents) {
                    try {
                        if (!extent.matches(pack.read(extent.offset(), extent.length()))) {
                            unsound.add(extent);
                        }
                    } catch (IOException unreadable) {
                        unsound.add(extent);
                    }
                }
            }
        }
        return unsound;
    }

    Extent appendRecovery(JobId job, byte[] bytes) throws IOException {
        String name = openRecovery.computeIfAbsent(job, _ -> RECOVERY_PREFIX + UUID.randomUUID());
        try (RandomAccessFile pack = new RandomAccessFile(path(name).toFile(), "rw")) {
            Extent extent = new Extent(name, pack.length(), bytes.length, Checksum.of(bytes));
            pack.seek(extent.offset());
            pack.write(bytes);
            return extent;
        }
    }

    /** Deletes what no snapshot names yet. The next snapshot deletes the rest. */
    void dropRecovery(JobId job) throws IOException {
        String name = openRecovery.remove(job);
        if (name != null) {
            Files.deleteIfExists(path(name));
        }
    }

    static boolean isRecovery(String pack) {
        return pack.startsWith(RECOVERY_PREFIX);
    }

    /** Safe on any thread. */
    byte[] read(Extent extent) throws IOException {
        byte[] bytes = new byte[extent.length()];
        try (RandomAccessFile pack = new RandomAccessFile(path(extent.pack()).toFile(), "r")) {
            pack.seek(extent.offset());
            pack.readFully(bytes);
        }
        if (Checksum.of(bytes) != extent.checksum()) {
            throw new IOException(path(extent.pack()) + " is damaged at byte " + extent.offset());
        }
        return bytes;
    }

    /** Puts back the bytes that an extent had. Safe on any thread. */
    void overwrite(Extent extent, byte[] bytes) throws IOException {
        try (RandomAccessFile pack = new RandomAccessFile(path(extent.pack()).toFile(), "rw")) {
            pack.seek(extent.offset());
            pack.write(bytes);
            pack.getFD().sync();
        }
    }

    /** Makes all that has been appended durable, and leaves its file unchanged from now on. */
    void seal() throws IOException {
        if (open != null) {
            open.getFD().sync();
        }
        for (String name : openRecovery.values()) {
            if (Files.exists(path(name))) {
                Durable.sync(path(name));
            }
        }
        close();
    }

    Path path(String pack) {
        return folder.resolve(pack);
    }

    @Override
    public void close() throws IOException {
        openRecovery.clear();
        appended.clear();
        if (open != null) {
            open.close();
            open = null;
        }
    }
}
