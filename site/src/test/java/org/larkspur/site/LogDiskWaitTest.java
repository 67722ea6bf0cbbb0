package org.larkspur.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LogDiskWaitTest {
    @Test
    void namesASegmentThatCannotBeReadAndWaitsUntilNoneIsLeft(@TempDir Path log) throws Exception {
        Path segment = Files.createDirectory(log.resolve("1.jsonl"));
        CompletableFuture<String> warning = new CompletableFuture<>();
        FutureTask<Void> wait = new FutureTask<>(() -> {
            LogDiskWait.untilReadable(List.of(log.resolve("lost"), log), Duration.ofHours(1), warning::complete);
            return null;
        });
        Thread.startVirtualThread(wait);

        assertThat(warning.get()).startsWith(segment + " cannot be read");
        assertThat(wait).isNotDone();
        Files.delete(segment);
        wait.get();
    }
}
