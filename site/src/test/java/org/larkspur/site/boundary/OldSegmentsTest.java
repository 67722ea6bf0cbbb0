package org.larkspur.site.boundary;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OldSegmentsTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(strings = {"log", "copy"})
    void oneThatIsDeletedIsBackBeforeAnythingMoreLeaves(String copy) throws IOException {
        try (BoundaryLog log = withSeveralSegments()) {
            Path oldest = new LogFolder(root.resolve(copy)).file(1);
            byte[] lines = Files.readAllBytes(oldest);
            Files.delete(oldest);

            Logs.append(log, 1);

            assertThat(oldest).hasBinaryContent(lines);
        }
    }

    @ParameterizedTest
    @CsvSource({"log, true", "log, false", "copy, true", "copy, false"})
    void oneThatIsCutOrChangedIsMendedByTheNextCheck(String copy, boolean cut) throws IOException {
        try (BoundaryLog log = withSeveralSegments()) {
            Path oldest = new LogFolder(root.resolve(copy)).file(1);
            byte[] lines = Files.readAllBytes(oldest);
            byte[] spoiled = Arrays.copyOf(lines, cut ? 100 : lines.length);
            spoiled[50] ^= 1;
            Files.write(oldest, spoiled);

            log.check(kept());

            assertThat(oldest).hasBinaryContent(lines);
        }
    }

    /** Its files are dated back, since a file system's clock may not tick between two steps of a test. */
    private BoundaryLog withSeveralSegments() throws IOException {
        BoundaryLog log =
                new BoundaryLog(Logs.SITE, root.resolve("log"), root.resolve("copy"), 2000, FileChannel::write);
        Logs.append(log, 20);
        for (Path copy : List.of(root.resolve("log"), root.resolve("copy"))) {
            Files.setLastModifiedTime(new LogFolder(copy).file(1), FileTime.fromMillis(0));
            Files.setLastModifiedTime(copy, FileTime.fromMillis(0));
        }
        log.check(kept());
        return log;
    }

    private KeptSegments kept() {
        return new KeptSegments(root.resolve("log"), root.resolve("copy"), List.of(), root);
    }
}
