package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.ProtocolVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable record of jobs, on one coordinator or replicated over several.
 *
 * <p>Reads are local and may lag, so only two kinds are to be believed: that a job has ended, which never changes, and
 * whatever is read after {@link LeaderTerm#confirm}. Writes go through a {@link LeaderTerm}.
 */
public final class Ledger implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);
    private static final Duration WATCH_PERIOD = Duration.ofMillis(50);
    private static final int LISTED_AT_A_TIME = 500;

    private final Replica replica;
    private final LedgerConfig config;
    private final SiteWitnesses witnesses;
    private final SiteClearance clearance;
    private Thread watcher;
    private volatile boolean closed;
    private volatile LeaderTerm leaderTerm;

    public Ledger(LedgerConfig config) throws IOException {
        this.config = config;
        witnesses = new SiteWitnesses(config.stateDir());
        replica = new Replica(config);
        clearance = new SiteClearance(replica, config, witnesses);
    }

    /** To be called once. Until then this coordinator replicates, but takes up no leader term. */
    public void start(Leadership leadership) {
        replica.expectToServe(() -> leaderTerm != null || awaitsSites());
        clearance.start(leadership::reports);
        watcher = FatalErrors.essential("ledger-watch").start(() -> watch(leadership));
    }

    public ReplicaStatus status() {
        DivisionInfo raft = replica.info();
        // A leader that is stepping down still names itself for a moment.
        Optional<String> leader = Optional.ofNullable(raft.getLeaderId())
                .map(RaftPeerId::toString)
                .filter(config.peers()::containsKey);
        if (replica.hasStopped()) {
            return new ReplicaStatus(ReplicaStatus.Role.STOPPED, Optional.empty());
        }
        if (!replica.hasCaughtUp()
                || replica.id().current().retired()
                || witnesses.state() == SiteWitnesses.State.REFUSED) {
            return new ReplicaStatus(ReplicaStatus.Role.CATCHING_UP, leader);
        }
        return new ReplicaStatus(
                (awaitsSites() || leaderTerm != null) && raft.isLeader()
                        ? ReplicaStatus.Role.LEADER
                        : ReplicaStatus.Role.FOLLOWER,
                leader);
    }

    /** Whether this coordinator was elected on a ledger that may be empty or old by mistake, for all that the sites have said. */
    public boolean awaitsSites() {
        return witnesses.state() != SiteWitnesses.State.OPEN;
    }

    /** What is awaited then, in words for an analyst. */
    public Optional<String> whyItAwaitsSites() {
        return witnesses.reason();
    }

    /** Whether the site has yet to tell this leader that it has seen no later ledger. */
    public boolean awaitsWordOf(SiteId site) {
        return clearance.awaitsWordOf(site);
    }

    /**
     * As {@link #job}, for a leader that is to tell a client if there is no such job.
     *
     * @throws MayLackJobs if it cannot know
     */
    public Optional<Job> jobForClient(JobId id, Predicate<Job> isVisible) {
        Optional<Job> job = job(id).filter(isVisible);
        if (job.isEmpty()) {
            List<String> awaited = clearance.sitesAwaited();
            if (!awaited.isEmpty()) {
                throw new MayLackJobs(awaited);
            }
        }
        return job;
    }

    /** Knows which nodes were turned away for their version. The sites' port shares it. */
    public ProtocolVersion protocol() {
        return replica.protocol();
    }

    public PeerRetentions peerRetentions() {
        return replica.peerRetentions();
    }

    /** Where this coordinator reaches each other's ledger port. */
    public Map<String, InetSocketAddress> peerAddresses() {
        return config.peers();
    }

    public void passRelaysTo(RelayedCallers api) {
        replica.passRelaysTo(api);
    }

    public Succession succession() {
        return replica.succession();
    }

    public JobImports imports() {
        return replica.imports();
    }

    /** @throws UncheckedIOException like all reads of rows, if the database cannot give a sound answer */
    public Optional<Job> job(JobId id) {
        return ask(table -> table.row(id)).map(JobRow::job);
    }

    /** The job that the analyst submitted under that request id, which may be null. */
    public Optional<Job> requested(AnalystId analyst, String requestId) {
        return ask(table -> table.requested(analyst, requestId));
    }

    /** In the order that they were accepted. */
    public List<Job> unfinished() {
        return table().unfinished();
    }

    /** The failed jobs that still have their stored replies. */
    public List<Job> resumable() {
        return ask(JobTable::resumable);
    }

    /** The newest first. They are read a few at a time, so that entries are applied meanwhile. */
    public List<Job> jobsOf(AnalystId analyst, JobCursor before, int limit) {
        List<Job> jobs = new ArrayList<>();
        while (jobs.size() < limit) {
            JobCursor cursor = jobs.isEmpty() ? before : JobCursor.at(jobs.getLast());
            int wanted = Math.min(LISTED_AT_A_TIME, limit - jobs.size());
            List<Job> more = ask(table -> table.newestOf(analyst, cursor, wanted));
            jobs.addAll(more);
            if (more.size() < wanted) {
                break;
            }
        }
        return jobs;
    }

    /** Whether the analyst's share of the {@link Retention} has no room for another job. */
    public boolean isFullFor(AnalystId analyst) {
        return table().isFull(analyst, 1, config.retention());
    }

    /** Whether the analyst's results take more bytes than their share. */
    public boolean isOverfullFor(AnalystId analyst) {
        return table().isFull(analyst, 0, config.retention());
    }

    /** What has been {@linkplain Command.Put put} under keys that begin so. */
    public Map<String, byte[]> valuesWithPrefix(String prefix) {
        return HistoryLoss.withoutEmptyMark(table().valuesWithPrefix(prefix));
    }

    /** Since this coordinator applied the key's value, or zero if it found that in its database. */
    public Duration timeSincePut(String key) {
        return table().timeSincePut(key, System.nanoTime());
    }

    public byte[] read(JobId id, Document document) throws IOException {
        List<JobRow.Place> places = places(id, document);
        return read(
                places,
                0,
                places.stream().mapToInt(place -> place.piece().length()).sum());
    }

    /** How many entries have added to the document. */
    public int pieces(JobId id, Document document) {
        return ask(table -> table.row(id))
                .map(row -> row.pieces(document).size())
                .orElse(0);
    }

    /** What one entry added to the document. */
    public byte[] readPiece(JobId id, Document document, int index) throws IOException {
        List<JobRow.Place> places = places(id, document);
        if (index >= places.size()) {
            throw new EOFException("the document has no piece " + index);
        }
        return replica.scrubber().read(places.get(index));
    }

    /** Reads from the disk only the pieces that hold that range. */
    public byte[] read(JobId id, Document document, long from, int length) throws IOException {
        return read(places(id, document), from, length);
    }

    @Override
    public void close() throws IOException {
        closed = true;
        replica.fallSilent();
        try {
            if (watcher != null) {
                watcher.interrupt();
                watcher.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            replica.close();
        }
    }

    HighWaterMark mark() {
        return replica.mark();
    }

    Replica replica() {
        return replica;
    }

    private JobTable table() {
        return replica.machine().table();
    }

    private <T> T ask(LedgerMachine.Question<T> question) {
        try {
            return replica.machine().askForClient(question);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<JobRow.Place> places(JobId id, Document document) throws IOException {
        return replica.machine()
                .ask(table -> table.row(id))
                .map(row -> row.places(document))
                .filter(places -> !places.isEmpty())
                .orElseThrow(() -> new IOException("the ledger holds no " + document + " of job " + id));
    }

    private byte[] read(List<JobRow.Place> places, long from, int length) throws IOException {
        ByteBuffer out = ByteBuffer.allocate(length);
        long skip = from;
        for (JobRow.Place place : places) {
            int size = place.piece().length();
            if (skip < size && out.hasRemaining()) {
                out.put(replica.scrubber().read(place), (int) skip, (int) Math.min(size - skip, out.remaining()));
            }
            skip = Math.max(0, skip - size);
        }
        if (out.hasRemaining()) {
            throw new EOFException("the document ends before byte " + (from + length));
        }
        return out.array();
    }

    /** Polls Ratis for changes of leader, since its own notifications come on threads that hold its lock. */
    private void watch(Leadership leadership) {
        String trouble = null;
        while (!closed) {
            try {
                Thread.sleep(WATCH_PERIOD);
                // First, since peers that have changed their id already do not count for the guard.
                replica.idChanges().follow();
                replica.checkRecoveryGuard();
                clearance.prepareFirstElection();
                if (replica.info().isLeaderReady() && !replica.machine().shouldLetAnotherLead()) {
                    hold(leadership);
                } else {
                    clearance.takeTheLeadersWord();
                }
            } catch (InterruptedException _) {
                return;
            } catch (IOException | ExecutionException | RuntimeException | OutOfMemoryError e) {
                if (!closed && !e.toString().equals(trouble)) {
                    LOG.warn("the ledger is not ready: {}", e.toString());
                }
                trouble = e.toString();
            }
        }
    }

    private void hold(Leadership leadership) throws IOException, ExecutionException, InterruptedException {
        boolean isWhole = clearance.require();
        long raftTerm = replica.info().getCurrentTerm();
        // Terms must grow even if the log is lost. The high-water mark ensures that, and the clock if the mark is lost
        // too.
        long leastTerm = Math.max(mark().ledTerm() + 1, System.currentTimeMillis());
        long term = replica.append(new LedgerEntry(0, new Command.Inaugurate(leastTerm), Map.of()))
                .get();
        mark().led(term);
        LeaderTerm held = new LeaderTerm(replica, term, config.isAlone(), clearance::isOutOfDate);
        LOG.info("leading, in term {}", term);
        try {
            if (!isWhole) {
                LOG.error("going on without any later jobs, on the operator's word");
            }
            clearance.begin(held, isWhole);
            held.startComparison();
            var _ = held.submit(HistoryLoss.asKnownTo(table()));
            var _ = held.submit(new Command.Put(LastBeginning.KEY, new LastBeginning(raftTerm, 0).encode()));
            leadership.lead(held);
            leaderTerm = held;
            witnesses.open();
            // Ending the term stops the writes, and Ratis then steps down if it has no majority.
            while (!held.isOver()
                    && replica.info().isLeader()
                    && replica.info().getCurrentTerm() == raftTerm
                    && !replica.machine().shouldLetAnotherLead()
                    && replica.hearsMajority()) {
                Thread.sleep(WATCH_PERIOD);
                // A lone ledger serves despite damaged rows. A consent to give those up is meant for its next start.
                if (!(config.isAlone() && replica.machine().isDamaged())) {
                    witnesses.open();
                }
                held.keepTime(System.nanoTime());
                clearance.hearLateSites(held);
            }
        } finally {
            leaderTerm = null;
            held.end();
            leadership.stepDown();
            LOG.info("no longer leading, after term {}", term);
        }
    }
}
