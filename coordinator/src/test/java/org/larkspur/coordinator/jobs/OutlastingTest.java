package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.Analyst;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.federation.Absence;
import org.larkspur.coordinator.ledger.Retention;

/** Jobs that wait for a site, or are resumed after they have failed for want of it. */
@Execution(ExecutionMode.CONCURRENT)
class OutlastingTest {
    private static final SiteId LENDER = new SiteId("lender-01");
    private static final Map<SiteId, Set<DataVersion>> FIRST_VERSION = Map.of(LENDER, Set.of(new DataVersion("v1")));
    private static final String NEEDING = "{'script': 'persist', 'args': {'remote': 1, 'needs': 1}";

    @TempDir
    Path folder;

    @Test
    void aWaitingJobHoldsNoPlaceButKeepsItsAttemptAndVersionsUnderANewLeader() throws IOException {
        try (Coordinators cluster = startInAnOutage()) {
            String id = cluster.leader().ada().submit(NEEDING + ", 'wait_for_sites': 3600}");
            awaitSetAside(cluster, id);
            assertThat(cluster.engine.closed).hasSize(1);
            cluster.leader().ada().complete(1, 1);

            restart(cluster);
            assertThat(cluster.leader().jobs.heldVersions()).contains(FIRST_VERSION);
            awaitSetAside(cluster, id);
            cluster.engine.remoteIsLost = false;

            JsonNode job = cluster.leader().ada().awaitEnd(id);
            assertThat(job.get("state").asText()).isEqualTo("COMPLETED");
            assertThat(job.get("attempt").asInt()).isOne();
            await().until(() ->
                    cluster.leader().jobs.heldVersions().orElseThrow().isEmpty());
        }
    }

    @Test
    void aWaitingJobCanBeCancelled() throws IOException {
        try (Coordinators cluster = startInAnOutage()) {
            Analyst ada = cluster.leader().ada();
            String id = ada.submit(NEEDING + ", 'wait_for_sites': 3600}");
            awaitSetAside(cluster, id);

            assertThat(ada.delete("/v1/jobs/" + id).errorCode()).isEqualTo("CANCELLED");
            assertThat(cluster.leader().jobs.load().queued()).isZero();
            assertThat(ada.post("/v1/jobs/" + id + "/resume", "").errorCode()).isEqualTo("NOT_RESUMABLE");
        }
    }

    @Test
    void aFailedJobIsResumedOnceAndItsIdLeadsOnIfThatFailsToo() throws IOException {
        try (Coordinators cluster = startInAnOutage()) {
            String id = cluster.leader().ada().submit(NEEDING + "}");
            JsonNode failed = cluster.leader().ada().awaitEnd(id);
            assertThat(failed.get("resumable").asBoolean()).isTrue();
            restart(cluster);
            Analyst ada = cluster.leader().ada();
            assertThat(cluster.leader().jobs.heldVersions()).contains(FIRST_VERSION);
            assertThat(cluster.leader()
                            .as("bob")
                            .post("/v1/jobs/" + id + "/resume", "")
                            .status())
                    .isEqualTo(404);

            String early = resume(ada, id);
            assertThat(ada.awaitEnd(early).at("/error/code").asText()).isEqualTo("SITE_UNREACHABLE");
            cluster.engine.remoteIsLost = false;
            String last = resume(ada, id);

            JsonNode job = ada.awaitEnd(last);
            assertThat(job.get("state").asText()).isEqualTo("COMPLETED");
            assertThat(job.get("resumes").asText()).isEqualTo(early);
            assertThat(job.get("versions")).isEqualTo(failed.get("versions"));
            assertThat(List.of(resume(ada, id), resume(ada, early))).containsOnly(last);
            assertThat(ada.job(id).get("error")).isEqualTo(failed.get("error"));
            assertThat(ada.job(id).get("resumed_as").asText()).isEqualTo(early);
            await().until(() ->
                    cluster.leader().jobs.heldVersions().orElseThrow().isEmpty());
        }
    }

    @Test
    void cancellingAFailedJobGivesUpItsRepliesAndVersions() throws IOException {
        try (Coordinators cluster = startInAnOutage()) {
            Analyst ada = cluster.leader().ada();
            String id = ada.submit(NEEDING + "}");
            ada.awaitEnd(id);

            assertThat(ada.delete("/v1/jobs/" + id).errorCode()).isEqualTo("SITE_UNREACHABLE");

            assertThat(ada.post("/v1/jobs/" + id + "/resume", "").errorCode()).isEqualTo("NOT_RESUMABLE");
            await().until(() ->
                    cluster.leader().jobs.heldVersions().orElseThrow().isEmpty());
            for (String bad : List.of("-1", "86401", "'long'")) {
                assertThat(ada.post("/v1/jobs", NEEDING + ", 'wait_for_sites': " + bad + "}")
                                .status())
                        .isEqualTo(400);
            }
        }
    }

    @Test
    void aWaitEndsOnlyOnceBothTheSilenceAndTheJobAreAsOld() {
        SiteWait wait = waitFrom(0, 0);

        assertThat(wait.next(silentFor(606), Duration.ofDays(1), 0)).isEqualTo(SiteWait.Next.WAIT);
        assertThat(wait.next(silentFor(9000), Duration.ofSeconds(599), 0)).isEqualTo(SiteWait.Next.WAIT);
        assertThat(wait.next(silentFor(607), Duration.ofSeconds(607), 0)).isEqualTo(SiteWait.Next.GIVE_UP);
    }

    @Test
    void ifAllSitesAreHeardItTriesNowAndThenAndOnlyProgressBeginsTheWaitAnew() {
        SiteWait first = waitFrom(0, 0);
        assertThat(first.next(List.of(), Duration.ofDays(1), nanos(29))).isEqualTo(SiteWait.Next.WAIT);
        assertThat(first.next(List.of(), Duration.ofDays(1), nanos(30))).isEqualTo(SiteWait.Next.TRY_AGAIN);

        assertThat(waitFrom(480, 0).after(Optional.of(first)).next(List.of(), Duration.ofDays(1), nanos(490)))
                .isEqualTo(SiteWait.Next.GIVE_UP);
        assertThat(waitFrom(480, 1).after(Optional.of(first)).next(List.of(), Duration.ofDays(1), nanos(490)))
                .isEqualTo(SiteWait.Next.WAIT);
    }

    private static SiteWait waitFrom(int second, long storedBytes) {
        JobError failure = new JobError(ErrorCode.SITE_UNREACHABLE, "silent", "Wait.");
        return new SiteWait(failure, Set.of(LENDER), Duration.ofMinutes(10), storedBytes, nanos(second));
    }

    private static long nanos(int seconds) {
        return Duration.ofSeconds(seconds).toNanos();
    }

    private static List<Absence> silentFor(int seconds) {
        return List.of(new Absence(LENDER, Duration.ofSeconds(seconds)));
    }

    private static String resume(Analyst analyst, String id) {
        Analyst.Reply reply = analyst.post("/v1/jobs/" + id + "/resume", "");
        assertThat(reply.status()).as(reply.body()).isEqualTo(202);
        return reply.json().get("id").asText();
    }

    private static void awaitSetAside(Coordinators cluster, String id) {
        await().atMost(Coordinators.PATIENCE)
                .until(() -> cluster.leader()
                        .ada()
                        .job(id)
                        .path("waiting_for")
                        .asText()
                        .startsWith("lender-01, last heard"));
        assertThat(cluster.leader().jobs.load().running()).isZero();
        assertThat(cluster.leader().jobs.load().memoryBytes()).isZero();
    }

    private static void restart(Coordinators cluster) throws IOException {
        Coordinators.Node only = cluster.leader();
        only.stop();
        only.start();
    }

    private Coordinators startInAnOutage() throws IOException {
        Coordinators cluster =
                new Coordinators(folder, 1, new JobLimits(1, 1, 9, 9, 9, Duration.ofDays(1)), Retention.STANDARD);
        cluster.engine.remoteIsLost = true;
        cluster.engine.release.countDown();
        return cluster;
    }
}
