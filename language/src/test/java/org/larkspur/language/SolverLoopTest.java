package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.program.ConjugateGradient;
import org.larkspur.language.program.Program;

class SolverLoopTest {
    private static final String PLAIN = """
            X = read("X"); y = X[, 1]; r = t(X) %*% y; w = 0 * r; u = w; p = r; rr = sum(r * r); k = 0
            while (k < 150 & rr > 1e-26) {
              q = t(X) %*% (X %*% p) + $reg * p
              a = rr / sum(p * q)
              w = w + a * p
              r = r - a * q
              old = rr; rr = sum(r * r)
              p = r + rr / old * p
              k = k + 1
            }
            write(w, "w")
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            while (k < 150 & rr > 1e-26) | for (i in 1:150) if (rr > 1e-26)
            sum(p * q)                   | as.scalar(t(p) %*% q)
            sum(p * q)                   | (sum((X %*% p) ^ 2) + $reg * sum(p ^ 2))
            r = r - a * q                | y = y - a * (X %*% p); r = t(X) %*% y - $reg * w
            p = r + rr                   | p = -r + rr
            write(w                      | print(toString(t(w))); write(rbind(w / u, as.matrix(1 - sum(w * u)))
            """)
    void theUsualSpellingsAreKnown(String part, String other) {
        assertThat(found(part, other)).contains(new SolverLoop(Set.of(3, 4, 5, 6, 7, 8, 9), 8));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            write(w       | write(w + k
            write(w       | write(w + p
            write(w       | write(min(w, 3)
            write(w       | write(softmax(w)
            write(w       | if (sum(w)) write(w
            k = k + 1     | k = k + 1; if (k == 16) u = w
            k = k + 1     | k = k + 1; write(w, "w" + k)
            $reg * p      | $reg * p ^ 3
            $reg * p      | $reg * p * w
            $reg * p      | $reg / k * p
            $reg * p      | min(sum(w), 1) * p
            w = w + a * p | w = a * p - w
            w = w + a * p | w = w + a * p * (k < 16)
            w = w + a * p | w = max(w + a * p, 0)
            r = r - a * q | r = w - w ^ 3
            r = r - a * q | r = r - a * q + u; u = w
            sum(p * q)    | sum(p * w)
            rr / old * p  | 0.5 * p
            k < 150       | min(sum(w), 1) + k != 17
            k < 150       | rr < 1e6
            rr > 1e-26    | rr > 1e-26 + (k == 16)
            while (       | for (j in 1:2) while (
            """)
    void nothingElseMayLeaveTheLoopOrSteerIt(String part, String other) {
        assertThat(found(part, other)).isEmpty();
    }

    @Test
    void norMayTheCallerOfItsFunctionHideWhereItEnded() {
        String function = "fit = function() return (Matrix[Double] w) {\n" + PLAIN.replace("write(w, \"w\")", "}");

        assertThat(ConjugateGradient.in(Program.compile(function + "write(fit(), 'w')")))
                .isPresent();
        assertThat(ConjugateGradient.in(Program.compile(function + "write(min(fit(), 3), 'w')")))
                .isEmpty();
    }

    @Test
    void bothRunsMustHaveConvergedOnOnePlace() {
        SolverLoop loop = new SolverLoop(Set.of(1, 2), 2);

        assertThat(endingAt(3, 1e-12).convergedWith(endingAt(3, 1e-13), loop)).isTrue();
        assertThat(endingAt(3, 1e-12).convergedWith(endingAt(3, 1e-6), loop)).isFalse();
        assertThat(endingAt(3, 1e-12).convergedWith(endingAt(3.000001, 1e-12), loop))
                .isFalse();
    }

    private static Waypoints endingAt(double iterate, double direction) {
        Waypoints run = new Waypoints();
        run.note(2, "+", Matrix.column(1, 1));
        run.note(1, "+", Matrix.column(iterate, 1));
        run.note(2, "+", Matrix.column(direction, 0));
        return run;
    }

    private static Optional<SolverLoop> found(String part, String other) {
        assertThat(PLAIN).contains(part);
        return ConjugateGradient.in(Program.compile(PLAIN.replace(part, other)));
    }
}
