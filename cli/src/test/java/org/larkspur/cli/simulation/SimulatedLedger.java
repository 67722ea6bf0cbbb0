package org.larkspur.cli.simulation;

import static org.larkspur.cli.simulation.Timeline.seconds;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.federation.PinnedVersionLost;
import org.larkspur.coordinator.federation.SiteRegister;
import org.larkspur.coordinator.recovery.RecoveryLog;

/** Stands for Raft: it knows who leads, which jobs are open and what they have stored. It also judges how each attempt ends. */
final class SimulatedLedger {
    private final Timeline timeline;
    private final List<SimulatedSite> sites;
    private final Map<String, byte[]> register = new HashMap<>();
    private final Map<JobId, Entry> open = new LinkedHashMap<>();
    private final List<Throwable> violations = new ArrayList<>();
    private final SplittableRandom random;
    private SimulatedCoordinator leader;
    private long term;
    private boolean outagePlanned;

    private final class Entry {
        final JobId job;
        final Workload workload;
        final RunOptions options;
        final List<byte[]> pieces = new ArrayList<>();
        AttemptId attempt;
        Judge judge;
        /** The first that the attempt stored. */
        Map<String, String> versions;

        Entry(JobId job, Workload workload, RunOptions options) {
            this.job = job;
            this.workload = workload;
            this.options = options;
        }

        /** One time in four, a piece cannot be read back. */
        void begin() {
            List<byte[]> stored = List.copyOf(pieces);
            int damaged = random.nextInt(4 * stored.size() + 1);
            Optional<RecoveryLog> inherited = RecoveryLog.resuming(stored.size(), index -> {
                if (index == damaged) {
                    throw new IOException("damaged");
                }
                return stored.get(index);
            });
            if (inherited.isEmpty()) {
                beginAnew();
                return;
            }
            pieces.add(inherited.get().takePiece(false).orElseThrow());
            timeline.note(attempt + " is resumed");
            run(inherited.get());
        }

        void beginAnew() {
            attempt = new AttemptId(job, attempt == null ? 1 : attempt.number() + 1);
            pieces.clear();
            versions = null;
            run(new RecoveryLog());
        }

        private void run(RecoveryLog log) {
            judge = new Judge(this, attempt, log);
            leader.run(attempt, workload, options, log, judge);
            storeLater(judge, leader.life());
        }

        private void storeLater(Judge run, Life writer) {
            writer.after(seconds(random.nextDouble(0.1, 0.6)), () -> {
                if (run.isCurrent() && open.containsKey(job)) {
                    run.log.takePiece(true).ifPresent(piece -> {
                        pieces.add(piece);
                        versions = versions == null ? run.log.versions() : versions;
                    });
                    storeLater(run, writer);
                }
            });
        }
    }

    private final class Judge implements SimulatedCoordinator.Outcome {
        private final Entry entry;
        private final AttemptId attempt;
        private final RecoveryLog log;

        private final long begunIn = term;

        boolean isCurrent() {
            return begunIn == term && equals(entry.judge);
        }

        Judge(Entry entry, AttemptId attempt, RecoveryLog log) {
            this.log = log;

            this.entry = entry;
            this.attempt = attempt;
        }

        /** Even a deposed leader's result, which nobody will read, must be right. */
        @Override
        public void completed(Matrix result) {
            Map<String, String> versions = log.versions();
            if (isCurrent() && entry.versions != null && !entry.versions.equals(versions)) {
                throw new AssertionError(
                        "%s began at %s, and ended at %s".formatted(attempt, entry.versions, versions));
            }
            List<Integer> editions = sites.stream()
                    .map(site -> site.editionOf(new DataVersion(versions.get(site.id.name()))))
                    .toList();
            timeline.note(attempt + " completes" + (log.isResumed() ? ", resumed," : "") + " at editions " + editions);
            double error = error(result, entry.workload.pooled(editions));
            if (Double.isNaN(error) || error > RunOptions.DEFAULT_TOLERANCE) {
                throw new AssertionError("%s is off by %.1e against the pooled run".formatted(attempt, error));
            }
            if (begunIn == term) {
                open.remove(entry.job);
            }
        }

        @Override
        public void failed(Throwable failure) {
            if (failure instanceof PinnedVersionLost && log.isResumed()) {
                timeline.note(attempt + " is lost: " + failure.getMessage());
                leader.life().after(0, () -> {
                    if (isCurrent() && open.containsKey(entry.job)) {
                        entry.beginAnew();
                    }
                });
                return;
            }
            boolean unreachable =
                    failure instanceof LarkspurException known && known.code() == ErrorCode.SITE_UNREACHABLE;
            timeline.note(attempt + " fails: " + failure.getMessage());
            if (!(unreachable && outagePlanned && timeline.now() >= seconds(120))) {
                violations.add(failure);
            } else if (begunIn == term) {
                open.remove(entry.job);
            }
        }
    }

    SimulatedLedger(Timeline timeline, List<SimulatedSite> sites, SplittableRandom random) {
        this.random = random;
        this.timeline = timeline;
        this.sites = sites;
    }

    /** Only the leader can write to it. */
    SiteRegister registerOf(String coordinator) {
        return new SiteRegister() {
            @Override
            public Map<String, byte[]> withPrefix(String prefix) {
                Map<String, byte[]> found = new HashMap<>(register);
                found.keySet().removeIf(key -> !key.startsWith(prefix));
                return found;
            }

            @Override
            public CompletableFuture<Void> put(String key, byte[] value) {
                if (!leader.life().node.equals(coordinator)) {
                    return CompletableFuture.failedFuture(new IllegalStateException("deposed"));
                }
                register.put(key, value);
                return CompletableFuture.completedFuture(null);
            }
        };
    }

    /** @return the new term, in which every open job is resumed or begins again */
    long elect(SimulatedCoordinator next) {
        leader = next;
        next.lead(
                ++term,
                open.values().stream()
                        .map(entry -> entry.attempt)
                        .filter(Objects::nonNull)
                        .toList());
        timeline.note(next.life().node + " leads in term " + term);
        open.values().forEach(Entry::begin);
        return term;
    }

    void submit(JobId job, Workload workload, RunOptions options) {
        timeline.note(job + " is submitted: " + workload + " " + new TreeMap<>(options.force()));
        Entry entry = new Entry(job, workload, options);
        open.put(job, entry);
        if (!leader.life().isOver()) {
            leader.life().after(0, () -> {
                if (entry.attempt == null
                        && open.containsKey(job)
                        && !leader.life().isOver()) {
                    entry.begin();
                }
            });
        }
    }

    void cancelOldest() {
        open.values().stream().findFirst().ifPresent(entry -> {
            open.remove(entry.job);
            leader.abandon(entry.attempt);
        });
    }

    /** Without one, no job may fail at all. */
    void planOutage() {
        outagePlanned = true;
    }

    SimulatedCoordinator leader() {
        return leader;
    }

    Set<JobId> openJobs() {
        return open.keySet();
    }

    void requireNoViolation() {
        if (!violations.isEmpty()) {
            throw new AssertionError(violations.getFirst().getMessage(), violations.getFirst());
        }
    }

    private static double error(Matrix found, Matrix right) {
        double difference = 0;
        double size = 0;
        for (int i = 0; i < right.values().length; i++) {
            difference = Math.hypot(difference, found.values()[i] - right.values()[i]);
            size = Math.hypot(size, right.values()[i]);
        }
        return difference / size;
    }
}
