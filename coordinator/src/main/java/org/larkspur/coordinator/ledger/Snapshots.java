package org.larkspur.coordinator.ledger;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The folder that holds the latest snapshot: one image of the {@link JobTable}, and the packs that it names. */
final class Snapshots implements StateMachineStorage {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
    private static final Pattern IMAGE = Pattern.compile("image-(\\d+)-(\\d+)\\.json\\.gz");

    private Path folder;
    private volatile SnapshotInfo latest;

    @Override
    public void init(RaftStorage storage) throws IOException {
        folder = Files.createDirectories(
                storage.getStorageDir().getStateMachineDir().toPath());
    }

    Path folder() {
        return folder;
    }

    /** Reads the newest image, which the leader may have just sent, and deletes whatever it does not name. */
    JobTable.Image load() throws IOException {
        Optional<TermIndex> newest = newestIn(folder);
        if (newest.isEmpty()) {
            keepOnly(Set.of());
            return JobTable.Image.EMPTY;
        }
        JobTable.Image image = readImage(folder, newest.get());
        sync(folder);
        adopt(newest.get(), image);
        return image;
    }

    static Optional<TermIndex> newestIn(Path folder) throws IOException {
        return LedgerFolder.list(folder, "image-").stream()
                .map(file -> IMAGE.matcher(file.getFileName().toString()))
                .filter(Matcher::matches)
                .map(name -> TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .max(Comparator.naturalOrder());
    }

    /** An image that passes its checksum and is not understood is not damaged: another release may have written it. */
    static JobTable.Image readImage(Path folder, TermIndex lastEntry) throws IOException {
        Path file = imageFile(folder, lastEntry);
        byte[] packed = Files.readAllBytes(file);
        byte[] json;
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed))) {
            json = in.readAllBytes();
        } catch (IOException e) {
            throw new DamagedLedger(file.getFileName() + " is unsound (" + e.getMessage() + ")");
        }
        return LedgerEntry.JSON.readValue(json, JobTable.Image.class);
    }

    static void requireWholePacks(Path folder, JobTable.Image image) throws IOException {
        for (Map.Entry<Path, Long> pack : packLengths(folder, image).entrySet()) {
            if (!isRecovery(pack.getKey()) && sizeOf(pack.getKey()) < pack.getValue()) {
                throw new DamagedLedger(pack.getKey().getFileName() + " is missing, or has been cut short");
            }
        }
    }

    /** Makes a snapshot durable, and its folder's name too, before anything is deleted in its favour. */
    static void sync(Path folder) throws IOException {
        for (Path file : LedgerFolder.list(folder, "")) {
            Durable.sync(file);
        }
        Durable.sync(folder);
        Durable.sync(folder.getParent());
    }

    /** The packs must have been sealed. */
    void save(TermIndex lastEntry, JobTable.Image image) throws IOException {
        writeImage(folder, lastEntry, image);
        adopt(lastEntry, image);
    }

    static void writeImage(Path folder, TermIndex lastEntry, JobTable.Image image) throws IOException {
        Path draft = folder.resolve("draft");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(draft), 1 << 16)) {
            LedgerEntry.JSON.writeValue(out, image);
        }
        Durable.move(draft, imageFile(folder, lastEntry));
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        return latest;
    }

    @Override
    public void format() {}

    /** Saving a snapshot has removed the one before. */
    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}

    private void adopt(TermIndex lastEntry, JobTable.Image image) throws IOException {
        // Files are sent in this order, so those that the next snapshot may delete come first.
        SequencedSet<Path> needed = new LinkedHashSet<>();
        for (Map.Entry<Path, Long> pack : packLengths(folder, image).entrySet()) {
            if (isRecovery(pack.getKey())) {
                // Its loss costs a job some time, and must not stop the ledger.
                if (Files.exists(pack.getKey())) {
                    needed.addFirst(pack.getKey());
                }
            } else {
                if (sizeOf(pack.getKey()) < pack.getValue()) {
                    pad(pack.getKey(), pack.getValue());
                }
                needed.addLast(pack.getKey());
            }
        }
        needed.addFirst(imageFile(folder, lastEntry));
        Durable.sync(folder);
        latest = new FileListSnapshotInfo(
                needed.stream().map(file -> new FileInfo(file, null)).toList(), lastEntry);
        keepOnly(needed);
    }

    /** The pieces that it has lost then fail their checksums like any others, and the rest can be read. */
    private static void pad(Path pack, long length) throws IOException {
        LOG.error("{} is missing, or has been cut short", pack);
        try (RandomAccessFile file = new RandomAccessFile(pack.toFile(), "rw")) {
            file.setLength(length);
        }
    }

    static Map<Path, Long> packLengths(Path folder, JobTable.Image image) {
        return image.rows().stream()
                .flatMap(JobTable.Row::extents)
                .collect(Collectors.toMap(
                        extent -> folder.resolve(extent.pack()),
                        extent -> extent.offset() + extent.length(),
                        Math::max));
    }

    private static boolean isRecovery(Path pack) {
        return PackFiles.isRecovery(pack.getFileName().toString());
    }

    private static long sizeOf(Path pack) throws IOException {
        try {
            return Files.size(pack);
        } catch (NoSuchFileException _) {
            return -1;
        }
    }

    private void keepOnly(Set<Path> needed) throws IOException {
        for (Path file : LedgerFolder.list(folder, "")) {
            if (!needed.contains(file)) {
                Files.delete(file);
            }
        }
    }

    static Path imageFile(Path folder, TermIndex lastEntry) {
        return folder.resolve("image-%d-%d.json.gz".formatted(lastEntry.getTerm(), lastEntry.getIndex()));
    }
}
