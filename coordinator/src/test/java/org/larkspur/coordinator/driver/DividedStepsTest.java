package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.protocol.codec.EncodedWork;

class DividedStepsTest {
    private static final String CARRIED = """
            v = X[, 1]; B = matrix(0, 4, 1)
            for (i in 1:40) { v = tanh(v - X %*% B / 10); B = B + t(X) %*% v / nrow(X) }
            """;

    private final Random random = new Random(7);
    private final MemoryConsortium consortium =
            new MemoryConsortium().atLenders("X", table(4, (_, _) -> random.nextGaussian()));
    private final Scripts scripts = new Scripts(consortium, "X = read('X')\n");

    @Test
    void aLoopCompletesAtSitesThatHaveRoomForOneFragmentAtATime() throws InterruptedException {
        scripts.assertRight(CARRIED);
        int undivided = consortium.largestRecipe;
        consortium.forget();
        consortium.tooLarge = work -> work.fragments().size() > 1;

        scripts.assertRight(CARRIED);

        assertThat(consortium.largestRecipe).as("kept values outlive the parts").isLessThanOrEqualTo(undivided);
    }

    @Test
    void sitesThatRunShortInTheMiddleOfALoopCostOnlyTime() throws InterruptedException {
        consortium.tooLarge =
                work -> consortium.roundTrips > 20 && work.fragments().size() > 1;

        scripts.assertRight(CARRIED);
    }

    /** Only a check of the rows' ranges finds this tie. */
    @Test
    void eachPartTakesItsChecksOfRangesAlong() {
        consortium.tooLarge = work -> work.fragments().size() > 1;

        scripts.assertFails("""
                p = exp(X[, 1]); d = mean(p * 7) / mean(p) / 7 - 1
                B = mean(p * (d * p / p != 11 * 2 ^ (-52))) + mean(p > mean(p))
                """, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aStepThatTheWireCannotCarryIsNeverSent() throws InterruptedException {
        List<Work> sent = new ArrayList<>();
        consortium.tooLarge = work -> !sent.add(work);
        DatasetName wide = new DatasetName("X");
        List<Fragment> sums = IntStream.rangeClosed(0, EncodedWork.MAX_FRAGMENTS)
                .<Fragment>mapToObj(i -> new Fragment.Sums(
                        Cohort.allOf(wide), RowExpr.source(wide, 4).select(0).zip(BinaryOp.ADD, RowExpr.constant(i))))
                .toList();
        SiteId site = MemoryConsortium.lender(0);
        Federation sites = new DividedSteps(consortium.open(null, null, Set.of(wide)));

        List<Answer> answers =
                sites.exchange(Map.of(site, new Work(sums, Set.of()))).get(site);

        assertThat(sent).hasSize(2);
        assertThat(answers.stream()
                        .mapToDouble(answer -> ((Cells) answer).values().get(0, 0))
                        .boxed())
                .hasSameSizeAs(sums)
                .isSorted();
    }

    @Test
    void aFragmentThatIsTooLargeAloneExceedsALimit() {
        consortium.tooLarge = _ -> true;

        scripts.assertFails(CARRIED, ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void andSoDoesOneThatIsTooLargeOnlyWhenPerturbed() {
        consortium.tooLarge = work -> work.fragments().stream()
                .flatMap(fragment -> RowExpr.inputsFirst(fragment.roots()).stream())
                .anyMatch(node -> node.op() instanceof RowOp.Perturbed);

        scripts.assertFails(CARRIED, ErrorCode.LIMIT_EXCEEDED);
    }
}
