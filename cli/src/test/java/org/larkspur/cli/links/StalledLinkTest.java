package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.scoreOf;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.link.LinkKind;

/** A link that owes an answer and moves no byte is down. A slow link is not, nor is a site with a long pass. */
@Timeout(120)
class StalledLinkTest {
    /** Its answer takes the bulk link. */
    private static final Work TABLE = new Work(List.of(Questions.MOMENTS), Set.of());

    private Simulation world;
    private Federation job;

    @BeforeEach
    void build(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
        job = world.open("job", LOANS);
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @ParameterizedTest
    @EnumSource
    void aConnectionThatLosesTheDirectionFromTheSiteIsReplaced(LinkKind kind) throws Exception {
        link(FIRST, kind).stuckFromSite = true;
        Connection toFollower = link(SECOND, kind);
        Future<?> step = asked(kind == LinkKind.BULK ? TABLE : scoreOf(LOANS), kind);

        world.advance(9);
        assertThat(world.hub().ready()).isFalse();
        assertThat(waitingFor()).startsWith("lender-1, last heard");
        world.advance(6);

        assertThat(toFollower.isOver())
                .as("the way to the follower is tested anew")
                .isTrue();
        assertThat(world.hub().ready()).isTrue();
        world.finish(step);
    }

    /** A real link that drops large packets cannot be dialled again, which the cut stands for. */
    @Test
    void theDeadlineCountsFromWhenTheAnswerStuck() {
        link(FIRST, LinkKind.BULK).stuckFromSite = true;
        Future<?> step = asked(TABLE, LinkKind.BULK);
        world.advance(9);
        world.cut("lender-1");

        world.advance(111);
        assertThat(step).isNotDone();
        world.advance(10);
        assertUnreachable(step);
    }

    private void stallEveryStep() {
        world.spoil = link -> link.stuckToSite |= link.site.equals(world.lender1.id)
                && link.toSite.stream()
                        .anyMatch(bytes -> Messages.parse(Wire.ToSite.getDefaultInstance(), bytes)
                                .hasStep());
    }

    @Test
    void aSiteThatAlwaysComesBackButNeverGetsTheRequestFailsTheJob() {
        stallEveryStep();
        Future<?> step = world.asking(job, scoreOf(LOANS));

        world.advance(10);
        for (int second = 10; second < 120; second++) {
            assertThat(waitingFor()).startsWith("lender-1, ");
            world.advance(1);
        }
        assertThat(step).isNotDone();
        // The 120 s count from the first break, and end with the try that is then under way.
        world.advance(20);
        assertUnreachable(step);
    }

    @Test
    void aLongAnswerOnASlowLinkIsWaitedFor() throws Exception {
        Connection slow = link(FIRST, LinkKind.BULK);
        slow.congested = true;
        assertWaitedFor(asked(TABLE, LinkKind.BULK), () -> slow.congested = false);
    }

    @Test
    void aLongRequestOnASlowLinkIsWaitedFor() throws Exception {
        Connection slow = link(FIRST, LinkKind.MAIN);
        slow.congestedToSite = true;
        assertWaitedFor(world.asking(job, scoreOf(LOANS)), () -> slow.congestedToSite = false);
    }

    @Test
    void aStalledLinkToAFollowerCostsTheLeaderNothing() throws Exception {
        Connection toLeader = link(FIRST, LinkKind.MAIN);
        link(SECOND, LinkKind.MAIN).stuckFromSite = true;

        world.advance(20);

        assertThat(toLeader.isOver()).isFalse();
    }

    @Test
    void aLongAnnouncementOnASlowLinkIsWaitedFor() throws Exception {
        world.restart(world.lender1);
        world.spoil = link -> link.congested = link.site.equals(world.lender1.id);
        world.advance(1);
        Connection slow = link(FIRST, LinkKind.MAIN);

        world.advance(30);
        world.spoil = link -> link.congested = false;
        world.advance(1);

        assertThat(slow.isOver()).isFalse();
        assertThat(world.hub().ready()).isTrue();
    }

    @Test
    void aStepThatCouldNotBeSentDoesNotSpoilTheLink() throws Exception {
        Work work = Questions.sums(Questions.X.times(Matrix.filled(TestSite.COLS, 100, 1)));

        for (int step = 0; step < 3; step++) {
            link(FIRST, LinkKind.MAIN).heapIsFull = true;
            assertThat(world.asking(job, work)).isDone();
        }

        assertThat(world.ask(job, work)).hasOnlyElementsOfType(Cells.class);
    }

    @Test
    void aLongPassIsWaitedFor() throws Exception {
        world.lender1.scansUntil = new CompletableFuture<>();
        assertWaitedFor(world.asking(job, scoreOf(LOANS)), () -> world.lender1.scansUntil.complete(null));
    }

    @Test
    void answersStandInForTheHeartbeatsThatWaitBehindThem() {
        Connection slow = link(FIRST, LinkKind.MAIN);
        Wire.FromSite answer = Wire.FromSite.newBuilder()
                .setReply(Wire.Reply.newBuilder()
                        .setStamp(Identifiers.encode(new Stamp(Questions.attempt("other"), 1, 1)))
                        .setVersion("v1")
                        .setAnswers(Wire.Answers.getDefaultInstance()))
                .build();
        world.tamper = (site, message) -> List.of(site.equals(slow.site) ? answer : message);

        world.advance(140);

        assertThat(world.hub().ready()).isTrue();
    }

    private void assertWaitedFor(Future<?> step, Runnable release) throws Exception {
        world.advance(140);
        assertThat(world.hub().ready()).isTrue();
        release.run();
        world.advance(1);
        world.finish(step);
        assertThat(job.traffic().roundTrips()).as("nothing is asked twice").isEqualTo(2);
    }

    /** Returns once the first lender's answer waits on that link. */
    private Future<?> asked(Work work, LinkKind kind) {
        Future<?> step = world.asking(job, work);
        world.until(() -> link(FIRST, kind).fromSite.stream()
                .anyMatch(bytes -> Messages.parse(Wire.FromSite.getDefaultInstance(), bytes)
                        .hasReply()));
        return step;
    }

    private String waitingFor() {
        return world.hub().waitingFor(Questions.attempt("job")).orElse("nothing");
    }

    private Connection link(String coordinator, LinkKind kind) {
        return world.connections.stream()
                .filter(link ->
                        link.site.equals(world.lender1.id) && link.coordinator.equals(coordinator) && link.kind == kind)
                .findFirst()
                .orElseThrow();
    }

    private void assertUnreachable(Future<?> step) {
        assertThat(step).isDone();
        assertThatThrownBy(() -> world.finish(step))
                .isInstanceOfSatisfying(
                        LarkspurException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.SITE_UNREACHABLE));
    }
}
