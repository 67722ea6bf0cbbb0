package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WideAppendTest {
    /** A block's cells then take 125 MiB. */
    private static final int COLS = 16_000;

    @Test
    void anAppendAndARepairTakeLessOfTheSitesHeapThanOneBlock(@TempDir Path root) throws Exception {
        for (int first = 0; first < 2; first++) {
            Files.writeString(
                    Files.createDirectory(root.resolve("month" + first)).resolve("loans.csv"),
                    IntStream.iterate(first, key -> key < 140, key -> key + 2)
                            .mapToObj(key -> key + ("," + key % 7).repeat(COLS) + "\n")
                            .collect(Collectors.joining(
                                    "",
                                    IntStream.range(0, COLS)
                                            .mapToObj(col -> "c" + col)
                                            .collect(Collectors.joining(",", "key,", "\n")),
                                    "")));
        }
        Process site = ChildJvm.start(
                WideAppendTest.class,
                List.of("-Xms120m", "-Xmx120m", "--add-modules=jdk.incubator.vector"),
                List.of(root.toString()),
                root);

        assertThat(new String(site.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("70 rows before, 140 now");
        assertThat(site.waitFor()).isZero();
    }

    /** The site. */
    static void main(String[] arguments) throws IOException {
        System.setErr(System.out);
        Disks disks = new Disks(Path.of(arguments[0]));
        try (SiteStore store =
                SiteStore.open(disks.settings(Duration.ZERO), disks.root().resolve("month0"))) {
            System.out.println(store.append(disks.root().resolve("month1")).summary());
            VersionArchive archive = disks.archive();
            Files.delete(archive.fingerprints(
                    Disks.firstSegment(archive, archive.history().getFirst()).id()));
            store.keysOf(store.current().version(), Disks.LOANS, 0, 140);
        }
    }
}
