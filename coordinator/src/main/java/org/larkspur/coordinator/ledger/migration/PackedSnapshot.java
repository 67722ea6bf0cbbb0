package org.larkspur.coordinator.ledger.migration;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.larkspur.algebra.Checksum;
import org.larkspur.coordinator.ledger.Document;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.LedgerEntry;
import org.larkspur.coordinator.ledger.LedgerFolder;
import org.larkspur.coordinator.ledger.ResultFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A snapshot of formats 1 to 3: one image of all rows, and the packs in which their documents lie. It is only read. */
final class PackedSnapshot {
    private static final Logger LOG = LoggerFactory.getLogger(PackedSnapshot.class);
    private static final Pattern IMAGE = Pattern.compile("(?:spare-)?image-(\\d+)-(\\d+)\\.json\\.gz");

    record Extent(String pack, long offset, int length, int checksum) {}

    record Row(Job job, Map<Document, List<Extent>> documents, long endedOnClock) {}

    /** @param rows the ended jobs in the order that they ended, then the others */
    record Image(long term, List<Row> rows, Map<String, byte[]> values, long clock) {}

    private final Path folder;
    private TermIndex lastEntry = TermIndex.INITIAL_VALUE;
    private Image image = new Image(0, List.of(), Map.of(), 0);
    private boolean damaged;

    /** Empty if the folder has no image, or no sound one. A lone coordinator wrote each image twice. */
    PackedSnapshot(Path folder) throws IOException {
        this.folder = folder;
        SortedMap<TermIndex, List<Path>> images = new TreeMap<>();
        for (Path file : LedgerFolder.list(folder, "")) {
            Matcher name = IMAGE.matcher(file.getFileName().toString());
            if (name.matches()) {
                images.computeIfAbsent(
                                TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))),
                                _ -> new ArrayList<>())
                        .add(file);
            }
        }
        for (Path file : images.isEmpty() ? List.<Path>of() : images.lastEntry().getValue()) {
            Optional<byte[]> json = unpack(Files.readAllBytes(file));
            damaged = json.isEmpty();
            if (!damaged) {
                image = LedgerEntry.JSON.readValue(json.get(), Image.class);
                lastEntry = images.lastKey();
                return;
            }
        }
    }

    TermIndex lastEntry() {
        return lastEntry;
    }

    Image image() {
        return image;
    }

    boolean isDamaged() {
        return damaged;
    }

    /** Without its recovery log, which a leader of this release could not carry on. */
    LooseJob read(Row row, ResultFiles files) throws IOException {
        LooseJob job = new LooseJob(row.job(), row.endedOnClock());
        for (Map.Entry<Document, List<Extent>> document : row.documents().entrySet()) {
            for (Extent extent : document.getKey() == Document.RECOVERY ? List.<Extent>of() : document.getValue()) {
                Optional<byte[]> bytes = read(extent);
                if (bytes.isPresent()) {
                    job.add(document.getKey(), bytes.get(), files);
                } else {
                    LOG.error(
                            "job {}: a piece of its {} is damaged on this disk",
                            row.job().id(),
                            document.getKey());
                    job.addLost(document.getKey(), extent.length());
                }
            }
        }
        return job;
    }

    /** Empty only for proven damage. A read that fails is thrown, to be tried again. */
    private Optional<byte[]> read(Extent extent) throws IOException {
        Path file = folder.resolve(extent.pack());
        byte[] bytes = new byte[extent.length()];
        if (bytes.length > 0) {
            if (Files.notExists(file) || Files.size(file) < extent.offset() + extent.length()) {
                return Optional.empty();
            }
            try (RandomAccessFile pack = new RandomAccessFile(file.toFile(), "r")) {
                pack.seek(extent.offset());
                pack.readFully(bytes);
            }
        }
        return Optional.of(bytes).filter(found -> Checksum.of(found) == extent.checksum());
    }

    private static Optional<byte[]> unpack(byte[] packed) {
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed))) {
            return Optional.of(in.readAllBytes());
        } catch (IOException unsound) {
            return Optional.empty();
        }
    }
}
