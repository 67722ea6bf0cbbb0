package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.driver.DatasetNotPinned;
import org.larkspur.coordinator.driver.Driver;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.recovery.RecoveryLog;

/** A script that computes a dataset's name needs only the sites that hold what it reads. */
@Timeout(120)
class ComputedNameTest {
    @Test
    void onlyTheHoldersArePinned(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started();
                RecoveryLog log = new RecoveryLog()) {
            assertThat(total(world, "write(sum(read('loan' + $ending)[, 1]), 'total')", 1, log))
                    .isEqualTo(2 * TestSite.sum(0, 0));
            assertThat(log.versions()).containsOnlyKeys("lender-1", "lender-2");
        }
    }

    @Test
    void aNameThatTheDataDecideIsPinnedByTheNextAttempt(@TempDir Path root) throws Exception {
        String script = """
                if (sum(read('loans')[, 1] ^ 2) < 0) { start = 'loan'; end = 's' } else { start = 'bur'; end = 'eau' }
                write(sum(read(start + end)[, 1]), 'total')
                """;
        try (Simulation world = new Simulation(root).started();
                RecoveryLog first = new RecoveryLog();
                RecoveryLog second = new RecoveryLog()) {
            second.pinInstead(catchThrowableOfType(DatasetNotPinned.class, () -> total(world, script, 1, first))
                    .needed());

            assertThat(total(world, script, 2, second)).isEqualTo(TestSite.sum(0, 0));
        }
    }

    @Test
    void aLateAttemptDoesNotPinASiteThatIsDownAndThatItHasNotRead(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started();
                RecoveryLog log = new RecoveryLog()) {
            DatasetName extra = new DatasetName("extra");
            world.lender1.publish(extra, 0);
            world.cut("partner-3");
            world.advance(10);
            String script = """
                    if (sum(read('loans')[, 1] ^ 2) < 0) { start = 'loan'; end = 's' } else { start = 'ext'; end = 'ra' }
                    write(sum(read(start + end)[, 1]), 'total')
                    """;

            assertThat(catchThrowableOfType(DatasetNotPinned.class, () -> total(world, script, 5, log))
                            .needed())
                    .containsOnly(Questions.LOANS, extra);
        }
    }

    private static double total(Simulation world, String script, int attempt, RecoveryLog log) throws Exception {
        Submission job = new Submission(new AnalystId("ada"), script, new TreeMap<>(Map.of("ending", "s")));
        Driver driver = new Driver(world.hub());
        return world.finish(world.begin(
                        () -> driver.run(new AttemptId(new JobId("job"), attempt), job, RunOptions.DEFAULT, log)))
                .outputs()
                .getFirst()
                .value()
                .get(0, 0);
    }
}
