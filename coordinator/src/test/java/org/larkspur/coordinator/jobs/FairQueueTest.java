package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.federation.Availability.AVAILABLE;
import static org.larkspur.coordinator.federation.Availability.DELAYED;
import static org.larkspur.coordinator.federation.Availability.UNREACHABLE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.federation.Availability;

/** Three jobs may run, and two of one analyst. A job's name is its analyst's and a digit. */
class FairQueueTest {
    private final Map<String, Integer> priorities = new HashMap<>();
    private final AtomicLong nanos = new AtomicLong();
    private final FairQueue queue = new FairQueue(
            new JobLimits(3, 2, 100, 100, 9, Duration.ofDays(1)),
            (_, job) -> priorities.getOrDefault(job.name(), 0),
            nanos::get);
    private final Map<JobId, Availability> sites = new HashMap<>();

    @Test
    void shortJobsHaveATenthMorePlacesAndTakeNoneFromTheLongOnes() {
        FairQueue full = new FairQueue(new JobLimits(10, 10, 100, 100, 9, Duration.ofDays(1)), (_, _) -> 0, nanos::get);
        AnalystId ada = new AnalystId("ada");
        AnalystId bob = new AnalystId("bob");
        for (int i = 0; i < 10; i++) {
            full.add(ada, new JobId("long" + i));
            assertThat(full.next()).isPresent();
        }
        for (String name : List.of("waiting", "mean1", "mean2")) {
            full.add(bob, new JobId(name));
        }
        full.noteShort(new JobId("mean1"));
        full.noteShort(new JobId("mean2"));

        assertThat(full.next()).contains(new JobId("mean1"));
        assertThat(full.next()).isEmpty();
        full.remove(ada, new JobId("long0"));
        assertThat(full.next()).contains(new JobId("waiting"));
        full.remove(bob, new JobId("mean1"));
        assertThat(full.next()).contains(new JobId("mean2"));
    }

    @Test
    void longJobsWaitForABurstOfScriptsToBePlannedButOnlyForAWhile() {
        AnalystId ada = new AnalystId("ada");
        AnalystId bob = new AnalystId("bob");
        priorities.put("urgent", 1);
        queue.noteScriptsQueue(true);
        List.of("long", "mean", "urgent").forEach(name -> queue.add(ada, new JobId(name)));
        queue.noteShort(new JobId("mean"));

        assertThat(queue.next()).contains(new JobId("urgent"));
        queue.remove(ada, new JobId("urgent"));
        assertThat(queue.next()).contains(new JobId("mean"));
        assertThat(queue.next()).isEmpty();
        assertThat(queue.reasonToWait(ada, new JobId("long"))).contains("a burst of scripts to be checked");

        nanos.addAndGet(FairQueue.LONGEST_YIELD.toNanos());
        queue.add(bob, new JobId("late"));
        assertThat(queue.next()).contains(new JobId("long"));
        assertThat(queue.next()).isEmpty();
        queue.noteScriptsQueue(false);
        assertThat(queue.next()).contains(new JobId("late"));
    }

    @Test
    void aLargeConsortiumHasFewerPlaces() {
        assertThat(JobLimits.STANDARD.among(20)).isEqualTo(JobLimits.STANDARD);
        assertThat(JobLimits.STANDARD.among(100))
                .extracting(JobLimits::running, JobLimits::runningPerAnalyst, JobLimits::unfinished)
                .containsExactly(200, 50, 10_000);
    }

    @Test
    void anAnalystsDelayedJobsGiveTheirPlacesOnlyToJobsThatCanGetOn() {
        assertThat(submit(DELAYED, "ada1", "ada2", "ada3")).containsExactly("ada1", "ada2");
        assertThat(submit(AVAILABLE, "ada4", "ada5", "ada6")).containsExactly("ada4", "ada5");
        assertThat(end("ada4")).containsExactly("ada6");
    }

    @Test
    void theCoordinatorsPlacesGoToAllAnalystsInTurn() {
        submit(DELAYED, "ada1", "bob1", "cy1", "cy2");

        assertThat(submit(AVAILABLE, "dee1", "dee2", "dee3", "eve1", "eve2"))
                .containsExactlyInAnyOrder("dee1", "eve1", "dee2");
    }

    @Test
    void aSecondOutageDoesNotRaiseTheLimitOnThreads() {
        submit(DELAYED, "ada1", "ada2", "bob1");
        submit(AVAILABLE, "ada3", "ada4");
        sites.replaceAll((_, _) -> DELAYED);

        assertThat(submit(AVAILABLE, "ada5", "bob2", "cy1")).hasSize(3);
        assertThat(submit(AVAILABLE, "dee1")).isEmpty();
        assertThat(queue.running()).isEqualTo(3);
    }

    @Test
    void aJobThatNeedsNeitherOfTwoMissingSitesStarts() {
        submit(DELAYED, "ada1", "ada2");
        submit(AVAILABLE, "ada3", "ada4");
        sites.replaceAll((_, _) -> DELAYED);

        assertThat(submit(AVAILABLE, "ada5")).containsExactly("ada5");
    }

    @Test
    void whenTheSiteIsBackASuspendedJobHasKeptItsTurn() {
        submit(DELAYED, "ada1", "ada2", "ada3");
        submit(AVAILABLE, "ada4");
        sites.clear();

        assertThat(startWhatFits()).isEmpty();
        assertThat(end("ada1")).containsExactly("ada2");
        assertThat(end("ada2")).containsExactly("ada3");
    }

    @Test
    void aJobThatWasPassedOverStillStartsInTimeToFail() {
        submit(DELAYED, "ada1", "ada2", "ada3");
        submit(AVAILABLE, "ada4", "ada5");
        sites.replaceAll((_, was) -> was == DELAYED ? UNREACHABLE : was);

        assertThat(end("ada1")).containsExactly("ada2", "ada3");
    }

    @Test
    void aHigherPriorityGoesFirstWhoeverHasMoreRunning() {
        submit(AVAILABLE, "ada1", "bob1", "bob2");
        priorities.putAll(Map.of("ada3", 1, "cy1", -1));
        submit(AVAILABLE, "cy1", "dee1", "ada2", "ada3");

        assertThat(end("bob1")).containsExactly("ada3");
        assertThat(end("bob2")).containsExactly("dee1");
    }

    @Test
    void aStreamOfUrgentJobsLeavesEveryTenthPlaceToThoseThatHaveWaitedLong() {
        assertThat(startedBesideUrgentJobsAfter(FairQueue.LONG_WAIT)).containsSubsequence("bobf", "cy1", "bobg");
    }

    @Test
    void untilThenALowerPriorityTakesNoPlace() {
        assertThat(startedBesideUrgentJobsAfter(FairQueue.LONG_WAIT.minusSeconds(1)))
                .doesNotContain("cy1");
    }

    private List<String> startedBesideUrgentJobsAfter(Duration wait) {
        submit(AVAILABLE, "ada1", "ada2", "bob1");
        priorities.put("cy1", -9);
        submit(AVAILABLE, "cy1");

        nanos.addAndGet(wait.toNanos());
        List<String> started = new ArrayList<>(List.of("bob1"));
        for (char next = 'a'; next <= 'j'; next++) {
            submit(AVAILABLE, "bob" + next);
            started.addAll(end(started.getLast()));
        }

        return started;
    }

    private List<String> submit(Availability availability, String... jobs) {
        for (String job : jobs) {
            queue.add(analystOf(job), new JobId(job));
        }
        // A job that finds a free place starts before anyone has asked about its sites.
        List<String> started = new ArrayList<>(startWhatFits());
        Stream.of(jobs).forEach(job -> sites.put(new JobId(job), availability));
        started.addAll(startWhatFits());
        return started;
    }

    private List<String> end(String job) {
        queue.remove(analystOf(job), new JobId(job));
        return startWhatFits();
    }

    private List<String> startWhatFits() {
        queue.note(Map.copyOf(sites));
        queue.inTheWay().forEach(job -> queue.putBack(analystOf(job.name()), job));
        return Stream.generate(queue::next)
                .takeWhile(Optional::isPresent)
                .map(job -> job.orElseThrow().name())
                .toList();
    }

    private static AnalystId analystOf(String job) {
        return new AnalystId(job.substring(0, job.length() - 1));
    }
}
