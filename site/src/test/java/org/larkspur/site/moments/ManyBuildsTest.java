package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.memory.Quota;

@Timeout(300)
class ManyBuildsTest {
    @Test
    void aSmallTableIsNotTooLargeBecauseThousandsOfOthersWait(@TempDir Path folder) {
        Random random = new Random(1);
        try (MomentSite site = new MomentSite(folder, MomentSite.columns(200, _ -> random.nextGaussian()))) {
            IntFunction<CompletableFuture<Answer>> ask = number -> {
                RowExpr column =
                        site.x().zip(BinaryOp.ADD, RowExpr.constant(number)).map(UnaryOp.SIN);
                return site.ask(
                        site.newAttempt(),
                        MomentSite.THRESHOLD,
                        new Fragment.Moments(MomentSite.ALL, column, column, RowExpr.ONE));
            };
            Quota builds = site.evaluator().workMemory().builds;
            builds.take(1L << 40);
            List<CompletableFuture<Answer>> answers =
                    IntStream.range(0, 5000).mapToObj(ask).toList();

            builds.giveBack(1L << 40);

            assertThat(ask.apply(-1).join())
                    .as("one more, which sets the queue going")
                    .isNotInstanceOf(Refusal.class);

            assertThat(answers.stream()
                            .map(CompletableFuture::join)
                            .filter(Refusal.class::isInstance)
                            .distinct())
                    .isEmpty();
        }
    }
}
