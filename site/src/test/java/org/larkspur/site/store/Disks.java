package org.larkspur.site.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.RowSource;

/** One site's folders under a test's root, and the data and accidents that tests put there. */
record Disks(Path root) {
    static final DatasetName LOANS = new DatasetName("loans");

    Path state() {
        return root.resolve("state");
    }

    Path marks() {
        return root.resolve("marks");
    }

    StoreSettings settings(Duration grace) throws IOException {
        Files.createDirectories(root);
        Secret shared = new Secret(Files.writeString(root.resolve("shared.key"), "known to all the sites"));
        Secret own = new Secret(Files.writeString(root.resolve("own.key"), "known only to " + root));
        return new StoreSettings(new SiteId("lender-01"), state(), marks(), shared, own, () -> 50, grace);
    }

    VersionArchive archive() throws IOException {
        return new VersionArchive(settings(Duration.ZERO));
    }

    SiteStore open(RowSource loans) throws IOException {
        return SiteStore.open(settings(Duration.ZERO), Map.of(LOANS, loans));
    }

    /** A folder with one more file: a hundred rows, of which each cell is the value given. */
    Path csv(String folder, String dataset, double value) throws IOException {
        Path path = Files.createDirectories(root.resolve(folder));
        Files.writeString(
                path.resolve(dataset + ".csv"),
                IntStream.range(0, 100)
                        .mapToObj(key -> key + "," + value + "\n")
                        .collect(Collectors.joining("", "key,a\n", "")));
        return path;
    }

    static Segment firstSegment(VersionArchive archive, Publication.Part part) {
        return archive.listOf(part.table()).orElseThrow().segments().getFirst();
    }

    List<Path> files(Path folder) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }

    /** Puts a copy of one folder in the place of another. */
    void copy(Path from, Path to) throws IOException {
        OrphanedFiles.delete(to, Set.of());
        for (Path file : files(from)) {
            Path target = to.resolve(from.relativize(file));
            Files.createDirectories(target.getParent());
            Files.copy(file, target);
        }
    }

    /** Two columns: the function of the key, and zero. */
    static RowSource rows(LongStream keyStream, LongToDoubleFunction cell) {
        long[] keys = keyStream.toArray();
        return new RowSource() {
            @Override
            public List<String> columns() {
                return List.of("a", "b");
            }

            @Override
            public void sendTo(Sink sink) throws IOException {
                for (long key : keys) {
                    sink.accept(key, new double[] {cell.applyAsDouble(key), 0}, 0);
                }
            }
        };
    }

    static double firstCell(Snapshot snapshot, String dataset) {
        return snapshot.tables().get(new DatasetName(dataset)).block(0).get(ValueLayout.JAVA_DOUBLE, 0);
    }

    static void flip(Path path, int offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            long position = Math.floorMod(offset, file.length());
            file.seek(position);
            int value = file.read();
            file.seek(position);
            file.write(value ^ 1);
        }
    }
}
