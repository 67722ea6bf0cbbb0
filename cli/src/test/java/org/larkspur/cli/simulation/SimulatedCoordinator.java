package org.larkspur.cli.simulation;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.driver.Driver;
import org.larkspur.coordinator.driver.JobResult;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.federation.Hub;
import org.larkspur.coordinator.federation.SiteRegister;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.protocol.link.Link;
import org.larkspur.protocol.link.LinkKind;

/** The real hub and the real driver, with a thread for each attempt. */
final class SimulatedCoordinator {
    private final String name;
    private final List<SiteId> sites;
    private final SiteRegister register;
    private final Timeline timeline;
    private final Map<AttemptId, Thread> attempts = new LinkedHashMap<>();
    private Life life;
    private Hub hub;
    private Driver driver;
    private long term;
    private int running;

    /** Is told, on the attempt's thread, how it ended, unless it was abandoned. */
    interface Outcome {
        void completed(Matrix result);

        void failed(Throwable failure);
    }

    SimulatedCoordinator(String name, List<SiteId> sites, SiteRegister register, Timeline timeline) {
        this.name = name;
        this.sites = sites;
        this.register = register;
        this.timeline = timeline;
    }

    Life life() {
        return life;
    }

    boolean isIdle() {
        return running == 0;
    }

    void start() {
        life = new Life(name, timeline);
        hub = new Hub(sites, register, life);
        driver = new Driver(hub);
        term = 0;
    }

    void stop() {
        life.end();
        hub.close();
        attempts.values().forEach(Thread::interrupt);
    }

    Link.Listener accept(SiteId site, LinkKind kind, Link link) {
        return hub.accept(site, kind, link).orElseThrow();
    }

    void lead(long newTerm, List<AttemptId> unfinished) {
        hearOf(newTerm);
        term = newTerm;
        hub.lead(newTerm, unfinished);
    }

    void hearOf(long newTerm) {
        if (term < newTerm) {
            hub.stepDown();
            attempts.values().forEach(Thread::interrupt);
        }
    }

    void abandon(AttemptId attempt) {
        Optional.ofNullable(attempts.get(attempt)).ifPresent(Thread::interrupt);
    }

    void run(AttemptId attempt, Workload workload, RunOptions options, RecoveryLog log, Outcome outcome) {
        running++;
        attempts.put(attempt, timeline.spawn(attempt.toString(), () -> {
            try (log) {
                JobResult result = driver.run(attempt, workload.submission(), options, log);
                outcome.completed(result.outputs().getFirst().value());
            } catch (InterruptedException _) {
                timeline.note(attempt + " is abandoned");
            } catch (RuntimeException | AssertionError failure) {
                if (Thread.interrupted()
                        && failure instanceof LarkspurException known
                        && known.code() == ErrorCode.CANCELLED) {
                    timeline.note(attempt + " is abandoned before any site has announced");
                } else {
                    outcome.failed(failure);
                }
            } finally {
                running--;
                attempts.remove(attempt, Thread.currentThread());
            }
        }));
    }
}
