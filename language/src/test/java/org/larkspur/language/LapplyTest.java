package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.language.SmallConsortium.assertSameOutputs;
import static org.larkspur.language.SmallConsortium.run;
import static org.larkspur.language.SmallConsortium.start;

import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.machine.Script;

class LapplyTest {
    /** Bisects a column's range, and each half again, so every call branches on its own aggregates. */
    private static final String HALVES = """
            halves = function(Matrix[Double] range, Matrix[Double] x, Integer depth) return (Matrix[Double] counts) {
              counts = colSums(x > range[1, 1] & x <= range[1, 2])
              if (depth > 0 & counts > 20) {
                middle = mean(range)
                both = rbind(cbind(range[1, 1], middle), cbind(middle, range[1, 2]))
                counts = rbind(lapply(both, "halves", x, depth - 1))
              }
            }
            ofColumn = function(Integer j, Matrix[Double] X) return (Matrix[Double] counts) {
              counts = halves(cbind(-16, 16), X[, j], 4)
            }
            X = read($X)
            """;

    @Test
    void callsThatBranchShareTheirRoundTripsAndGiveWhatALoopWould() {
        var together = run(start(HALVES + "write(rbind(lapply(seq(1, 4), \"ofColumn\", X)), $B)"));
        var inTurn =
                run(start(HALVES + "L = list(); for (j in 1:4) L = append(L, ofColumn(j, X)); write(rbind(L), $B)"));

        assertSameOutputs(together.result(), inTurn.result());
        assertThat(together.trips()).hasSize(5);
        assertThat(inTurn.trips()).hasSizeGreaterThan(15);
    }

    @Test
    void anEmptyListGivesAnEmptyListAndARowKeepsItsNames() {
        var outcome = run(start("""
                second = function(Matrix[Double] row) return (Double b) { b = row[1, "b"] }
                M = setNames(matrix("1 2 3 4", rows = 2, cols = 2), list("a", "b"))
                write(rbind(length(lapply(list(), "second")), rbind(lapply(M, "second"))), $B)
                """));

        assertThat(outcome.result().outputs().getFirst().value().values()).containsExactly(0, 2, 4);
    }

    @Test
    void aCallThatStopsAfterWaitingFailsTheScriptAtItsLine() {
        assertThatThrownBy(() -> run(start("""
                        f = function(Integer j, Matrix[Double] X) return (Double s) {
                          s = min(X[, j])
                          if (s == 0) stop("a flag")
                        }
                        write(cbind(lapply(seq(1, 6), "f", read($X))), $B)
                        """)))
                .isInstanceOfSatisfying(
                        LarkspurException.class,
                        failure -> assertThat(failure.line()).isEqualTo(3))
                .hasMessage("a flag");
    }

    @Test
    void endlessCallsMeetALimit() {
        assertThatThrownBy(() -> run(start("""
                        f = function(Integer j) return (Double s) { s = length(lapply(seq(1, 1000), "f")) }
                        print(f(1))
                        """)))
                .isInstanceOfSatisfying(
                        LarkspurException.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }

    @Test
    void theFunctionMustBeTheScriptsOwn() {
        assertThatThrownBy(() -> start("L = lapply(list(1), \"sqrt\")")).hasMessageContaining("script's functions");
    }

    @Test
    void callsThatWaitDrawWriteAndPrintAsThoseThatDoNot() {
        String script = """
     f = function(Integer j, Matrix[Double] X, Integer depth) return (Matrix[Double] v) {
       v = rand(rows = 1, cols = 1)
       for (i in 1:(1 + j %% 2)) { if (sum(X[, j] ^ i) != 0) v = rbind(v, rand(rows = 1, cols = 1)) }
       write(j + 10 * depth, "before")
       if (depth > 0) v = rbind(v, rbind(lapply(seq(1, 2), "f", X + j, depth - 1)))
       write(j + 10 * depth, "after")
       print(j + " at " + depth)
     }
     X = read($X)
     write(rbind(rbind(lapply(seq(1, 4), "f", X, 1)), rbind(lapply(seq(1, 4), "f", 2 * X, 0)), rand(rows = 1, cols = 1)), $B)
     """;
        var atSites = run(start(script)).result();
        var pooled = Script.compile(script).runPooled(SmallConsortium.ARGS, SmallConsortium.DATA::get);
        assertSameOutputs(atSites, pooled);
        assertThat(atSites.printed()).isEqualTo(pooled.printed());
        assertThat(atSites.outputs().getFirst().value().values()).containsExactly(4);
        assertThat(atSites.outputs().getLast().value().values()).doesNotHaveDuplicates();
    }
}
