package org.larkspur.site.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;

class AdmissionTest {
    private static final long MIB = 1 << 20;
    private static final long SECOND = Duration.ofSeconds(1).toNanos();
    private static final Admission.Need GRADIENT = work(MIB / 8);
    private static final Admission.Need LARGEST = work(WorkMemory.LARGEST_STEP);
    private static final Admission.Need VECTOR = new Admission.Need(1024, 30, false, Map.of());

    private final WorkMemory memory = new WorkMemory(0);
    private long room = 100;
    private final Admission admission = new Admission(memory, () -> room);

    @Test
    void aLargeStepGetsItsTurnThoughSmallerOnesNeverStopComing() {
        Admission.Need smaller = work(10 * MIB);
        int running = 0;
        while (enters("early-" + running, smaller)) {
            running++;
        }
        admission.leave(attempt("early-" + running));
        assertThat(enters("large", LARGEST)).isFalse();

        for (int ended = 0; !enters("large", LARGEST); ended++) {
            assertThat(ended).isLessThan(running);
            admission.finish(attempt("early-" + ended), smaller);
            assertThat(enters("late-" + ended, smaller)).isFalse();
        }
    }

    @Test
    void memoryThatConsumersFreeIsPutAsideBeforeTheNextConsumerTakesIt() {
        List.of(memory.tables, memory.findings, memory.auditSamples, memory.lastVerdicts)
                .forEach(cache -> cache.tryTake(cache.limit()));
        while (memory.heavyConsumers.tryTake(MIB)) {}
        assertThat(enters("large", LARGEST)).isFalse();

        for (int pass = 0; !enters("large", LARGEST); pass++) {
            assertThat(pass).isLessThan(128);
            memory.heavyConsumers.giveBack(MIB);
            while (memory.heavyConsumers.tryTake(MIB)) {}
        }
        assertThat(memory.used()).isLessThanOrEqualTo(WorkMemory.BYTES);
    }

    @Test
    void aTableIsPaidForOnceFromItsFirstStepToItsLast() {
        Admission.Need need = tableNamed("shared");

        assertThat(IntStream.range(0, 200)).allMatch(job -> enters("job-" + job, need));
        assertThat(memory.used()).isEqualTo(200 * 1024 + 2 * MIB);

        IntStream.range(0, 199).forEach(job -> admission.finish(attempt("job-" + job), need));
        assertThat(memory.used()).isEqualTo(1024 + 2 * MIB);
        admission.finish(attempt("job-199"), need);
        assertThat(memory.used()).isZero();
    }

    @Test
    void stepsWithTablesOfTheirOwnWaitTheirTurn() {
        int running = (int) IntStream.range(0, 200)
                .filter(job -> enters("job-" + job, tableNamed("own-" + job)))
                .count();
        assertThat(2 * MIB * running).isLessThanOrEqualTo(memory.largeSteps.limit());

        admission.finish(attempt("job-0"), tableNamed("own-0"));
        assertThat(enters("job-199", tableNamed("own-199"))).isFalse();
        assertThat(enters("job-" + running, tableNamed("own-" + running))).isTrue();
    }

    private static Admission.Need tableNamed(String name) {
        return new Admission.Need(1024, 0, false, Map.of(Lineage.of(name).build(), 2 * MIB));
    }

    @Test
    void gradientsDoNotWaitBehindLargeSteps() {
        IntStream.range(0, 10).forEach(job -> enters("large-" + job, LARGEST));

        assertThat(IntStream.range(0, 400)).allMatch(job -> enters("gradient-" + job, GRADIENT));
    }

    @Test
    void aPlaceThatNobodyAsksForLapsesWithItsMemory() {
        enters("running", LARGEST);
        enters("gone", LARGEST);
        admission.finish(attempt("running"), LARGEST);
        assertThat(memory.used()).isEqualTo(WorkMemory.LARGEST_STEP);

        admission.tick(30 * SECOND);

        assertThat(memory.used()).isZero();
    }

    @Test
    void jobsBeginToKeepValuesOnlyWhenThereIsRoomAndInTheOrderOfAsking() {
        assertThat(Stream.of("a", "b", "c", "d").map(job -> enters(job, VECTOR)))
                .containsExactly(true, true, false, false);
        assertThat(enters("a", VECTOR)).as("its next step").isTrue();
        assertThat(enters("keeps-nothing", GRADIENT)).isTrue();

        admission.leave(attempt("a"));
        assertThat(Stream.of("e", "d", "c").map(job -> enters(job, VECTOR))).containsExactly(false, false, true);

        enters("b", GRADIENT);
        assertThat(enters("d", VECTOR)).as("b has let go of its vector").isTrue();

        room = 120;
        assertThat(enters("e", VECTOR)).isTrue();
    }

    @Test
    void aLineThatHasStoodStillLetsItsFirstInAnyway() {
        Stream.of("a", "b", "c", "d").forEach(job -> enters(job, VECTOR));
        long due = MemoryReservations.PATIENCE.toNanos();

        assertThat(admission.tryEnter(attempt("c"), VECTOR, due - 1)).isFalse();
        assertThat(admission.tryEnter(attempt("d"), VECTOR, due)).isFalse();
        assertThat(admission.tryEnter(attempt("c"), VECTOR, due)).isTrue();
        assertThat(admission.tryEnter(attempt("d"), VECTOR, due)).isFalse();
        assertThat(admission.tryEnter(attempt("d"), VECTOR, 2 * due)).isTrue();
    }

    @Test
    void aJobThatIsUnderWayElsewhereOrAloneNeverWaitsForAReservation() {
        room = 0;

        assertThat(enters("alone", VECTOR)).isTrue();
        assertThat(enters("restarted", new Admission.Need(1024, 30, true, Map.of())))
                .isTrue();
    }

    @Test
    void jobsInALongPassKeepTheirRoom() {
        enters("a", VECTOR);
        enters("b", VECTOR);
        admission.tick(45 * SECOND);

        assertThat(admission.tryEnter(attempt("c"), VECTOR, 45 * SECOND)).isFalse();
    }

    @Test
    void roomThatIdleJobsHoldGoesToOneThatWaits() {
        for (String job : List.of("a", "b")) {
            enters(job, VECTOR);
            admission.finish(attempt(job), VECTOR);
        }
        admission.tick(45 * SECOND);

        assertThat(admission.tryEnter(attempt("c"), VECTOR, 45 * SECOND))
                .as("once the others have been idle for 45 s")
                .isTrue();
    }

    private boolean enters(String job, Admission.Need need) {
        return admission.tryEnter(attempt(job), need, 0);
    }

    private static AttemptId attempt(String job) {
        return new AttemptId(new JobId(job), 1);
    }

    private static Admission.Need work(long bytes) {
        return new Admission.Need(bytes, 0, false, Map.of());
    }
}
