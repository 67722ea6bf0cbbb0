package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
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

/** The folder that holds the latest snapshot: one image of the {@link JobTable}, and the packs that it names. */
final class Snapshots implements StateMachineStorage {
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
        Optional<TermIndex> newest = files().stream()
                .map(file -> IMAGE.matcher(file.getFileName().toString()))
                .filter(Matcher::matches)
                .map(name -> TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .max(Comparator.naturalOrder());
        if (newest.isEmpty()) {
            keepOnly(Set.of());
            return JobTable.Image.EMPTY;
        }
        JobTable.Image image;
        try (InputStream in = new GZIPInputStream(Files.newInputStream(imageFile(newest.get())))) {
            image = LedgerEntry.JSON.readValue(in.readAllBytes(), JobTable.Image.class);
        }
        // Ratis does not sync the files of a snapshot that it receives.
        for (Path file : files()) {
            Durable.sync(file);
        }
        Durable.sync(folder.getParent());
        adopt(newest.get(), image);
        return image;
    }

    /** The packs must have been sealed. */
    void save(TermIndex lastEntry, JobTable.Image image) throws IOException {
        Path draft = folder.resolve("draft");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(draft), 1 << 16)) {
            LedgerEntry.JSON.writeValue(out, image);
        }
        Durable.move(draft, imageFile(lastEntry));
        adopt(lastEntry, image);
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
        Map<Path, Long> lengths = image.rows().stream()
                .flatMap(JobTable.Row::extents)
                .collect(Collectors.toMap(
                        extent -> folder.resolve(extent.pack()),
                        extent -> extent.offset() + extent.length(),
                        Math::max));
        // Files are sent in this order, so those that the next snapshot may delete come first.
        SequencedSet<Path> needed = new LinkedHashSet<>();
        for (Map.Entry<Path, Long> pack : lengths.entrySet()) {
            if (PackFiles.isRecovery(pack.getKey().getFileName().toString())) {
                // Its loss costs a job some time, and must not stop the ledger.
                if (Files.exists(pack.getKey())) {
                    needed.addFirst(pack.getKey());
                }
            } else if (Files.size(pack.getKey()) < pack.getValue()) {
                throw new IOException(pack.getKey() + " has been cut short");
            } else {
                needed.addLast(pack.getKey());
            }
        }
        needed.addFirst(imageFile(lastEntry));
        Durable.sync(folder);
        latest = new FileListSnapshotInfo(
                needed.stream().map(file -> new FileInfo(file, null)).toList(), lastEntry);
        keepOnly(needed);
    }

    private void keepOnly(Set<Path> needed) throws IOException {
        for (Path file : files()) {
            if (!needed.contains(file)) {
                Files.delete(file);
            }
        }
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }

    private Path imageFile(TermIndex lastEntry) {
        return folder.resolve("image-%d-%d.json.gz".formatted(lastEntry.getTerm(), lastEntry.getIndex()));
    }
}
