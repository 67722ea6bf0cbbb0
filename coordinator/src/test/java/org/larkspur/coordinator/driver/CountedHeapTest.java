package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.language.value.MemoryAccount;

/** Holds what a job is charged against what the heap really has, for the kinds of script that take much memory. */
@Isolated
class CountedHeapTest {
    private static final int COLUMNS = 300;

    /** Parts under 1 MiB are not charged, and the sites of this test live in the same heap. */
    private static final long UNCHARGED_BYTES = 32 << 20;

    private static final long BYTES_ALLOCATED_BETWEEN_LOOKS = 64 << 20;

    private final Random random = new Random(1);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(COLUMNS, (_, _) -> random.nextGaussian()))
            .atLenders("y", table(1, (_, _) -> random.nextGaussian()));
    private final Scripts scripts = new Scripts(consortium, "X = read('X'); y = read('y'); n = ncol(X)\n");
    private final Map<Object, Long> parts = new IdentityHashMap<>();
    private long liveBefore;
    private long allocatedAtLastLook;
    private long mostUncharged;
    private int looks;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for (j in 1:10) { w = t(X) %*% (y + X[, j]); s = X %*% (w / sqrt(sum(w ^ 2)));"
                        + " B = t(X) %*% s / sum(s ^ 2); X = X - s %*% t(B) }",
                "for (j in 1:12) { X = X %*% (diag(matrix(1, n, 1)) + 0.001); B = colSums(X * X) }",
                "W = matrix(0.01, n, n); for (j in 1:12) W = W - t(X) %*% (X %*% W - X) / 1e4; B = sum(W)",
                "for (j in 1:60) { X = (X - 0.01 * colMeans(X)) * 1.01; B = colSums(X * X) }",
                "B = 0; for (j in 1:12) { Z = X %*% rand(rows = n, cols = n, seed = j); B = B + sum(Z[, 1:j] ^ 2) }",
                "G = t(X) %*% X; for (j in 1:12) G = cbind(G, G[, 1:n] + j); B = sum(G * mean(y))"
            })
    void aJobHoldsLittleMoreThanItIsCharged(String script) throws InterruptedException {
        liveBefore = liveBytes();
        MemoryAccount account = (part, cells) -> {
            parts.put(part, cells);
            look();
        };

        var _ = ScopedValue.where(MemoryAccount.OF_JOB, account).call(() -> scripts.run(script));

        assertThat(looks).isPositive();
        assertThat(mostUncharged).isLessThan(UNCHARGED_BYTES);
    }

    private void look() {
        long allocated = ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
        if (allocated - allocatedAtLastLook > BYTES_ALLOCATED_BETWEEN_LOOKS) {
            allocatedAtLastLook = allocated;
            consortium.forget();
            long charged = Double.BYTES
                    * parts.values().stream().mapToLong(Long::longValue).sum();
            mostUncharged = Math.max(mostUncharged, liveBytes() - liveBefore - charged);
            looks++;
        }
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
