package org.larkspur.site.store;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.commons.io.IOUtils;
import org.larkspur.algebra.id.DatasetName;

/** Counts the rows that a new table drops, adds and changes, in the columns that the old one has too. */
record RowCounts(TableDirectory directory, TableRestorer restorer) {
    private static final int ROWS_A_BUCKET = 1 << 18;
    private static final int MOST_BUCKETS = 512;

    Fingerprints.Changes between(SegmentedTable before, SegmentedTable after, DatasetName dataset) throws IOException {
        List<String> common = after.schema().names().stream()
                .filter(before.schema().names()::contains)
                .toList();
        boolean alike = before.schema().equals(after.schema());
        List<Path> old = alike
                ? restorer.fingerprintsOf(before.list().without(after.list()), dataset)
                : narrowed(before, common);
        List<Path> fresh =
                alike ? restorer.fingerprintsOf(after.list().without(before.list()), dataset) : narrowed(after, common);
        if (before.hasKeys() && after.hasKeys()) {
            return Fingerprints.changes(old, fresh);
        }
        long dropped = unmatched(old, fresh);
        return new Fingerprints.Changes(dropped, after.rows() - before.rows() + dropped, 0);
    }

    /** The fingerprints of some of a table's columns. The file goes with the other drafts, once the publication is over. */
    List<Path> narrowed(SegmentedTable table, List<String> columns) throws IOException {
        Path file = Files.createTempFile(directory.draftFolder(), "common", ".rows");
        Fingerprints.writeFor(new StoredRows(table.files()), columns, file);
        return List.of(file);
    }

    /** Without keys a row is known by its cells alone, wherever it stands. */
    private long unmatched(List<Path> old, List<Path> fresh) throws IOException {
        int count = Math.clamp(Math.ceilDiv(Fingerprints.rowsOf(old), ROWS_A_BUCKET), 1, MOST_BUCKETS);
        List<Path> before = buckets(old, count);
        List<Path> after = buckets(fresh, count);
        long unmatched = 0;
        for (int bucket = 0; bucket < count; bucket++) {
            Map<Long, Long> left = new HashMap<>();
            read(before.get(bucket), hash -> left.merge(hash, 1L, Long::sum));
            read(after.get(bucket), hash -> left.computeIfPresent(hash, (_, rows) -> rows == 1 ? null : rows - 1));
            unmatched += left.values().stream().mapToLong(Long::longValue).sum();
        }
        return unmatched;
    }

    /** Shares the rows' hashes out among files that each fit in memory. */
    private List<Path> buckets(List<Path> fingerprints, int count) throws IOException {
        List<Path> files = new ArrayList<>();
        DataOutputStream[] buckets = new DataOutputStream[count];
        try {
            for (int bucket = 0; bucket < count; bucket++) {
                files.add(Files.createTempFile(directory.draftFolder(), "bucket", ".hashes"));
                buckets[bucket] =
                        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(files.getLast())));
            }
            Fingerprints.shareOut(fingerprints, buckets);
        } finally {
            IOUtils.close(buckets);
        }
        return files;
    }

    private static void read(Path bucket, LongConsumer hashes) throws IOException {
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(bucket)))) {
            for (long left = Files.size(bucket) / Long.BYTES; left > 0; left--) {
                hashes.accept(in.readLong());
            }
        }
    }
}
