package org.larkspur.site.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedBuildsTest {
    private final SharedBuilds<String, String> builds = new SharedBuilds<>(Quota.of(100), String::length);

    @Test
    void oneWhoWaitedForACancelledBuildBeginsItAgain() {
        CompletableFuture<String> second = new CompletableFuture<>();

        assertThatThrownBy(() -> builds.get("key", () -> true, wanted -> {
                    second.completeAsync(() -> builds.get("key", () -> false, _ -> "rebuilt"));
                    while (wanted.getAsInt() == 0) {
                        Thread.onSpinWait();
                    }
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);

        assertThat(second.join()).isEqualTo("rebuilt");
        assertThat(builds.ready("key")).contains("rebuilt");
    }

    @Test
    void anErasureLeavesNothingThatWasBuiltOrBegunBeforeIt() {
        WorkMemory memory = new WorkMemory(0);
        var summaries = new SharedBuilds<String, Integer>(memory.summaries, bytes -> bytes);
        summaries.get("built", () -> false, _ -> 40);

        assertThat(summaries.get("begun", () -> false, _ -> {
                    memory.forgetWhatRowsGave();
                    return 30;
                }))
                .isEqualTo(30);
        assertThat(memory.used()).isZero();
        assertThat(List.of("built", "begun"))
                .noneMatch(key -> summaries.ready(key).isPresent());
    }

    @Test
    void theCacheStaysWithinItsBudget() {
        List<String> keys = List.of("a", "b", "c", "d");
        keys.forEach(key -> builds.get(key, () -> false, _ -> key.repeat(40)));

        assertThat(keys.stream().flatMap(key -> builds.ready(key).stream())).hasSizeBetween(1, 2);
    }

    @Test
    void whatIsLessUsefulMakesRoomFirst() {
        Quota memory = Quota.of(100);
        var evidence = new SharedBuilds<String, Integer>(memory, bytes -> bytes);
        var tables = new SharedBuilds<String, Integer>(memory, 100, bytes -> bytes, evidence::dropsColdest);
        tables.keep("first", 40);
        evidence.keep("first", 40);
        tables.keep("second", 40);
        evidence.keep("second", 40);

        assertThat(List.of("first", "second"))
                .allMatch(key ->
                        tables.ready(key).isPresent() && evidence.ready(key).isEmpty());
    }
}
