package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.MOMENTS;
import static org.larkspur.cli.links.Questions.X;
import static org.larkspur.cli.links.Questions.firstColumnOf;
import static org.larkspur.cli.links.Questions.scalar;
import static org.larkspur.cli.links.Questions.sums;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.Anchor;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.codec.MomentTables;
import org.larkspur.protocol.link.LinkKind;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.gateway.Gateway;
import org.larkspur.site.policy.SitePolicy;

/** What a site lets out, whom it serves, and for how long it holds things. */
@Timeout(120)
class GatewayTest {
    private static final Answer SUM = scalar(TestSite.sum(0, 0));
    private static final RowExpr CARRIED = X.select(0).map(UnaryOp.ABS);

    private Simulation world;
    private TestSite site;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
        site = world.lender1;
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void aJobThatHasKilledTheSiteThreeTimesIsRefusedByNameAndOthersAreServed() throws Exception {
        Files.writeString(site.root.resolve("marks/suspects"), "3 killer\n1 bystander\n");
        world.restart(site);
        world.advance(2);

        assertThat(world.ask(world.open("killer", LOANS), Questions.scoreOf(LOANS)))
                .containsExactly(Refusal.TOO_LARGE, SUM);
        assertThat(world.ask(world.open("bystander", LOANS), Questions.scoreOf(LOANS)))
                .containsOnly(SUM);
    }

    @Test
    void theLogSaysWhichAggregatesAlsoPassedACheckOfRanges() throws Exception {
        Fragment checked = new Fragment.Sums(Cohort.allOf(LOANS), X);
        RangeCheck check = new RangeCheck(
                checked,
                RangeCheck.Scope.KINK,
                List.of(new RangeCheck.Step(List.of(), RangeCheck.Step.EXACT)),
                List.of(0),
                Matrix.scalar(0));
        Fragment plain = new Fragment.Sums(Cohort.allOf(LOANS), X.select(0));
        world.ask(world.open("job", LOANS), new Work(List.of(checked, plain), Set.of(), List.of(check)));

        assertThat(site.lines("partial, ranges confirmed"))
                .map(line -> line.get("fragment").asText())
                .containsExactly(checked.lineage().toString());
        assertThat(site.lines("partial")).hasSize(1);
    }

    @Test
    void theBytesOnTheLinksAreExactlyThoseThatTheLogVouchesFor() throws Exception {
        Federation job = world.open("job", LOANS);
        Cohort all = Cohort.allOf(LOANS);
        RowExpr tooFew = X.select(0).zip(BinaryOp.EQUAL, RowExpr.constant(1));
        Work mixed = new Work(
                List.of(
                        new Fragment.Sums(all, X),
                        MOMENTS,
                        new Fragment.Sums(all.and(List.of(tooFew)), X),
                        new Fragment.Sums(all, CARRIED.recalled())),
                Set.of());
        world.ask(job, mixed);
        world.ask(job, mixed);
        world.advance(5);

        List<JsonNode> lines = site.lines();
        assertThat(lines)
                .map(line -> line.get("what").asText())
                .contains(
                        "announcement", "heartbeat", "opened", "partial", "confirmation", "NARROW_FILTER", "forgotten");
        List<JsonNode> unmatched = new ArrayList<>(lines);
        List<ByteString> begunSeries = new ArrayList<>();
        for (ByteString message : world.sentBy.get(site.id)) {
            ByteString series = ByteString.copyFrom(Collections.nCopies(15, message));
            if (begunSeries.remove(message)) {
                continue;
            }
            if (unmatched.removeIf(line -> vouchesForStartOf(line, series) && isSeries(line))) {
                begunSeries.addAll(Collections.nCopies(14, message));
                continue;
            }
            for (ByteString rest = message; !rest.isEmpty(); ) {
                ByteString tail = rest;
                JsonNode line = unmatched.stream()
                        .filter(next -> vouchesForStartOf(next, tail))
                        .findFirst()
                        .orElseThrow();
                unmatched.remove(line);
                rest = rest.substring(line.get("bytes").asInt());
            }
        }
        assertThat(unmatched).isEmpty();
    }

    @Test
    void anIdleSiteLogsOneLineForFifteenHeartbeatsBeforeItSendsTheFirst() throws Exception {
        world.advance(10);
        int before = site.lines().size();
        world.advance(300);

        List<JsonNode> lines = site.lines();
        assertThat(lines.size() - before).as("lines to both coordinators").isEqualTo(2 * 300 / 30);
        Map<ByteString, Long> sent = world.sentBy.get(site.id).stream()
                .collect(Collectors.groupingBy(message -> message, Collectors.counting()));
        assertThat(world.sentBy.get(site.id)).hasSizeGreaterThan(2 * 300 / 2);
        assertThat(sent).allSatisfy((message, times) -> {
            ByteString series = ByteString.copyFrom(Collections.nCopies(15, message));
            long logged = lines.stream()
                    .mapToLong(line -> vouchesForStartOf(line, message) ? 1 : vouchesForStartOf(line, series) ? 15 : 0)
                    .sum();
            assertThat(times).isLessThanOrEqualTo(logged);
        });
    }

    @Test
    void aBacklogOfTablesHoldsUpMoreTablesButNoIteration() throws Exception {
        world.connections.forEach(link -> link.backlog = link.site.equals(site.id) ? 200L << 20 : 0);
        Future<List<Answer>> table = world.asking(world.open("table", LOANS), new Work(List.of(MOMENTS), Set.of()));
        world.until(() -> world.hub().waitingFor(Questions.attempt("table")).isPresent());
        assertThat(site.lines("partial")).isEmpty();
        assertThat(world.ask(world.open("loop", LOANS), firstColumnOf(LOANS))).containsExactly(SUM, SUM);

        world.connections.forEach(link -> link.backlog = 0);
        world.advance(2);
        assertThat(world.finish(table)).hasOnlyElementsOfType(MomentTable.class);
    }

    @Test
    void aSiteOutsideAJobLearnsNothingOfIt() throws Exception {
        world.ask(world.open("job", LOANS), firstColumnOf(LOANS));
        assertThat(world.partner.lines()).allMatch(line -> line.get("job").isNull());
    }

    @Test
    void thePolicyIsCheckedAtTheOpeningAndAgainAtEveryStep() throws Exception {
        Federation job = world.open("job", LOANS);
        new SitePolicy(50, Set.of("ada"), Set.of("loans"), Set.of("*"), Set.of()).write(site.policyFile());
        assertThat(world.ask(job, firstColumnOf(LOANS))).containsExactly(SUM, SUM);
        Cohort filteredByAnother = Cohort.allOf(LOANS).and(List.of(RowExpr.source(new DatasetName("secrets"), 1)));
        Work sly = new Work(List.of(new Fragment.Sums(filteredByAnother, X)), Set.of());
        assertThat(world.ask(job, sly).getFirst()).isEqualTo(Refusal.NOT_ADMITTED);

        new SitePolicy(50, Set.of("somebody-else"), Set.of("*"), Set.of("*"), Set.of()).write(site.policyFile());
        assertThat(world.ask(job, firstColumnOf(LOANS))).containsExactly(Refusal.NOT_ADMITTED, SUM);
        assertThatThrownBy(() -> world.open("next", LOANS))
                .isInstanceOfSatisfying(
                        LarkspurException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.POLICY_DENIED));
        assertThat(site.lines("NOT_ADMITTED")).hasSize(3);
    }

    @Test
    void anAnalystOrADatasetThatIsWithdrawnDuringAScanGetsNoAnswer() throws Exception {
        Set<String> all = Set.of("*");
        Federation job = world.open("job", LOANS);
        for (SitePolicy stricter : List.of(
                new SitePolicy(50, Set.of("somebody-else"), all, all, Set.of()),
                new SitePolicy(50, all, Set.of("others"), all, Set.of()))) {
            SitePolicy.OPEN.write(site.policyFile());
            assertThat(askWhileAdopting(stricter, job, Questions.scoreOf(LOANS)))
                    .containsExactly(Refusal.NOT_ADMITTED, SUM);
        }
        assertThat(site.lines("partial")).isEmpty();
    }

    @Test
    void aStepIsJudgedAgainIfTheThresholdRisesDuringItsScan() throws Exception {
        Cohort half = Cohort.allOf(LOANS).and(List.of(X.select(0).zip(BinaryOp.GREATER, RowExpr.constant(8))));
        Work work = new Work(
                List.of(
                        new Fragment.Sums(half, X),
                        Questions.scoreOf(LOANS).fragments().getFirst()),
                Set.of());

        List<Answer> answers = askWhileAdopting(SitePolicy.OPEN.raisedTo(150), world.open("job", LOANS), work);

        assertThat(answers.getFirst()).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(site.lines("partial"))
                .singleElement()
                .matches(line -> line.get("min_rows").asInt() >= 150);
    }

    @Test
    void aValueThatWasKeptUnderALowerThresholdIsForgotten() throws Exception {
        Federation job = world.open("job", LOANS);
        world.ask(job, Questions.sums(CARRIED.kept(), CARRIED));
        SitePolicy.OPEN.raisedTo(150).write(site.policyFile());

        assertThat(world.ask(job, Questions.sums(CARRIED.recalled(), CARRIED)))
                .containsExactly(new Answer.Forgotten(), SUM);
    }

    @Test
    void aTableThatWaitsOnASlowLinkStaysOnceItsDatasetIsWithdrawn() throws Exception {
        Set<String> all = Set.of("*");

        assertThat(askForATableThatWaitsUnder(new SitePolicy(50, all, Set.of("others"), all, Set.of())))
                .startsWith(Refusal.NOT_ADMITTED);
    }

    @Test
    void aChangeOfPolicyThatAllowsAWaitingTableEndsNoSession() throws Exception {
        Set<String> all = Set.of("*");
        List<Connection> before = List.copyOf(world.connections);

        assertThat(askForATableThatWaitsUnder(new SitePolicy(50, all, Set.of(LOANS.name()), all, Set.of())))
                .hasOnlyElementsOfType(MomentTable.class);
        assertThat(before).noneMatch(Connection::isOver);
    }

    private List<Answer> askForATableThatWaitsUnder(SitePolicy policy) throws Exception {
        Federation job = world.open("job", LOANS);
        List<Connection> bulk = world.connections.stream()
                .filter(link -> link.site.equals(site.id) && link.kind == LinkKind.BULK)
                .toList();
        bulk.forEach(link -> link.congested = true);
        Future<List<Answer>> table = world.asking(job, new Work(List.of(MOMENTS), Set.of()));
        world.until(() -> bulk.stream().anyMatch(link -> !link.fromSite.isEmpty()));
        site.flushLog();

        policy.write(site.policyFile());
        world.advance(1);
        bulk.forEach(link -> link.congested = false);
        world.advance(3);
        return world.finish(table);
    }

    private List<Answer> askWhileAdopting(SitePolicy policy, Federation job, Work work) throws Exception {
        return world.askWhile(
                site,
                () -> {
                    policy.write(site.policyFile());
                    return null;
                },
                job,
                work);
    }

    @Test
    void ofADatasetThatNoJobMayReadOnlyTheNameLeaves() throws Exception {
        Federation before = world.open("before", LOANS);
        assertWithheld(
                new SitePolicy(TestSite.ROWS + 1, Set.of("*"), Set.of("*"), Set.of("*"), Set.of()),
                Refusal.SMALL_DATASET);
        Fragment zero = new Fragment.Sums(Cohort.allOf(LOANS), RowExpr.constant(0));
        assertThat(world.ask(before, new Work(List.of(zero), Set.of())).getFirst())
                .isEqualTo(Refusal.SMALL_DATASET);
        assertThatThrownBy(() -> world.open("after", LOANS).catalog().map(LOANS))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_FEW_ROWS);
        assertWithheld(new SitePolicy(50, Set.of("*"), Set.of("others"), Set.of("*"), Set.of()), Refusal.NOT_ADMITTED);

        new SitePolicy(TestSite.ROWS, Set.of("*"), Set.of("*"), Set.of("*"), Set.of()).write(site.policyFile());
        assertThat(world.open("again", LOANS).catalog().map(LOANS).rows()).isEqualTo(2 * TestSite.ROWS);
    }

    private void assertWithheld(SitePolicy policy, Refusal reason) throws Exception {
        policy.write(site.policyFile());
        world.advance(5);
        Wire.Announcement last = world.sentBy.get(site.id).stream()
                .map(message -> Messages.parse(Wire.FromSite.getDefaultInstance(), message))
                .filter(Wire.FromSite::hasAnnouncement)
                .toList()
                .getLast()
                .getAnnouncement();
        assertThat(last.getHoldingsList()).isEmpty();
        assertThat(last.getWithheldList())
                .containsExactly(Wire.Withheld.newBuilder()
                        .setDataset("loans")
                        .setReason(reason.name())
                        .build());
        assertThat(world.hub().catalog().datasets())
                .noneMatch(map -> map.dataset().equals(LOANS));
        assertThatThrownBy(() -> world.hub().catalog().map(LOANS)).hasFieldOrPropertyWithValue("code", reason.code());
    }

    @Test
    void aKeptValueDoesNotOutliveTheAdmissionOfItsDataset() throws Exception {
        DatasetName twin = new DatasetName("twin");
        site.publish(twin, 1);
        world.lender2.publish(twin, 1);
        Federation job = world.open("job", LOANS);
        Cohort sameRows = Cohort.allOf(twin);
        Work keep = new Work(List.of(new Fragment.Sums(sameRows, CARRIED.kept())), Set.of(CARRIED.lineage()));
        Work recall = new Work(List.of(new Fragment.Sums(sameRows, CARRIED.recalled())), Set.of(CARRIED.lineage()));
        world.ask(job, keep);
        assertThat(world.ask(job, recall)).containsExactly(SUM, SUM);

        new SitePolicy(50, Set.of("*"), Set.of("twin"), Set.of("*"), Set.of()).write(site.policyFile());
        assertThat(world.ask(job, recall)).containsExactly(Refusal.NOT_ADMITTED, SUM);
    }

    @Test
    void forgedStepsGetACodeAndNothingElse() throws Exception {
        Wire.Step step = Wire.Step.newBuilder()
                .setTerm(1)
                .setStamp(Identifiers.encode(new Stamp(Questions.attempt("forged"), 1, 1)))
                .setAnalyst("ada")
                .setVersion(site.store.current().version().name())
                .setWork(ByteString.copyFromUtf8("give me row 7"))
                .build();
        Connection link = world.connections.stream()
                .filter(open ->
                        open.site.equals(site.id) && open.coordinator.equals(FIRST) && open.kind == LinkKind.MAIN)
                .findAny()
                .orElseThrow();
        world.sentBy.clear();
        for (Wire.Step forged :
                List.of(step, step.toBuilder().setAnalyst("../\"").build())) {
            link.toSite.add(Wire.ToSite.newBuilder().setStep(forged).build().toByteString());
        }
        world.advance(0);
        ByteString refusal = Wire.FromSite.newBuilder()
                .setReply(Wire.Reply.newBuilder().setStamp(step.getStamp()).setRefused("MALFORMED"))
                .build()
                .toByteString();
        assertThat(world.sentBy.get(site.id)).containsExactly(refusal, refusal);
    }

    @Test
    void aNewLeaderFencesTheOldOneOffEvenAcrossARestart() throws Exception {
        Federation old = world.open("old", LOANS);
        world.ask(old, sums(CARRIED.kept(), CARRIED));
        world.hub(SECOND).lead(2);
        world.advance(31);
        assertThat(intermediates()).isZero();

        world.cut(SECOND);
        world.restart(site);
        Future<List<Answer>> step = world.asking(old, firstColumnOf(LOANS));
        world.advance(10);
        assertThat(step).isNotDone();
        assertThat(site.lines("partial")).hasSize(1);

        world.hub().stepDown();
        assertThatThrownBy(() -> world.finish(step)).isInstanceOf(InterruptedException.class);
        assertThatThrownBy(() -> world.open("later", LOANS)).isInstanceOf(InterruptedException.class);
    }

    @Test
    void keptValuesLastAsLongAsTheirAttempt() throws Exception {
        Federation job = world.open("job", LOANS);
        world.ask(job, sums(CARRIED.kept(), CARRIED));
        world.advance(45);
        assertThat(world.ask(job, sums(CARRIED.recalled(), CARRIED))).containsExactly(SUM, SUM);
        assertThat(intermediates()).isEqualTo(1);
        job.close();
        world.until(() -> intermediates() == 0);
    }

    @Test
    void whenTheCoordinatorDiesValuesGoSoonAndPinsLater() throws Exception {
        world.ask(world.open("job", LOANS), sums(CARRIED.kept(), CARRIED));
        site.publish(LOANS, 1);
        world.kill(FIRST);
        world.advance(25);
        assertThat(intermediates()).isEqualTo(1);
        world.advance(10);
        world.until(() -> intermediates() == 0);
        assertThat(site.versionsAfterUpkeep()).isEqualTo(2);
        world.advance(600);
        assertThat(site.versionsAfterUpkeep()).isEqualTo(2);
        world.hub(Simulation.SECOND).lead(2);
        world.advance(3);
        assertThat(site.versionsAfterUpkeep()).isEqualTo(1);
    }

    @Test
    void pinsGoInTheEndThoughNoOtherCoordinatorEverLeads() throws Exception {
        world.ask(world.open("job", LOANS), sums(CARRIED.kept(), CARRIED));
        site.publish(LOANS, 1);
        world.advance(3);
        world.kill(FIRST);
        world.idleFor(Gateway.PINS_LAPSE.minusMinutes(1), site);
        assertThat(site.versionsAfterUpkeep()).isEqualTo(2);
        world.advance(65);
        assertThat(site.versionsAfterUpkeep()).isEqualTo(1);
    }

    @Test
    void aLeaderThatStepsDownLeavesItsAttemptsVersionsPinned() throws Exception {
        Federation job = world.open("job", LOANS);
        world.ask(job, firstColumnOf(LOANS));
        site.publish(LOANS, 1);
        for (int second = 0; second < 200; second++) {
            world.advance(1);
        }
        world.hub().stepDown();
        job.close();
        world.advance(5);
        assertThat(site.versionsAfterUpkeep()).isEqualTo(2);
    }

    @Test
    void aSiteWhoseLogWasRolledBackFallsSilentAndTheAnchorStays() throws Exception {
        world.advance(10);
        Anchor anchor = world.hub().health().getFirst().anchor().orElseThrow();
        assertThat(site.log.holds(new LogHead(anchor.seq(), anchor.hash()))).isTrue();
        world.kill(site);
        Files.move(site.logFolder(), site.root.resolve("lost"));
        Files.move(site.root.resolve("log-copy"), site.root.resolve("lost-copy"));
        world.restart(site);
        world.advance(30);
        assertThat(site.lines()).isEmpty();
        assertThat(world.hub().health().getFirst().reachable()).isFalse();
        assertThat(world.hub().health().getFirst().anchor()).contains(anchor);
    }

    private long intermediates() {
        return site.evaluator.gauges().intermediates();
    }

    private static boolean isSeries(JsonNode line) {
        return line.get("what").asText().equals("15 heartbeats");
    }

    private static boolean vouchesForStartOf(JsonNode line, ByteString bytes) {
        int length = line.get("bytes").asInt();
        return length <= bytes.size()
                && HexFormat.of()
                        .formatHex(
                                MomentTables.digest(bytes.substring(0, length)).toByteArray())
                        .equals(line.get("sha256").asText());
    }
}
