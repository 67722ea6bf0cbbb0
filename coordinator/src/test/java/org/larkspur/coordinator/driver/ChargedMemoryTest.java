package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.IdentityHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.larkspur.language.value.MemoryAccount;

/** What one analyst could hold in each of hundreds of running jobs. */
class ChargedMemoryTest {
    private static final String LONG = "s = 0\n" + ("s = s" + " + s".repeat(400) + "\n").repeat(100) + "B = sum(X)";

    /** Measured, at 280 bytes for each sum. */
    private static final long CELLS_OF_THE_LONG_SCRIPT = 400 * 100 * 280 / Double.BYTES;

    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("X", table(2, (row, _) -> row));
    private final Scripts scripts = new Scripts(consortium, "X = read('X')\n");
    private final Map<Object, Long> parts = new IdentityHashMap<>();
    private final ScopedValue.Carrier job = ScopedValue.where(MemoryAccount.OF_JOB, parts::put);
    private long heldDuringATrip;

    @Test
    void aCompiledScriptIsChargedWhileItRuns() throws InterruptedException {
        run(LONG);

        assertThat(heldDuringATrip).isGreaterThan(CELLS_OF_THE_LONG_SCRIPT);
    }

    @Test
    void andWhileItIsExplained() {
        job.run(() -> new Driver(consortium).explain(scripts.submission(LONG), Scripts.STEPPED));

        assertThat(held()).isGreaterThan(CELLS_OF_THE_LONG_SCRIPT);
    }

    @Test
    void aMatrixIsChargedIfAllTheRunningJobsCouldFillTheHeapWithItsLike() throws InterruptedException {
        long cells = Runtime.getRuntime().maxMemory() / 4000 / Double.BYTES;

        run("W = rand(rows = %d, cols = 1, seed = 1); s = sum(X); if (s > 0) B = sum(W) * s".formatted(cells));

        assertThat(heldDuringATrip).isGreaterThanOrEqualTo(cells);
    }

    /** The loop is answered from one table, so the rewrites keep each turn's coefficients, in each of three runs. */
    @Test
    void whatTheRewritesOfARunningJobRememberIsCharged() throws InterruptedException {
        int turns = 40;
        int cellsOfW = 2 * 5000;
        String loop = "W = matrix(0.1, 2, 5000); for (i in 1:%d) W = W - t(X) %%*%% (X %%*%% W - 1) / 1e10; B = sum(W)";

        long[] mostAfterPlanning = {0};
        MemoryAccount account = (part, cells) -> {
            parts.put(part, cells);
            mostAfterPlanning[0] = consortium.received.isEmpty() ? 0 : Math.max(mostAfterPlanning[0], held());
        };

        var _ = ScopedValue.where(MemoryAccount.OF_JOB, account).call(() -> scripts.run(loop.formatted(turns)));

        assertThat(mostAfterPlanning[0]).isGreaterThan(3L * turns * cellsOfW);
    }

    private void run(String script) throws InterruptedException {
        consortium.beforeEachTrip = () -> heldDuringATrip = Math.max(heldDuringATrip, held());
        var _ = job.call(() -> scripts.run(script));
    }

    private long held() {
        return parts.values().stream().mapToLong(Long::longValue).sum();
    }
}
