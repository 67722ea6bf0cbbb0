package org.larkspur.coordinator.ledger;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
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
import java.util.stream.Stream;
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
import org.larkspur.protocol.disk.UncachedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The folder that holds the latest snapshot: one image of the {@link JobTable}, and the packs that it names. */
final class Snapshots implements StateMachineStorage {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
    private static final Pattern IMAGE = Pattern.compile("image-(\\d+)-(\\d+)\\.json\\.gz");

    private static final String SPARE = "spare-";

    private final boolean keepsSpare;
    private Path folder;
    private volatile SnapshotInfo latest;

    /** @param keepsSpare whether to write each image twice, for want of a peer that could replace a damaged one */
    Snapshots(boolean keepsSpare) {
        this.keepsSpare = keepsSpare;
    }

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
        return newestIn(folder, "");
    }

    private static Optional<TermIndex> newestIn(Path folder, String prefix) throws IOException {
        return LedgerFolder.list(folder, prefix + "image-").stream()
                .map(file -> IMAGE.matcher(file.getFileName().toString().substring(prefix.length())))
                .filter(Matcher::matches)
                .map(name -> TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .max(Comparator.naturalOrder());
    }

    /** An image that passes its checksum and is not understood is not damaged: another release may have written it. */
    static JobTable.Image readImage(Path folder, TermIndex lastEntry) throws IOException {
        return LedgerEntry.JSON.readValue(unpack(imageFile(folder, lastEntry)), JobTable.Image.class);
    }

    private static byte[] unpack(Path file) throws IOException {
        byte[] packed = Files.readAllBytes(file);
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new DamagedLedger(file.getFileName() + " is unsound (" + e.getMessage() + ")");
        }
    }

    /** If just one of the newest image and its spare is sound, it replaces the other. */
    static void mendImage(Path folder) throws IOException {
        Optional<TermIndex> newest = Stream.concat(newestIn(folder).stream(), newestIn(folder, SPARE).stream())
                .max(Comparator.naturalOrder());
        if (newest.isPresent()) {
            Path image = imageFile(folder, newest.get());
            Path spare = spareOf(image);
            if (isSound(image)) {
                if (!isSound(spare)) {
                    Durable.copy(image, spare);
                }
            } else if (isSound(spare)) {
                LOG.error("{} is missing or damaged, and is restored from its spare", image);
                Durable.copy(spare, image);
            }
        }
    }

    /** A bad sector shows as a read that fails. */
    private static boolean isSound(Path image) {
        try {
            unpack(image);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static Path spareOf(Path image) {
        return image.resolveSibling(SPARE + image.getFileName());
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
        byte[] packed = pack(image);
        if (keepsSpare) {
            write(spareOf(imageFile(folder, lastEntry)), packed);
        }
        write(imageFile(folder, lastEntry), packed);
        adopt(lastEntry, image);
    }

    static void writeImage(Path folder, TermIndex lastEntry, JobTable.Image image) throws IOException {
        write(imageFile(folder, lastEntry), pack(image));
    }

    private static byte[] pack(JobTable.Image image) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed, 1 << 16)) {
            LedgerEntry.JSON.writeValue(out, image);
        }
        return packed.toByteArray();
    }

    /** It gets its name only once the disk has given it back. */
    private static void write(Path file, byte[] packed) throws IOException {
        Path draft = Files.write(file.resolveSibling("draft"), packed);
        Durable.sync(draft);
        UncachedFile.require(draft, packed);
        Durable.move(draft, file);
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
        needed.add(spareOf(imageFile(folder, lastEntry)));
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
