package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** A script whose sizes and counts come from the data runs as it would have, had they been written out. */
class RevisedPlansTest {
    private static final String READ = "X = read('X'); y = read('y'); n = nrow(X); one = round(mean(read('d')))\n";
    private static final String STEP = "B = B + t(X) %*% (y - X %*% B) / (4 * n)";
    private static final String START = "B = matrix(0.1, ncol(X), 1); i = 0\n";

    /** X'X takes as long to send as seven iterations' vectors, and a pass longer than one's. */
    private static final SiteRates THIN_LINK_SLOW_DISK = new SiteRates(0.001, 12e3, 2e5, 1e11, 64L << 20, 0);

    private final Random random = new Random(11);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(90, (_, _) -> random.nextGaussian()))
            .atLenders("y", table(1, (_, _) -> random.nextGaussian()))
            .atLenders("d", table(1, (_, _) -> 1 + random.nextGaussian() / 10));
    private final Scripts scripts = new Scripts(consortium, READ);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for (i in 1:(80 * one)) { STEP }",
                "X = X[, 1:(80 * one)]; B = B[1:80, ]; for (i in 1:80) { STEP }",
                "while (sum(y ^ 2) > 3 ^ i) { i = i + 1 }; for (j in 1:(80 * one)) { STEP }"
            })
    void aLoopThatTurnsOutLongMakesNoPassOfItsOwn(String loop) throws InterruptedException {
        scripts.assertRight(START + loop.replace("STEP", STEP));
        assertThat(received(Fragment.Moments.class::isInstance)).isNotEmpty();
        assertThat(received(Fragment.Cross.class::isInstance)).isEmpty();
    }

    @Test
    void aLoopThatTurnsOutShortBuildsNoTable() throws InterruptedException {
        consortium.rates = new SiteRates(0.001, 12e3, 1e10, 1e11, 64L << 20, 0);
        scripts.assertRight(START + "while (sum(y ^ 2) > 3 ^ i) { i = i + 1 }; i = 0; while (i < 2 * one) { i = i + 1; "
                + STEP + " }");
        assertThat(received(Fragment.Moments.class::isInstance)).isEmpty();
    }

    @Test
    void onAThinLinkTheTableStaysAtTheSites() throws InterruptedException {
        consortium.rates = THIN_LINK_SLOW_DISK;
        scripts.assertRight(START + "for (i in 1:(4 * one)) { " + STEP + " }");
        assertThat(received(Fragment.KeptGramProduct.class::isInstance)).hasSizeGreaterThanOrEqualTo(4);
        assertThat(received(Fragment.Cross.class::isInstance)).isEmpty();
    }

    @Test
    void aScoreThatTurnsOutToBeCarriedIsFusedAway() throws InterruptedException {
        scripts.assertRight(START + """
                score = X %*% B
                for (i in 1:(40 * one)) { move = t(X) %*% tanh(score - y) / n / 4; B = B - move; score = score - X %*% move }
                """);
        assertThat(consortium.mostKept).isZero();
        assertThat(received(RevisedPlansTest::hasSeveralProducts)).isEmpty();
    }

    @Test
    void aVectorThatIsKeptOutlivesARevision() throws InterruptedException {
        scripts.assertRight(START + """
                v = y; score = X %*% B
                for (i in 1:10) { B = B + t(X) %*% v / n / 9; v = tanh(v - X %*% B / 10) }
                for (i in 1:(10 + round(abs(mean(v))) + 10 * one)) {
                  move = t(X) %*% tanh(score - v) / n / 4; B = B - move; score = score - X %*% move
                }
                """);
    }

    private List<Fragment> received(Predicate<Fragment> wanted) {
        return consortium.received.get(MemoryConsortium.lender(3)).stream()
                .filter(wanted)
                .toList();
    }

    private static boolean hasSeveralProducts(Fragment fragment) {
        return RowExpr.inputsFirst(fragment.operands()).stream()
                        .filter(node -> node.op() instanceof RowOp.Product)
                        .count()
                > 1;
    }
}
