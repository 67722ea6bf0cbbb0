package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.planner.budget.PlanningBudget;

class SubmissionsInFlightTest {
    private static final JobId ACCEPTED = new JobId("accepted");

    private final SubmissionsInFlight inFlight = new SubmissionsInFlight();
    private final LarkspurException refusal = PlanningBudget.outOfTime();
    private final CountDownLatch planning = new CountDownLatch(1);
    private final CountDownLatch planned = new CountDownLatch(1);
    private Future<JobId> first;

    @BeforeEach
    void submitAScriptThatWillBeRefused() throws InterruptedException {
        first = submitAndAwaitItsWait("slow", () -> {
            planning.countDown();
            planned.await();
            throw refusal;
        });
        planning.await();
    }

    @AfterEach
    void endItsPlanning() {
        planned.countDown();
    }

    @Test
    void repeatsThatWaitGetTheRefusalOfTheFirstAndAreNotPlanned() {
        Future<JobId> repeat = submitAndAwaitItsWait("slow", () -> ACCEPTED);
        planned.countDown();

        assertThatThrownBy(() -> repeat.get(1, TimeUnit.MINUTES)).cause().isSameAs(refusal);
    }

    @Test
    void anotherScriptUnderTheSameIdIsJudgedByItself() throws Exception {
        Future<JobId> mended = submitAndAwaitItsWait("mended", () -> ACCEPTED);
        planned.countDown();

        assertThat(mended.get(1, TimeUnit.MINUTES)).isEqualTo(ACCEPTED);
    }

    @Test
    void aRefusalIsNotKeptForLaterSubmissions() throws Exception {
        planned.countDown();
        assertThatThrownBy(() -> first.get(1, TimeUnit.MINUTES)).cause().isSameAs(refusal);

        assertThat(inFlight.submit(request("slow"), "id", () -> ACCEPTED)).isEqualTo(ACCEPTED);
    }

    private Future<JobId> submitAndAwaitItsWait(String script, SubmissionsInFlight.Acceptance acceptance) {
        FutureTask<JobId> task = new FutureTask<>(() -> inFlight.submit(request(script), "id", acceptance));
        Thread thread = Thread.ofPlatform().daemon().start(task);
        await().atMost(Duration.ofMinutes(1)).until(() -> thread.getState() == Thread.State.WAITING);
        return task;
    }

    private static JobRequest request(String script) {
        return new JobRequest(new Submission(new AnalystId("ada"), script, new TreeMap<>()), RunOptions.DEFAULT);
    }
}
