package org.larkspur.site.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkMemoryTest {
    private final WorkMemory memory = new WorkMemory(0);
    private final List<Quota> caches =
            List.of(memory.tables, memory.findings, memory.auditSamples, memory.lastVerdicts);
    private final List<Quota> all = Stream.concat(
                    caches.stream(),
                    Stream.of(
                            memory.steps,
                            memory.largeSteps,
                            memory.unsent,
                            memory.lightConsumers,
                            memory.heavyConsumers,
                            memory.builds,
                            memory.smallChecks,
                            memory.maskedProducts))
            .toList();

    @Test
    void noMixTakesMoreThanTheWholeOrShutsOutARideOrABuild() {
        Random random = new Random(1);
        List<Runnable> givingBack = new ArrayList<>();
        for (int turn = 0; turn < 100_000; turn++) {
            Quota quota = all.get(random.nextInt(all.size()));
            long bytes = random.nextLong(1L << random.nextInt(10, 28));
            if (quota.tryTake(bytes)) {
                givingBack.add(() -> quota.giveBack(bytes));
            } else if (!givingBack.isEmpty()) {
                givingBack.remove(random.nextInt(givingBack.size())).run();
            }

            assertThat(memory.used()).isLessThanOrEqualTo(WorkMemory.BYTES);
            assertThat(memory.heavyConsumers.used() > 0 || fits(memory.heavyConsumers, WorkMemory.LARGEST_CONSUMER))
                    .isTrue();
            assertThat(memory.builds.used() > 0 || fits(memory.builds, WorkMemory.LARGEST_BUILD))
                    .isTrue();
        }
        givingBack.forEach(Runnable::run);
        assertThat(memory.used()).isZero();
    }

    @Test
    void fullCachesLeaveRoomForTheLargestStepOrMaskedProduct() {
        caches.forEach(cache -> assertThat(cache.tryTake(cache.limit())).isTrue());

        assertThat(memory.largeSteps.takeUpTo(WorkMemory.LARGEST_STEP, true)).isEqualTo(WorkMemory.LARGEST_STEP);
        memory.largeSteps.giveBack(WorkMemory.LARGEST_STEP);
        assertThat(fits(memory.maskedProducts, WorkMemory.LARGEST_MASKED_PRODUCT))
                .isTrue();
    }

    @Test
    void tablesThatAreBeingBuiltLeaveRoomForGradients() {
        for (Quota heavy : List.of(memory.heavyConsumers, memory.builds, memory.tables)) {
            while (heavy.tryTake(1 << 20)) {}
        }

        assertThat(memory.steps.tryTake(20 << 20)).isTrue();
        assertThat(memory.lightConsumers.tryTake(20 << 20)).isTrue();
    }

    @Test
    void aSiteThatIsFullStillRemembersEachAttemptsLastVerdicts() {
        while (memory.steps.tryTake(1 << 20) || memory.unsent.tryTake(1 << 20)) {}

        assertThat(memory.lastVerdicts.tryTake(1000 * 400 * Double.BYTES)).isTrue();
    }

    @Test
    void aLargeBudgetPaysForABurstsDescentsToShareAPassOnSixteenThreads(@TempDir Path spill) {
        long budget = 16L << 30;
        long descents = 80L * 16 * (1 << 19);
        RowMemory large = new RowMemory(budget, 0, spill);

        for (Quota consumers : List.of(large.work().lightConsumers, large.work().heavyConsumers)) {
            assertThat(consumers.tryTake(descents)).isTrue();
            while (consumers.tryTake(1 << 20)) {}
        }

        assertThat(large.work().used() + large.budget().limit()).isLessThanOrEqualTo(budget + WorkMemory.BYTES);
    }

    private static boolean fits(Quota quota, long bytes) {
        boolean fits = quota.tryTake(bytes);
        if (fits) {
            quota.giveBack(bytes);
        }
        return fits;
    }
}
