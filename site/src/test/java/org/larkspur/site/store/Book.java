package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A loan book whose cells follow from their keys. It is wide enough for the smallest segments, of 4,096 rows. */
final class Book {
    static final int COLS = 63;

    private Book() {}

    static double cell(long key, int col) {
        return (key * (col + 1)) % 1009;
    }

    /** A new folder under the root, with these rows of the dataset {@code loans}. */
    static Path folder(Path root, LongStream keys) throws IOException {
        Path folder = Files.createTempDirectory(Files.createDirectories(root), "book");
        String header =
                IntStream.range(0, COLS).mapToObj(col -> "c" + col).collect(Collectors.joining(",", "key,", "\n"));
        Files.writeString(
                folder.resolve("loans.csv"),
                keys.mapToObj(key -> IntStream.range(0, COLS)
                                .mapToObj(col -> Long.toString((long) cell(key, col)))
                                .collect(Collectors.joining(",", key + ",", "\n")))
                        .collect(Collectors.joining("", header, "")));
        return folder;
    }

    static void assertHolds(Snapshot snapshot, LongStream keys) {
        Table table = snapshot.tables().get(Disks.LOANS);
        double[] served = IntStream.range(0, table.blocks())
                .mapToObj(block -> table.block(block).toArray(ValueLayout.JAVA_DOUBLE))
                .flatMapToDouble(Arrays::stream)
                .toArray();
        double[] expected = keys.sorted()
                .boxed()
                .flatMapToDouble(key -> IntStream.range(0, COLS).mapToDouble(col -> cell(key, col)))
                .toArray();
        assertThat(Arrays.mismatch(served, expected)).as("the first wrong cell").isEqualTo(-1);
    }
}
