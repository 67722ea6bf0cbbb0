package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.Repeat;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Analyst;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.coordinator.ScriptedEngine;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.federation.Availability;
import org.larkspur.coordinator.ledger.Retention;

@Execution(ExecutionMode.CONCURRENT)
class JobLimitsTest {
    private static final String HOLD = "{'script': 'hold'}";
    private static final Duration DAY = Duration.ofDays(1);

    @TempDir
    Path folder;

    @Test
    void aFreedPlaceGoesToTheAnalystWithTheFewestRunning() throws IOException {
        try (Coordinators cluster = start(new JobLimits(3, 2, 100, 100, 9, DAY))) {
            Analyst ada = cluster.leader().ada();
            Analyst cy = cluster.leader().as("cy");
            List<String> adas = Stream.generate(() -> ada.submit(HOLD)).limit(4).toList();
            cluster.leader().as("bob").submit(HOLD);
            String cys = cy.submit(HOLD);
            await().until(() -> cluster.engine.started.size() == 3);
            assertThat(ada.job(adas.get(2)).get("state").asText()).isEqualTo("QUEUED");
            assertThat(ada.job(adas.get(2)).get("waiting_for").asText()).contains("an analyst may run 2");
            assertThat(cy.job(cys).get("waiting_for").asText()).contains("the coordinator runs 3");

            ada.delete("/v1/jobs/" + adas.get(0));
            await().until(() -> cluster.engine.started.size() == 4);
            assertThat(cluster.engine.started.getLast().job().name()).isEqualTo(cys);

            assertThat(ada.delete("/v1/jobs/" + adas.get(2)).errorCode()).isEqualTo("CANCELLED");
            cluster.engine.release.countDown();
            assertThat(ada.awaitEnd(adas.get(3)).get("state").asText()).isEqualTo("COMPLETED");
            assertThat(cluster.engine.requests).doesNotContainKey(new JobId(adas.get(2)));
        }
    }

    @Test
    void aScriptThatIsTooDeepToSurveyHoldsUpNoOther() throws IOException {
        try (Coordinators cluster = start(new JobLimits(1, 1, 9, 9, 9, DAY))) {
            Analyst ada = cluster.leader().ada();
            ada.submit("{'script': 'hold', 'args': {'remote': 1}}");
            ada.submit("{'script': 'hold', 'args': {'deep': 1}}");
            String other = ada.submit("{'script': 'draw'}");

            cluster.engine.remote = Availability.DELAYED;

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> ada.job(other).get("state").asText().equals("COMPLETED"));
        }
    }

    @Test
    void aJobGoesAheadOfThoseThatNeedAMissingSite() throws IOException {
        try (Coordinators cluster = start(new JobLimits(1, 1, 9, 9, 9, DAY))) {
            Analyst ada = cluster.leader().ada();
            String remote = "{'script': 'hold', 'args': {'remote': 1}}";
            String running = ada.submit(remote);
            String queued = ada.submit(remote);
            String other = ada.submit("{'script': 'draw'}");

            cluster.engine.remote = Availability.DELAYED;
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> ada.job(other).get("state").asText().equals("COMPLETED"));
            assertThat(ada.job(queued).get("state").asText()).isEqualTo("QUEUED");

            cluster.engine.remote = Availability.AVAILABLE;
            cluster.engine.release.countDown();
            assertThat(ada.awaitEnd(running).get("state").asText()).isEqualTo("COMPLETED");
            assertThat(ada.job(running).get("attempt").asInt()).isOne();
            assertThat(ada.awaitEnd(queued).get("state").asText()).isEqualTo("COMPLETED");
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 9, bob", "9, 3, ada"})
    void aSlowSitesJobsMakeRoomForOneThatDoesNotNeedIt(int places, int ofAnAnalyst, String analyst) throws IOException {
        try (Coordinators cluster = start(new JobLimits(places, ofAnAnalyst, 99, 99, 9, DAY))) {
            Analyst ada = cluster.leader().ada();
            List<String> slow = Stream.generate(() -> ada.submit("{'script': 'hold', 'args': {'remote': 1}}"))
                    .limit(5)
                    .toList();
            await().until(() -> cluster.engine.started.size() == 3);
            cluster.engine.remoteOwesReplies = true;

            Analyst other = cluster.leader().as(analyst);
            String quick = other.submit("{'script': 'draw'}");

            await().until(() -> other.job(quick).get("state").asText().equals("COMPLETED"));
            assertThat(cluster.engine.interrupted).containsOnly(new AttemptId(new JobId(slow.get(2)), 1));
            cluster.engine.release.countDown();
            for (String id : slow) {
                assertThat(ada.awaitEnd(id).get("state").asText()).isEqualTo("COMPLETED");
                assertThat(ada.job(id).get("attempt").asInt()).isOne();
            }
        }
    }

    @Test
    void theyGiveUpTheirMemoryTooWithoutWaitingForItsReply() throws IOException {
        try (Coordinators cluster = start(JobLimits.STANDARD)) {
            Analyst ada = cluster.leader().ada();
            List<String> slow = Stream.generate(() -> ada.submit("{'script': 'stock', 'args': {'remote': 1}}"))
                    .limit(5)
                    .toList();
            await().until(() -> holdersOfMemory(ada).size() == 3);
            cluster.engine.remoteOwesReplies = true;

            String other = ada.submit("{'script': 'stock'}");

            await().until(() -> holdersOfMemory(ada).contains(other));
            cluster.engine.release.countDown();
            slow.forEach(
                    id -> assertThat(ada.awaitEnd(id).get("state").asText()).isEqualTo("COMPLETED"));
        }
    }

    @Test
    void aJobGivesUpItsPlaceForASiteThatItWasNotExpectedToNeed() throws IOException {
        try (Coordinators cluster = start(new JobLimits(1, 1, 9, 9, 9, DAY))) {
            Analyst ada = cluster.leader().ada();
            String id = ada.submit("{'script': 'hold', 'args': {'unforeseen': 1}}");
            await().until(() -> cluster.engine.started.size() == 2);
            cluster.engine.remote = Availability.DELAYED;

            ada.complete(1, 1);

            assertThat(cluster.engine.interrupted).containsExactly(new AttemptId(new JobId(id), 2));
        }
    }

    @Test
    void queuedJobsFailForALostSiteWithoutBeingStarted() throws IOException {
        try (Coordinators cluster = start(new JobLimits(1, 1, 99, 99, 9, DAY))) {
            Analyst ada = cluster.leader().ada();
            ada.submit(HOLD);
            await().until(() -> cluster.engine.started.size() == 1);
            String local = ada.submit(HOLD);
            List<String> queued = Stream.generate(() -> ada.submit("{'script': 'hold', 'args': {'remote': 1}}"))
                    .limit(20)
                    .toList();

            cluster.engine.remote = Availability.UNREACHABLE;

            for (String id : queued) {
                assertThat(ada.awaitEnd(id).path("error").toString()).contains("SITE_UNREACHABLE", "lender-01");
            }
            assertThat(cluster.engine.started).hasSize(1);
            assertThat(ada.job(local).get("state").asText()).isEqualTo("QUEUED");
        }
    }

    @Test
    void aSuspendedJobKeepsItsVersionsUntilItIsCancelled() throws IOException {
        try (Coordinators cluster = start(new JobLimits(1, 1, 9, 9, 9, DAY))) {
            Analyst ada = cluster.leader().ada();
            String id = ada.submit("{'script': 'hold', 'args': {'remote': 1}}");
            AttemptId attempt = new AttemptId(new JobId(id), 1);
            await().until(() -> cluster.engine.started.contains(attempt));
            cluster.engine.remote = Availability.DELAYED;
            ada.complete(1, 1);

            assertThat(ada.job(id).get("waiting_for").asText()).contains("a site");
            assertThat(cluster.engine.interrupted).containsExactly(attempt);
            assertThat(cluster.engine.closed).doesNotContain(attempt);
            assertThat(ada.delete("/v1/jobs/" + id).errorCode()).isEqualTo("CANCELLED");
            assertThat(cluster.engine.closed).contains(attempt);
        }
    }

    @Test
    void jobsThatHaveGivenUpTheirMemoryFailWhenTheirSiteIsLostWithoutGettingItBack() throws IOException {
        try (Coordinators cluster = start(JobLimits.STANDARD)) {
            Analyst ada = cluster.leader().ada();
            String remote = "{'script': 'hoard', 'args': {'remote': 1}}";
            String displaced = ada.submit(remote);
            await().until(() -> holdersOfMemory(ada).equals(List.of(displaced)));
            cluster.engine.remote = Availability.DELAYED;
            String local = ada.submit("{'script': 'hoard'}");
            await().until(() -> holdersOfMemory(ada).equals(List.of(local)));
            String neverAdmitted = ada.submit(remote);
            await().until(() ->
                    ada.job(neverAdmitted).path("waiting_for").asText().contains("memory"));

            cluster.engine.remoteIsLost = true;
            cluster.engine.remote = Availability.UNREACHABLE;

            for (String id : List.of(displaced, neverAdmitted)) {
                assertThat(ada.awaitEnd(id).at("/error/code").asText()).isEqualTo("SITE_UNREACHABLE");
            }
            assertThat(holdersOfMemory(ada)).containsExactly(local);
        }
    }

    @Test
    void aJobThatMayNotNeedItsLostSiteGetsTheMemoryToFindOut() throws IOException {
        try (Coordinators cluster = start(JobLimits.STANDARD)) {
            Analyst ada = cluster.leader().ada();
            String local = ada.submit("{'script': 'loop', 'args': {'large': 1}}");
            await().until(() -> holdersOfMemory(ada).equals(List.of(local)));
            String remote = ada.submit("{'script': 'hoard', 'args': {'remote': 1}}");
            await().until(() -> ada.job(remote).path("waiting_for").asText().contains("memory"));

            cluster.engine.remote = Availability.UNREACHABLE;

            await().until(() -> holdersOfMemory(ada).equals(List.of(remote)));
        }
    }

    @Test
    void anAttemptIsPendingWhileItsJobWaitsForMemoryAndNoLonger() throws IOException {
        try (Coordinators cluster = start(JobLimits.STANDARD)) {
            Analyst ada = cluster.leader().ada();
            String holder = ada.submit("{'script': 'hoard'}");
            await().until(() -> holdersOfMemory(ada).equals(List.of(holder)));
            String id = ada.submit("{'script': 'hoard'}");
            await().until(() -> ada.job(id).path("waiting_for").asText().contains("memory"));
            Jobs jobs = cluster.leader().jobs;

            assertThat(jobs.isPending(new AttemptId(new JobId(id), 1))).isTrue();
            assertThat(jobs.isPending(new AttemptId(new JobId(id), 2))).isFalse();
            ada.delete("/v1/jobs/" + id);
            await().until(() -> !jobs.isPending(new AttemptId(new JobId(id), 1)));
        }
    }

    private static List<String> holdersOfMemory(Analyst operator) {
        return operator.get("/v1/operator/jobs").json().findParents("memory_bytes").stream()
                .filter(job -> job.get("memory_bytes").asLong() > 0)
                .map(job -> job.get("id").asText())
                .toList();
    }

    @Test
    void aFullQueueTurnsAwayNewJobsButNotRetries() throws IOException {
        try (Coordinators cluster = start(new JobLimits(1, 1, 3, 2, 9, DAY))) {
            Analyst ada = cluster.leader().ada();
            Analyst bob = cluster.leader().as("bob");
            String first = ada.submit("{'script': 'hold', 'request_id': 'r'}");
            ada.submit(HOLD);

            assertThat(ada.post("/v1/jobs", HOLD).status()).isEqualTo(429);
            assertThat(ada.submit("{'script': 'hold', 'request_id': 'r'}")).isEqualTo(first);
            bob.submit(HOLD);
            assertThat(bob.post("/v1/jobs", HOLD).errorCode()).isEqualTo("LIMIT_EXCEEDED");
        }
    }

    @Test
    void aJobThatRunsTooLongFails() throws IOException {
        try (Coordinators cluster = start(new JobLimits(9, 9, 9, 9, 9, Duration.ofSeconds(2)))) {
            Analyst ada = cluster.leader().ada();
            JsonNode endless = ada.awaitEnd(ada.submit(HOLD));

            assertThat(endless.get("error").toString()).contains("LIMIT_EXCEEDED", "the longest allowed");

            await().until(() -> cluster.engine.interrupted.size() == 1);
        }
    }

    @Test
    void aJobThatOutlivesTooManyLeadersIsNotRunAgain() throws IOException {
        try (Coordinators cluster = start(new JobLimits(9, 9, 9, 9, 2, DAY))) {
            Node node = cluster.leader();
            String id = node.ada().submit(HOLD);
            for (int attempt : List.of(1, 2)) {
                await().until(() -> cluster.engine.started.size() == attempt);
                node.stop();
                node.start();
            }

            assertThat(cluster.leader().ada().awaitEnd(id).at("/error/code").asText())
                    .isEqualTo("LIMIT_EXCEEDED");
            assertThat(cluster.engine.started).hasSize(2);
        }
    }

    @Test
    void aResumedJobThatComputesWhileItsLeadersDieIsFailedByName() throws IOException {
        try (Coordinators cluster = start(new JobLimits(9, 9, 9, 9, 2, DAY))) {
            Node node = cluster.leader();
            String id = node.ada().submit("{'script': 'persist', 'args': {'stores': 1}}");
            for (int leader : List.of(1, 2, 3, 4)) {
                await().until(() -> cluster.engine.started.size() == leader);
                node.stop();
                node.start();
            }

            assertThat(cluster.leader().ada().awaitEnd(id).at("/error/message").asText())
                    .contains("the leader was lost");
            assertThat(cluster.engine.started).hasSize(4);
        }
    }

    @Test
    void soIsOneThatOnlyWaitsButAfterFiveTimesAsMany() throws IOException {
        try (Coordinators cluster = start(new JobLimits(9, 9, 9, 9, 2, DAY))) {
            Node node = cluster.leader();
            String id = node.ada().submit("{'script': 'persist', 'args': {'stores': 1, 'unanswered': 1}}");
            await().until(() -> cluster.engine.started.size() == 1);
            for (int waits = 0; waits <= 10; waits++) {
                await().until(cluster.engine.unanswered::get, Predicate.isEqual(waits));
                node.stop();
                node.start();
            }

            assertThat(cluster.leader().ada().awaitEnd(id).at("/error/message").asText())
                    .contains("the leader was lost");
        }
    }

    @Test
    void aJobThatFillsTheHeapFailsByNameAtOnce() throws IOException {
        try (Coordinators cluster = start(JobLimits.STANDARD)) {
            Analyst ada = cluster.leader().ada();

            JsonNode job = ada.awaitEnd(ada.submit("{'script': 'gorge'}"));

            assertThat(job.get("error").toString()).contains("LIMIT_EXCEEDED", "ran out of memory");
            assertThat(cluster.engine.started).hasSize(1);
        }
    }

    @Test
    void amongOthersOnlyTheJobThatKeepsFillingTheHeapFails() throws IOException {
        try (Coordinators cluster = start(JobLimits.STANDARD)) {
            Analyst ada = cluster.leader().ada();
            String bystander = ada.submit("{'script': 'loop'}");
            await().until(() -> cluster.engine.started.size() == 1);

            JsonNode victim = ada.awaitEnd(ada.submit("{'script': 'gorge', 'args': {'times': 1}}"));
            String culprit = ada.submit("{'script': 'gorge'}");
            await().until(() -> ada.job(culprit).get("attempt").asInt() > 1
                    || ada.job(culprit).hasNonNull("error"));
            cluster.engine.release.countDown();

            assertThat(victim.get("state").asText()).isEqualTo("COMPLETED");
            assertThat(ada.awaitEnd(culprit).get("error").toString()).contains("LIMIT_EXCEEDED", "ran out of memory");
            assertThat(ada.job(culprit).get("attempt").asInt()).isLessThanOrEqualTo(4);
            assertThat(ada.awaitEnd(bystander).get("state").asText()).isEqualTo("COMPLETED");
        }
    }

    @Test
    void aRequestIdDoesNotReturnAJobThatWasHeldToALooserTolerance() throws IOException {
        try (Coordinators cluster = start(JobLimits.STANDARD)) {
            Analyst ada = cluster.leader().ada();
            ada.submit("{'script': 'draw', 'request_id': 'r', 'tolerance': 0.001}");

            assertThat(ada.post("/v1/jobs", "{'script': 'draw', 'request_id': 'r'}")
                            .status())
                    .isEqualTo(409);
        }
    }

    @Test
    void aRepeatOrAPinnedJobDoesNotWaitForASiteThatHasPublishedItsDatasetSince() throws Exception {
        try (Coordinators cluster = start(JobLimits.STANDARD)) {
            Jobs jobs = cluster.leader().jobs;
            JobId pinned = new JobId(cluster.leader().ada().submit("{'script': 'hold', 'args': {'remote': 1}}"));
            Repeat first = new Repeat(
                    pinned.name(), new TreeMap<>(Map.of(ScriptedEngine.NEARBY.name(), "v1")), List.of("remote"));
            JobId repeat = jobs.submit(
                    new JobRequest(
                            new Submission(
                                    new AnalystId("ada"),
                                    "hold",
                                    new TreeMap<>(Map.of("remote", 1L)),
                                    SiteChoice.ALL,
                                    first),
                            RunOptions.DEFAULT),
                    null);
            OutageWatch.Known known =
                    new OutageWatch.Known(Set.of(new DatasetName("remote")), Set.of(ScriptedEngine.NEARBY));
            cluster.engine.remote = Availability.DELAYED;

            Map<JobId, Availability> found = new OutageWatch(jobs.documents(), cluster.engine, () -> 0)
                    .survey(Set.of(pinned, repeat), job -> Optional.of(known).filter(_ -> job.equals(pinned)));

            assertThat(found).isEqualTo(Map.of(pinned, Availability.AVAILABLE, repeat, Availability.AVAILABLE));
        }
    }

    @Test
    void slowScriptsAreSurveyedAFewAtATime() throws IOException {
        try (Coordinators cluster = start(JobLimits.STANDARD)) {
            Analyst ada = cluster.leader().ada();
            Set<JobId> jobs = Set.copyOf(
                    Stream.generate(() -> new JobId(ada.submit(HOLD))).limit(3).toList());
            cluster.engine.remote = Availability.DELAYED;
            AtomicLong nanos = new AtomicLong();
            OutageWatch watch = new OutageWatch(
                    cluster.leader().jobs.documents(), cluster.engine, () -> nanos.addAndGet(1_000_000_000));

            assertThat(Stream.generate(() ->
                                    watch.survey(jobs, _ -> Optional.empty()).size())
                            .limit(3))
                    .containsExactly(1, 2, 3);
        }
    }

    @Test
    void aNewAttemptIsNotChargedForWhatTheLastOneHeld() throws IOException {
        try (Coordinators cluster = start(JobLimits.STANDARD)) {
            Analyst ada = cluster.leader().ada();

            JsonNode job = ada.awaitEnd(ada.submit("{'script': 'relapse'}"));

            assertThat(job.get("state").asText()).as(job.toString()).isEqualTo("COMPLETED");
            assertThat(job.get("attempt").asInt()).isEqualTo(2);
        }
    }

    @Test
    void aDocumentIsNotSpeltOutBeyondWhatCanBeStored() {
        List<String> terabyte = Collections.nCopies(1 << 20, "a".repeat(1 << 20));

        assertThatThrownBy(() -> JobDocuments.encode(terabyte, "report")).hasMessageContaining("too long to store");
    }

    @Test
    void noJobMayHoldMoreThanTheHeapHasForOne() {
        try (JobMemory.Account account = new JobMemory(80, 800, System::nanoTime).open(new AnalystId("ada"), () -> 0)) {
            account.hold("matrices", 100);

            assertThatThrownBy(() -> account.hold("answers", 1)).hasMessageContaining("has for one job");
        }
    }

    private Coordinators start(JobLimits limits) throws IOException {
        return new Coordinators(folder, 1, limits, Retention.STANDARD);
    }
}
