package org.larkspur.cli.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.protocol.Wire;

/** {@code -Dseeds=1-1000} runs more schedules, and {@code -Dseeds=417} replays one. */
@Tag("seeded")
class SeededSchedulesTest {
    @TempDir(factory = InMemory.class)
    Path root;

    /** Every message waits for two syncs of the boundary log, which on a disk take most of the time. */
    static final class InMemory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test) throws IOException {
            Path memory = Path.of("/dev/shm");
            return Files.isWritable(memory)
                    ? Files.createTempDirectory(memory, "larkspur")
                    : Files.createTempDirectory("larkspur");
        }
    }

    static LongStream seeds() {
        String[] range = System.getProperty("seeds", "1-24").split("-", -1);
        return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[range.length - 1]));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyJobEndsWithThePooledAnswerAndLeavesNothingBehind(long seed) {
        run(seed, "run");
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void aSeedReplaysEveryMessageAtTheSameMicrosecond(long seed) {
        List<String> first = run(seed, "first");
        assertThat(first).anyMatch(event -> event.contains("completes"));
        assertThat(run(seed, "second")).isEqualTo(first);
    }

    @Test
    void aStaleAnswerUnderAFreshStampIsCaughtAndTheSeedReplaysTheFailure() {
        Throwable first = catchThrowable(() -> new Schedule(1, root.resolve("first"), staleAnswers()).run());
        assertThat(first).hasMessageContaining("against the pooled run");
        assertThatThrownBy(() -> new Schedule(1, root.resolve("second"), staleAnswers()).run())
                .hasMessage(first.getMessage());
    }

    /** A change to the planner could otherwise leave the schedules with no kept value to lose. */
    @Test
    void someScheduleMakesASiteRebuildACarriedVector() {
        assertThat(LongStream.rangeClosed(1, 200)
                        .anyMatch(seed ->
                                run(seed, "seed-" + seed).stream().anyMatch(event -> event.contains("FORGOTTEN"))))
                .isTrue();
    }

    /** Nor may the schedules cease to change leaders in the middle of an attempt. */
    @Test
    void someScheduleCompletesAnAttemptThatItResumed() {
        assertThat(LongStream.rangeClosed(1, 200)
                        .anyMatch(seed -> run(seed, "seed-" + seed).stream()
                                .anyMatch(event -> event.contains("completes, resumed"))))
                .isTrue();
    }

    private List<String> run(long seed, String folder) {
        return new Schedule(seed, root.resolve(folder), (_, reply) -> reply).run();
    }

    /** As if stamps were ignored: one lender's answers to step 7 also stand for those to step 8. */
    private static BiFunction<String, Wire.Reply, Wire.Reply> staleAnswers() {
        Map<Wire.Attempt, Wire.Answers> stale = new HashMap<>();
        return (site, reply) -> {
            Wire.Stamp stamp = reply.getStamp();
            if (site.equals("lender-3") && stamp.getStep() == 7) {
                stale.put(stamp.getAttempt(), reply.getAnswers());
            }
            return site.equals("lender-3") && stamp.getStep() == 8
                    ? reply.toBuilder()
                            .setAnswers(stale.get(stamp.getAttempt()))
                            .build()
                    : reply;
        };
    }
}
