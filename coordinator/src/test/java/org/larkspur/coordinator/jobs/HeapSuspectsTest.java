package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;

class HeapSuspectsTest {
    private static final JobId INNOCENT = new JobId("innocent");
    private static final JobId CULPRIT = new JobId("culprit");

    private final JobMemory memory = new JobMemory(6400, 6400, () -> 0);

    @TempDir
    Path marks;

    @Test
    void aJobThatEndsTheProcessIsBarredAfterFourStarts() {
        for (int start = 1; start <= 4; start++) {
            HeapSuspects suspects = new HeapSuspects(marks);
            assertThat(suspects.isToBlame(CULPRIT)).isFalse();
            suspects.begin(CULPRIT, account());
            if (!suspects.isSuspect(INNOCENT)) {
                suspects.begin(INNOCENT, account());
            }
            suspects.died(new OutOfMemoryError());
            suspects.died(new OutOfMemoryError());
        }

        assertThat(new HeapSuspects(marks).isToBlame(CULPRIT)).isTrue();
        assertThat(new HeapSuspects(marks).isSuspect(INNOCENT)).isFalse();
    }

    @Test
    void aJobThatKeepsTheHeapFullIsSuspendedBeforeTheOneThatMeetsTheErrorIsBlamed() {
        HeapSuspects suspects = new HeapSuspects(marks);
        JobMemory.Account culprits = account();
        suspects.begin(CULPRIT, culprits);

        for (int time = 0; time < 2; time++) {
            suspects.begin(INNOCENT, account());
            assertThat(suspects.metAFullHeap(INNOCENT)).isFalse();
        }

        assertThatRuntimeException().isThrownBy(culprits::giveWayIfAsked);
    }

    /** A full heap often ends the leader term, which interrupts its jobs, and then the process. */
    @Test
    void theBlameOutlivesTheProcessThoughTheJobWasInterrupted() {
        HeapSuspects suspects = new HeapSuspects(marks);
        suspects.begin(CULPRIT, account());

        Thread.currentThread().interrupt();
        suspects.metAFullHeap(CULPRIT);

        assertThat(Thread.interrupted()).isTrue();
        assertThat(new HeapSuspects(marks).isToBlame(CULPRIT)).isTrue();
    }

    @Test
    void oneFullHeapCountsOnceHoweverManyJobsMeetIt() {
        HeapSuspects suspects = new HeapSuspects(marks);
        List<JobId> jobs = List.of(INNOCENT, CULPRIT, new JobId("third"));
        jobs.forEach(job -> suspects.begin(job, account()));

        assertThat(jobs).noneMatch(suspects::metAFullHeap).noneMatch(suspects::isSuspect);
    }

    @Test
    void twoSuspectsDoNotRunTogetherButOtherJobsRunBesideOne() throws InterruptedException {
        Runnable giveUp = () -> {
            throw new IllegalStateException("waits");
        };
        JobMemory.Account first = account();
        JobMemory.Account second = account();
        first.setSuspect(true);
        second.setSuspect(true);

        assertThat(first.run(() -> "ran", () -> {}, giveUp)).isEqualTo("ran");
        assertThatRuntimeException()
                .isThrownBy(() -> second.run(() -> "ran", () -> {}, giveUp))
                .withMessage("waits");
        assertThatNoException().isThrownBy(() -> account().hold("matrix", 100));
    }

    private JobMemory.Account account() {
        return memory.open(new AnalystId("ada"), () -> 0);
    }
}
