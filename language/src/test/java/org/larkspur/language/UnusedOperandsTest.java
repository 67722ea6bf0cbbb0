package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.language.SmallConsortium.ARGS;
import static org.larkspur.language.SmallConsortium.CATALOG;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.language.machine.Script;

/** Whether an operand's failure counts must not depend on whether the test that leaves it unused has arrived. */
class UnusedOperandsTest {
    private static final String OPENING = """
            X = read('X'); flag = X[, 6]; zero = sum(flag > 5); ones = matrix(1, 2, 1)
            early = solve(matrix(0, 2, 2), ones); late = solve(matrix(zero, 2, 2), ones)
            """;

    private static final List<String> WAITS = List.of("", "if (zero > 0) print('never')\n");

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            ifelse(zero == 0, ones, early)                        ; 2
            ifelse(zero != 0, late, ones)                         ; 2
            ifelse(zero == 0, flag >= 0, X[, 1:2] %*% early)      ; 240
            ifelse(zero != 0, X[, 1:2] %*% late, flag >= 0)       ; 240
            ifelse(zero == 0, matrix(2, 240, 1), X[, 1:2] %*% late) ; 480
            zero == 0 | sum(early) > 0                            ; 1
            sum(late) > 0 & zero != 0                             ; 0
            """)
    void theUnusedSideMayFail(String choice, double sum) {
        for (String wait : WAITS) {
            String script = OPENING + wait + "write(sum(%s), 'out')".formatted(choice);
            SmallConsortium.rehearse(Script.compile(script).rehearse(ARGS, CATALOG));
            assertThat(output(SmallConsortium.run(SmallConsortium.start(script))))
                    .isEqualTo(sum);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ifelse(zero != 0, ones, early)",
                "ifelse(zero == 0, X[, 1:2] %*% late, flag)",
                "ifelse(sum(late) > 0, ones, ones)",
                "ifelse(sum(late) > 0, flag, flag)",
                "zero != 0 | sum(late) > 0",
                "sum(early) > 0 & zero == 0"
            })
    void theUsedSideMayNot(String choice) {
        for (String wait : WAITS) {
            Execution execution = SmallConsortium.start(OPENING + wait + "write(sum(%s), 'out')".formatted(choice));
            assertThatThrownBy(() -> SmallConsortium.run(execution))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    @Test
    void aRefusalOfTheUnusedSideDoesNotBringTheFallback() {
        Execution execution = SmallConsortium.start(
                OPENING + "write(ifRefused(ifelse(zero == 0, matrix(7, 1, 6), colMaxs(X)), -1), 'out')");
        SmallConsortium.Outcome outcome = SmallConsortium.run(execution, demand -> {
            if (demand.fragment().resultCols() == 6) {
                demand.refuse(Refusal.NARROW_FILTER.by(new SiteId("lender-1")));
            } else {
                SmallConsortium.answer(demand);
            }
        });
        assertThat(output(outcome)).isEqualTo(7);
        assertThat(outcome.trips()).hasSize(1);
    }

    private static double output(SmallConsortium.Outcome outcome) {
        return outcome.result().outputs().getFirst().value().get(0, 0);
    }
}
