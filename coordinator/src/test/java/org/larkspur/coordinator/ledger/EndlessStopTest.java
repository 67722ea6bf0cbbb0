package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.protocol.FatalErrors;

@Execution(ExecutionMode.CONCURRENT)
class EndlessStopTest {
    @Test
    void aLedgerThatNeverClosesEndsItsProcess(@TempDir Path folder) throws Exception {
        String java = ProcessHandle.current().info().command().orElseThrow();
        Path output = folder.resolve("output");
        Process node = new ProcessBuilder(
                        java,
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Stopping.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(node.waitFor(StopDeadline.LIMIT.multipliedBy(4))).isTrue();
            assertThat(node.exitValue()).isEqualTo(FatalErrors.EXIT_STATUS);
            assertThat(output).content().contains("The thread main is stuck");
        } finally {
            node.destroyForcibly();
        }
    }

    static final class Stopping {
        private Stopping() {}

        public static void main(String[] args) throws IOException {
            FatalErrors.install();
            Ledger ledger = new Coordinators(Path.of(args[0]), 1).leader().ledger;
            ledger.replica().own(new Semaphore(0)::acquireUninterruptibly);
            ledger.close();
        }
    }
}
