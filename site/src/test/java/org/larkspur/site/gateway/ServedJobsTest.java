package org.larkspur.site.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.site.policy.JobScript;

@Timeout(120)
class ServedJobsTest {
    @Test
    void theLogIsSparedOnlyUpToAJobThatIsNotNoted(@TempDir Path marks) throws Exception {
        Path position = marks.resolve("served-jobs-up-to");
        Path obstacle = Files.createFile(marks.resolve("served-jobs"));
        ServedJobs served = new ServedJobs(marks);
        served.note(
                new DataVersion("v1"),
                new AnalystId("ada"),
                JobScript.knownBy(Optional.empty()),
                new ServedJobs.Job(new JobId("job"), List.of()));

        served.logHasReached(60_000);
        Files.delete(obstacle);
        while (Files.notExists(position)) {
            served.retry();
            served.logHasReached(60_001);
            Thread.sleep(10);
        }

        assertThat(position).hasContent("60001");
    }
}
