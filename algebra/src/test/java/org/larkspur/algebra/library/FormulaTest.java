package org.larkspur.algebra.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.LarkspurException;

class FormulaTest {
    @ParameterizedTest
    @CsvSource({
        "a - b - c * d %% e, (a - b) - (c * (d %% e))",
        "-a ^ b ^ -c / d, (-(a ^ (b ^ (-c)))) / d",
        "-2 ^ a, -(2 ^ a)",
        "a | !b + 1 < c & d, a | ((!((b + 1) < c)) & d)"
    })
    void operatorsBindAsInAScript(String bare, String bracketed) {
        assertThat(Formula.parse(bare)).isEqualTo(Formula.parse(bracketed));
    }

    @Test
    void namesAndLevelsMayHoldAnything() {
        assertThat(Formula.parseList(" `a, \\`b$` , \"x\\\"\\n\\\\\", größe "))
                .containsExactly(new Formula.Name("a, `b$"), new Formula.Quoted("x\"\n\\"), new Formula.Name("größe"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a b", "a +", "(a", "a)", "log()", "a = 1", "\"a", "a; print(1)", "a, b"})
    void whatIsNotOneFormulaIsRefused(String text) {
        assertThatThrownBy(() -> Formula.parse(text)).isInstanceOf(LarkspurException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(", "-", "log(", "a + "})
    void noFormulaIsDeepEnoughToExhaustTheStack(String step) {
        assertThatThrownBy(() -> Formula.parse(step.repeat(100_000) + "a")).hasMessageContaining("more than 256");
    }
}
