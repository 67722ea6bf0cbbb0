package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.X;
import static org.larkspur.cli.links.Questions.scoreOf;
import static org.larkspur.cli.links.Questions.sums;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.Resumption;
import org.larkspur.site.policy.SitePolicy;

/** A step that a fault has interrupted is asked again, and a site that was not at fault does not read its rows for it twice. */
@Timeout(120)
class RepeatedStepTest {
    private static final AttemptId ATTEMPT = Questions.attempt("job");
    private static final int FRAGMENTS = 40;
    private static final int COLUMNS = 256;

    /** Too many cells for the heap's allowance, as a descent's path has. */
    private static final Work LARGE = new Work(
            IntStream.rangeClosed(1, FRAGMENTS)
                    .<Fragment>mapToObj(k ->
                            new Fragment.Sums(Cohort.allOf(LOANS), X.select(0).times(row(k))))
                    .toList(),
            Set.of());

    private static final Answer FIRST_SUMS = new Cells(row(TestSite.sum(0, 0)));

    private Simulation world;
    private TestSite healthy;
    private Federation job;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
        healthy = world.lender1;
        job = world.open("job", LOANS);
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whenAnotherSiteRestarts(boolean hasFinished) throws Exception {
        Future<List<Answer>> answers = interrupted(hasFinished);
        int passes = healthy.passes.get();

        world.lender2.scansUntil = CompletableFuture.completedFuture(null);
        world.restart(world.lender2);
        world.advance(3);
        healthy.scansUntil.complete(null);

        assertThat(world.finish(answers)).containsExactly(FIRST_SUMS, FIRST_SUMS);
        assertThat(healthy.passes).hasValue(passes);
        assertThat(healthy.lines("partial").stream()
                        .filter(line -> line.get("try").asInt() == 2))
                .hasSize(FRAGMENTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whenTheLeaderDiesThoughTheNextFirstAsksForSomethingElse(boolean hasFinished) throws Exception {
        var _ = interrupted(hasFinished);
        CompletableFuture<Void> running = healthy.scansUntil;
        CompletableFuture<Void> slow = world.lender2.scansUntil;
        Federation next = underANewLeader(40);
        healthy.scansUntil = CompletableFuture.completedFuture(null);
        world.lender2.scansUntil = healthy.scansUntil;
        world.ask(next, scoreOf(LOANS));
        List<Integer> passes = List.of(healthy.passes.get(), world.lender2.passes.get());

        Future<List<Answer>> answers = world.asking(next, LARGE);
        world.advance(1);
        running.complete(null);
        slow.complete(null);

        assertThat(world.finish(answers)).containsExactly(FIRST_SUMS, FIRST_SUMS);
        assertThat(List.of(healthy.passes.get(), world.lender2.passes.get())).isEqualTo(passes);
    }

    @Test
    void whenTheJobWasSuspended() throws Exception {
        interrupted(true).cancel(true);
        job.dropLastAnswers();
        int passes = healthy.passes.get();
        world.lender2.scansUntil.complete(null);

        assertThat(world.ask(job, LARGE)).containsExactly(FIRST_SUMS, FIRST_SUMS);
        assertThat(healthy.passes).hasValue(passes);
    }

    @Test
    void whenAnotherSiteHasLostItsValues() throws Exception {
        RowExpr carried = X.select(0).times(Matrix.scalar(1));
        RowExpr next = carried.recalled().times(Matrix.scalar(2));
        world.ask(job, sums(carried.kept(), carried));
        world.restart(world.lender2);
        world.advance(3);
        List<Answer> first = world.ask(job, sums(next.kept(), next));
        assertThat(first).endsWith(new Answer.Forgotten());
        int passes = healthy.passes.get();

        assertThat(world.ask(job, sums(carried.times(Matrix.scalar(2)).kept(), next)))
                .containsExactly(first.getFirst(), first.getFirst());
        assertThat(healthy.passes).hasValue(passes);
    }

    @Test
    void theKeptReplyIsChargedAndJudgedByThePolicyOfTheMoment() throws Exception {
        var _ = interrupted(true);
        world.until(() -> healthy.evaluator.gauges().intermediates() == 1);
        world.lender2.scansUntil.complete(null);
        Federation next = underANewLeader(5);
        Set<String> all = Set.of("*");
        new SitePolicy(50, Set.of("somebody-else"), all, all, Set.of()).write(healthy.policyFile());

        assertThat(world.ask(next, LARGE)).containsExactly(Refusal.NOT_ADMITTED, FIRST_SUMS);
        assertThat(healthy.lines("partial")).hasSize(FRAGMENTS);
        next.close();
        world.until(() -> healthy.evaluator.gauges().intermediates() == 0);
    }

    /** Returns while the other site's pass is under way, and the healthy one's is too, or has ended. */
    private Future<List<Answer>> interrupted(boolean hasFinished) throws IOException {
        healthy.scansUntil = new CompletableFuture<>();
        world.lender2.scansUntil = new CompletableFuture<>();
        Future<List<Answer>> answers = world.asking(job, LARGE);
        world.until(() ->
                healthy.scansUntil.getNumberOfDependents() > 0 && world.lender2.scansUntil.getNumberOfDependents() > 0);
        if (hasFinished) {
            long before = job.traffic().bytesFromSites();
            healthy.scansUntil.complete(null);
            world.until(() -> job.traffic().bytesFromSites() > before);
        }
        return answers;
    }

    private Federation underANewLeader(int afterSeconds) throws Exception {
        Resumption stored = new Resumption(1, Set.of(LOANS), job.versions(), job.traffic());
        world.kill(FIRST);
        world.advance(afterSeconds);
        world.hub(SECOND).lead(2, List.of(ATTEMPT));
        return world.finish(world.begin(() -> world.hub(SECOND).resume(ATTEMPT, Questions.SUBMISSION, stored)));
    }

    private static Matrix row(double scale) {
        return Matrix.row(
                IntStream.rangeClosed(1, COLUMNS).mapToDouble(k -> k * scale).toArray());
    }
}
