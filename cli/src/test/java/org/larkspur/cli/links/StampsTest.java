package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.BUREAU;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.MOMENTS;
import static org.larkspur.cli.links.Questions.X;
import static org.larkspur.cli.links.Questions.firstColumnOf;
import static org.larkspur.cli.links.Questions.scalar;
import static org.larkspur.cli.links.Questions.sums;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.PinnedVersionLost;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Matrices;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.link.LinkKind;
import org.larkspur.site.memory.Quota;

/** A result is made of one try's answers, each from its site's pinned version. */
@Timeout(120)
class StampsTest {
    private static final Answer SUM = scalar(TestSite.sum(0, 0));
    private static final Work TABLE = new Work(List.of(MOMENTS), Set.of());

    private Simulation world;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void repliesWithAnyOtherStampAreDroppedAndSoAreSecondOnes() throws Exception {
        Federation job = world.open("job", LOANS);
        alterReplies(reply -> {
            Wire.Reply wrong =
                    withAnswer(reply, Wire.Answer.newBuilder().setCells(Matrices.aggregate(Matrix.scalar(-1))));
            Wire.Stamp stamp = reply.getStamp();
            return List.of(
                    wrong.toBuilder()
                            .setStamp(stamp.toBuilder().setStep(stamp.getStep() - 1))
                            .build(),
                    wrong.toBuilder()
                            .setStamp(stamp.toBuilder().setTryNumber(2))
                            .build(),
                    wrong.toBuilder()
                            .setStamp(stamp.toBuilder()
                                    .setAttempt(stamp.getAttempt().toBuilder().setNumber(2)))
                            .build(),
                    reply,
                    wrong);
        });
        assertThat(world.ask(job, firstColumnOf(LOANS))).containsExactly(SUM, SUM);
    }

    @Test
    void anAnswerFromAnotherVersionFailsTheJob() throws Exception {
        Federation job = world.open("job", LOANS);
        alterReplies(reply -> List.of(reply.toBuilder().setVersion("another").build()));
        assertFails(job, ErrorCode.VERSION_UNAVAILABLE);
    }

    @Test
    void anAnswerOfTheWrongShapeFailsTheJob() throws Exception {
        Federation job = world.open("job", LOANS);
        alterReplies(reply ->
                List.of(withAnswer(reply, Wire.Answer.newBuilder().setCells(Matrices.aggregate(Matrix.row(1, 2))))));
        assertFails(job, ErrorCode.INTERNAL);
    }

    @Test
    void aShortJobsStepPassesOneThatWaitsAtTheSite() throws Exception {
        world.hub().putFirst(Questions.attempt("mean")::equals);
        Federation fit = world.open("fit", LOANS);
        Federation mean = world.open("mean", LOANS);
        Connection link = world.connections.stream()
                .filter(each -> each.site.equals(world.lender1.id) && each.kind == LinkKind.MAIN)
                .filter(each -> each.coordinator.equals(Simulation.FIRST))
                .findFirst()
                .orElseThrow();
        // A site without room replies as it takes each step, so its replies show the order.
        Quota room = world.lender1.evaluator.workMemory().steps;
        room.take(room.limit());
        List<String> taken = new CopyOnWriteArrayList<>();
        alterReplies(reply -> {
            taken.add(reply.getStamp().getAttempt().getJob());
            return List.of(reply);
        });

        link.congestedToSite = true;
        List<Future<List<Answer>>> steps = new ArrayList<>();
        for (Federation job : List.of(fit, mean)) {
            steps.add(world.asking(job, firstColumnOf(LOANS)));
            world.until(() -> link.toSite.stream()
                            .filter(bytes -> Messages.parse(Wire.ToSite.getDefaultInstance(), bytes)
                                    .hasStep())
                            .count()
                    == steps.size());
        }
        link.congestedToSite = false;
        world.until(() -> taken.size() >= 2);

        assertThat(taken).startsWith("mean", "fit");
    }

    @Test
    void aBusySiteIsAskedAgainWhileTheAnswersOfTheOthersStand() throws Exception {
        Federation job = world.open("job", LOANS);
        Quota steps = world.lender1.evaluator.workMemory().steps;
        steps.take(steps.limit());
        Future<List<Answer>> step = world.asking(job, firstColumnOf(LOANS));
        world.until(() -> world.hub().waitingFor(Questions.attempt("job")).isPresent());
        world.advance(2);
        assertThat(world.hub().waitingFor(Questions.attempt("job")))
                .hasValue("lender-1, which has too much work in hand");

        steps.giveBack(steps.limit());
        world.advance(4);

        assertThat(world.finish(step)).containsExactly(SUM, SUM);
        assertThat(world.lender1.lines("busy")).hasSizeGreaterThan(1);
        for (TestSite site : List.of(world.lender1, world.lender2)) {
            assertThat(site.lines("partial"))
                    .map(line -> line.get("try").asInt())
                    .containsExactly(1);
        }
    }

    @Test
    void sitesThatNeverHaveRoomAtTheSameTimeStillAnswer() throws Exception {
        Federation job = world.open("job", LOANS);
        Quota first = world.lender1.evaluator.workMemory().steps;
        Quota second = world.lender2.evaluator.workMemory().steps;
        first.take(first.limit());
        Future<List<Answer>> step = world.asking(job, firstColumnOf(LOANS));
        world.until(() -> world.hub().waitingFor(Questions.attempt("job")).isPresent());

        second.take(second.limit());
        first.giveBack(first.limit());
        world.advance(4);

        assertThat(world.finish(step)).containsExactly(SUM, SUM);
    }

    @Test
    void aLargeStepKeepsItsPlaceAtABusySiteWithoutBeingSentAgainAndAgain() throws Exception {
        Federation job = world.open("job", LOANS);
        int cols = 400;
        double[] weights =
                IntStream.range(0, cols * cols).mapToDouble(Math::cos).toArray();
        Work large = Questions.sums(Questions.X
                .select(new int[cols])
                .times(new Matrix(cols, cols, weights))
                .fold(RowFold.MAX));
        Quota steps = world.lender1.evaluator.workMemory().largeSteps;
        steps.take(steps.limit());
        Future<List<Answer>> step = world.asking(job, large);
        world.until(() -> world.hub().waitingFor(Questions.attempt("job")).isPresent());
        world.advance(10);
        assertThat(step).isNotDone();

        steps.giveBack(steps.limit());
        while (!step.isDone()) {
            world.advance(1);
        }

        assertThat(world.finish(step)).hasSize(2).noneMatch(Answer.Forgotten.class::isInstance);
        assertThat(world.lender1.lines("busy")).hasSizeGreaterThan(1);
        // Once to each site, and once more when the busy one has room.
        assertThat(job.traffic().bytesToSites())
                .isBetween(3L * Double.BYTES * weights.length, 4L * Double.BYTES * weights.length);
    }

    @Test
    void afterARestartOnlyThatSiteNeedsTheRecipe() throws Exception {
        Federation job = world.open("job", LOANS);
        RowExpr first = X.select(0).zip(BinaryOp.ADD, RowExpr.ONE);
        RowExpr second = first.recalled().zip(BinaryOp.ADD, RowExpr.ONE);
        Answer twoMore = scalar(TestSite.sum(0, 0) + 2 * TestSite.ROWS);
        world.ask(job, sums(first.kept(), first));

        world.setPaused("lender-1", true);
        Future<List<Answer>> step = world.asking(job, sums(second.kept(), second));
        long before = job.traffic().bytesFromSites();
        world.until(() -> job.traffic().bytesFromSites() > before);
        world.restart(world.lender1);
        world.setPaused("lender-1", false);

        assertThat(world.finish(step)).containsExactly(new Answer.Forgotten(), twoMore);
        assertThat(world.lender2.lines("partial"))
                .map(line -> line.get("step") + "." + line.get("try"))
                .containsExactly("1.1", "2.1", "2.2");
        assertThat(world.ask(job, sums(first.zip(BinaryOp.ADD, RowExpr.ONE)))).containsExactly(twoMore, twoMore);
    }

    @Test
    void publishingDisturbsNoRunningJob() throws Exception {
        Federation before = world.open("before", LOANS);
        DataVersion published = world.lender1.publish(LOANS, 1);
        Federation after = world.open("after", LOANS);
        assertThat(after.versions()).containsEntry(world.lender1.id, published);
        assertThat(world.ask(before, firstColumnOf(LOANS))).containsExactly(SUM, SUM);
        assertThat(world.ask(after, firstColumnOf(LOANS))).containsExactly(scalar(TestSite.sum(0, 1)), SUM);

        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(2);
        before.close();
        world.advance(0);
        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(1);
    }

    @Test
    void aSiteThatNoLongerHoldsTheVersionSaysSo() throws Exception {
        Federation job = world.open("job", LOANS);
        world.lender1.publish(LOANS, 1);
        world.restart(world.lender1);
        assertThat(world.lender1.versionsAfterUpkeep()).isEqualTo(1);
        assertThatThrownBy(() -> world.ask(job, firstColumnOf(LOANS)))
                .isInstanceOf(PinnedVersionLost.class)
                .hasMessageStartingWith("lender-1");
    }

    @Test
    void aSiteWhoseNewsIsStillOnTheWayIsNotLeftOut() throws Exception {
        world.setPaused("partner-3", true);
        world.partner.publish(LOANS, 0);
        Future<Federation> opening = world.opening(Simulation.FIRST, "job", LOANS);
        world.advance(1);
        world.setPaused("partner-3", false);
        Federation job = world.finish(opening);
        assertThat(job.catalog().map(LOANS).rows()).isEqualTo(3 * TestSite.ROWS);
        assertThatThrownBy(() -> job.catalog().map(BUREAU)).isInstanceOf(LarkspurException.class);
    }

    @Test
    void aTableCrossesEachLinkOnceAndEveryUseIsLogged() throws Exception {
        assertThat(world.hub().shares(MOMENTS)).isFalse();
        List<Federation> jobs = List.of(world.open("a", LOANS), world.open("b", LOANS), world.open("c", LOANS));
        List<Future<List<Answer>>> steps =
                jobs.stream().map(job -> world.asking(job, TABLE)).toList();
        Answer table = world.finish(steps.getFirst()).getFirst();
        assertThat(table).isInstanceOf(MomentTable.class);
        for (Future<List<Answer>> step : steps) {
            assertThat(world.finish(step).getFirst()).isSameAs(table);
        }
        assertThat(world.lender1.lines("partial")).hasSize(1);
        assertThat(world.lender1.lines("confirmation")).hasSize(2);

        assertThat(world.hub().shares(MOMENTS)).isTrue();
        world.lender2.publish(LOANS, 1);
        world.until(() -> !world.hub().shares(MOMENTS));
    }

    @Test
    void aTableThatOnlyOneSiteHasSentIsNotShared() throws Exception {
        Federation job = world.open("job", LOANS);
        world.finish(world.begin(() -> job.exchange(Map.of(world.lender1.id, TABLE))));
        assertThat(world.hub().shares(MOMENTS)).isFalse();
    }

    @Test
    void aCopyThatIsLostIsAskedForInFull() throws Exception {
        Federation job = world.open("job", LOANS);
        List<Answer> tables = world.ask(job, TABLE);
        alterReplies(reply -> List.of(
                reply.getAnswers().getEach(0).hasConfirmed()
                        ? withAnswer(
                                reply, Wire.Answer.newBuilder().setConfirmed(ByteString.copyFromUtf8("no longer kept")))
                        : reply));
        assertThat(world.ask(job, TABLE)).isEqualTo(tables);
        assertThat(world.lender1.lines("partial")).hasSize(2);
        assertThat(world.lender2.lines("partial")).hasSize(1);
    }

    @Test
    void aSharedSumThatOneSiteDisownsCostsOneTryThoughNoCopyIsLeft() throws Exception {
        Federation job = world.open("job", LOANS);
        job.addAnswersAsTheyArrive();
        world.ask(job, TABLE);
        assertThat(world.hub()).extracting("copies.copies.entries").isInstanceOfSatisfying(Map.class, Map::clear);
        alterReplies(reply -> List.of(
                reply.getAnswers().getEach(0).hasConfirmed()
                        ? withAnswer(
                                reply, Wire.Answer.newBuilder().setConfirmed(ByteString.copyFromUtf8("other bits")))
                        : reply));
        long before = job.traffic().roundTrips();

        world.ask(job, TABLE);

        assertThat(job.traffic().roundTrips()).isEqualTo(before + 2);
        assertThat(world.lender2.lines("partial")).hasSize(2);
    }

    /** Those of the first lender. */
    private void alterReplies(Function<Wire.Reply, List<Wire.Reply>> change) {
        world.tamper = (site, message) -> site.equals(world.lender1.id) && message.hasReply()
                ? change.apply(message.getReply()).stream()
                        .map(reply -> Wire.FromSite.newBuilder().setReply(reply).build())
                        .toList()
                : List.of(message);
    }

    private static Wire.Reply withAnswer(Wire.Reply reply, Wire.Answer.Builder answer) {
        return reply.toBuilder()
                .setAnswers(Wire.Answers.newBuilder().addEach(answer))
                .build();
    }

    private void assertFails(Federation job, ErrorCode code) {
        assertThatThrownBy(() -> world.ask(job, firstColumnOf(LOANS)))
                .isInstanceOfSatisfying(
                        LarkspurException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
}
