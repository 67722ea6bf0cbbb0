package org.larkspur.coordinator.jobs;

import java.util.Map;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.coordinator.driver.Engine;
import org.larkspur.coordinator.driver.JobResult;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.NotLeading;
import org.larkspur.language.value.Space;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a job, from the entry that numbers it to the entry that ends the job. */
final class Attempt {
    static final long STACK_BYTES = 64L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);

    private final AttemptId id;
    private final LeaderTerm leaderTerm;
    private final JobDocuments archive;
    private final Engine engine;
    private final JobLimits limits;

    private final JobMemory.Account account;
    private volatile Federation federation;
    private volatile boolean abandoned;

    private Thread thread;

    Attempt(
            AttemptId id,
            LeaderTerm leaderTerm,
            JobDocuments archive,
            Engine engine,
            JobLimits limits,
            JobMemory memory) {
        this.id = id;
        this.leaderTerm = leaderTerm;
        this.archive = archive;
        this.engine = engine;
        this.limits = limits;

        this.account = memory.open();
    }

    /** On a platform thread, since central arithmetic would hold a virtual thread's carrier for seconds. */
    void start(Runnable afterwards) {
        thread = Thread.ofPlatform()
                .name("job-" + id)
                .stackSize(STACK_BYTES)
                .daemon()
                .start(() -> {
                    try (account) {
                        ScopedValue.where(Space.OF_JOB, account).run(this::run);
                    } catch (NotLeading _) {
                        LOG.info("job {}: left to the next leader", id);
                    } finally {
                        afterwards.run();
                    }
                });
    }

    /** For when the job has been ended from outside, or the leader term has. */
    void abandon() {
        abandoned = true;
        thread.interrupt();
    }

    boolean waitsForMemory() {
        return account.isWaiting();
    }

    AttemptReport progress() {
        Federation pinned = federation;
        return pinned == null ? AttemptReport.BLANK : AttemptReport.of(pinned);
    }

    private void run() {
        try {
            checkAttempts();
            // Committed first, so that no later leader can use the same number.
            leaderTerm.commit(new Command.Start(id, System.currentTimeMillis()), Map.of());
            JobRequest request = archive.request(id.job());
            if (archive.hasEnded(id.job())) {
                return;
            }
            JobResult result = engine.run(id, request.submission(), request.options(), pinned -> federation = pinned);
            checkSize(result);
            AttemptReport report = progress().completed(result);
            JobDocuments.complete(leaderTerm, id, report, result);
            LOG.info(
                    "job {}: ran to its end in {} round trips",
                    id,
                    report.stats().roundTrips());
        } catch (NotLeading e) {
            throw e;
        } catch (LarkspurException e) {
            fail(Failure.of(e));
        } catch (Throwable e) {
            if (!abandoned) {
                LOG.error("job {}: unexpected fault", id, e);
            }
            fail(Failure.INTERNAL);
        }
    }

    private void fail(Failure failure) {
        if (!abandoned) {
            JobDocuments.fail(leaderTerm, id.job(), progress().failed(failure));
            LOG.info("job {}: failed with {}", id, failure.code());
        }
    }

    private void checkAttempts() {
        if (id.number() > limits.attempts()) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the leader was lost in each of this job's %d attempts".formatted(limits.attempts()),
                    "The job may be the cause. Ask the operator before submitting it again.");
        }
    }

    private void checkSize(JobResult result) {
        long cells = result.outputs().stream()
                .mapToLong(output -> output.value().values().length)
                .sum();
        if (cells > limits.outputCells()) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the outputs have %d cells, and a job may write %d".formatted(cells, limits.outputCells()),
                    "Write less, or split the script.");
        }
    }
}
