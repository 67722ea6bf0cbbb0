package org.larkspur.site.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ServedJobsFromLogTest {
    /** A named pipe stands for a file on a disk that does not answer. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anArchiveThatDoesNotAnswerHoldsUpNoStart(@TempDir Path root) throws Exception {
        Path marks = Files.createDirectory(root.resolve("marks"));
        Path archive = Files.createDirectory(root.resolve("archive"));
        Path segment = archive.resolve("000000000000000001.jsonl.gz");
        assertThat(new ProcessBuilder("mkfifo", segment.toString()).start().waitFor())
                .isZero();

        ServedJobsFromLog.run(Files.createDirectory(root.resolve("log")), marks);
        Thread reader = ServedJobsFromLog.readArchivesIfDue(List.of(archive), marks);

        assertThat(marks).isNotEmptyDirectory();
        Files.newOutputStream(segment).close();
        reader.join();
        assertThat(marks).isEmptyDirectory();
    }
}
