package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.language.SmallConsortium.ARGS;
import static org.larkspur.language.SmallConsortium.CATALOG;

import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.machine.Script;

/** Each case must give what its comments say, agree with the pooled run, and be foreseen by the rehearsal. */
class ScriptCasesTest {
    @TestFactory
    Stream<DynamicTest> cases() {
        return ScriptCase.all().stream()
                .map(each -> DynamicTest.dynamicTest(each.title(), () -> {
                    try {
                        each.failure().ifPresentOrElse(failure -> fails(each, failure), () -> completes(each));
                    } catch (AssertionError | RuntimeException e) {
                        String line = e instanceof LarkspurException named ? " at line " + named.line() : "";
                        throw new AssertionError(each.title() + line + ": " + e.getMessage(), e);
                    }
                }));
    }

    private static void completes(ScriptCase expected) {
        Script script = Script.compile(expected.script());
        SmallConsortium.Outcome outcome = SmallConsortium.run(script.start(ARGS, CATALOG, Rounding.NONE));
        Progress.Finished pooled = script.runPooled(ARGS, SmallConsortium.DATA::get);
        SmallConsortium.assertSameOutputs(outcome.result(), pooled);
        assertThat(outcome.result().printed()).hasSameSizeAs(pooled.printed());
        if (!expected.printed().isEmpty()) {
            assertThat(outcome.result().printed().stream()
                            .flatMap(String::lines)
                            .toList())
                    .isEqualTo(expected.printed());
            assertThat(pooled.printed()).isEqualTo(outcome.result().printed());
        }
        expected.count("trips")
                .ifPresent(
                        trips -> assertThat(outcome.trips().size()).as("trips").isEqualTo(trips));
        expected.count("asks")
                .ifPresent(asks -> assertThat(outcome.demands()).as("asks").isEqualTo((long) asks));

        Progress.Finished unguessed = SmallConsortium.run(script.start(ARGS, CATALOG, Rounding.NONE, Speculation.OFF))
                .result();
        assertThat(unguessed).isEqualTo(outcome.result());
        SmallConsortium.rehearse(script.rehearse(ARGS, CATALOG));
    }

    private static void fails(ScriptCase expected, ScriptCase.Failure failure) {
        assertFails(() -> SmallConsortium.run(SmallConsortium.start(expected.script())), failure);
        Runnable rehearsal =
                () -> SmallConsortium.rehearse(Script.compile(expected.script()).rehearse(ARGS, CATALOG));
        if (expected.failsOnlyWhenRun()) {
            rehearsal.run();
        } else {
            assertFails(rehearsal, failure);
        }
    }

    private static void assertFails(Runnable run, ScriptCase.Failure expected) {
        assertThatThrownBy(run::run).isInstanceOfSatisfying(LarkspurException.class, failure -> {
            assertThat(new ScriptCase.Failure(failure.code(), failure.line()))
                    .as(failure.getMessage())
                    .isEqualTo(expected);
            assertThat(failure.hint()).isNotBlank();
        });
    }
}
