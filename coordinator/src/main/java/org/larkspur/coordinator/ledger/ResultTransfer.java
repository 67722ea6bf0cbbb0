package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.larkspur.algebra.id.JobId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives other coordinators the ended jobs that only this one has, through the log. Nobody can tell which of two differing
 * ledgers is right, but a job that has ended in either was really run, and an analyst may have been told so.
 *
 * <p>A job that has not ended may never have been accepted, and must not run. It is failed, and then given like any other.
 */
final class ResultTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(ResultTransfer.class);
    private static final int OFFERS_IN_A_CALL = 1000;
    private static final Duration BETWEEN_CHECKS = Duration.ofMillis(200);
    private static final int MOST_CHECKS = 25;

    /** Less than a caller waits. A large piece gets more, as a large call does. */
    private static final Duration COMMIT_PATIENCE = Duration.ofSeconds(4);

    /** The report comes last, so that no job is shown without its outputs. */
    private static final List<Document> DOCUMENTS =
            List.of(Document.REQUEST, Document.PLAN, Document.OUTPUTS, Document.REPORT);

    private interface Pieces {
        byte[] read(Scrubber.Piece piece, Extent extent) throws IOException;
    }

    private final LedgerMachine machine;
    private final Collection<PeerClient> peers;
    private final Function<LedgerEntry, CompletableFuture<Long>> append;

    ResultTransfer(
            LedgerMachine machine,
            Collection<PeerClient> peers,
            Function<LedgerEntry, CompletableFuture<Long>> append) {
        this.machine = machine;
        this.peers = peers;
        this.append = append;
    }

    /** Returns once that peer has every job which had ended here at the call, and which can still be read in full. */
    void giveTo(PeerClient peer) throws IOException, InterruptedException {
        List<Job> ended = machine.table().image().rows().stream()
                .filter(JobTable.Row::isWhole)
                .map(JobTable.Row::job)
                .toList();
        for (int from = 0; from < ended.size(); from += OFFERS_IN_A_CALL) {
            List<Job> offers = ended.subList(from, Math.min(from + OFFERS_IN_A_CALL, ended.size()));
            List<Job> given = new ArrayList<>();
            for (Job job : ask(peer, PeerCall.OFFER, offers)) {
                Optional<JobTable.Row> row = machine.table().row(job.id());
                if (row.isPresent() && restore(row.get(), job, new Scrubber(machine, peers)::read)) {
                    given.add(job);
                }
            }
            awaitApplied(peer, given);
        }
    }

    /**
     * Commits those of the {@link KeptJobs} that this ledger now lacks. One that has not ended comes back as failed, unless
     * some coordinator knows it. One that never started may never have been accepted, so its request id stays free.
     */
    void giveBack(List<JobTable.Row> rows, PackFiles packs) throws IOException, InterruptedException {
        Pieces pieces = (_, extent) -> packs.read(extent);
        boolean allRead = true;
        for (JobTable.Row row : rows) {
            if (row.isWhole() && machine.table().lacks(row.job())) {
                allRead &= restore(row, row.job(), pieces);
            }
        }
        for (JobTable.Row row : rows) {
            Job job = row.job();
            if (!job.hasEnded()
                    && machine.table().row(job.id()).isEmpty()
                    && !unknownTo(peers, List.of(job)).isEmpty()) {
                Job failed = (job.attempt() == 0 ? job.withoutRequestId() : job)
                        .ended(Job.Outcome.FAILED, System.currentTimeMillis());
                if (restore(row.without(Document.OUTPUTS), failed, pieces)) {
                    commit(new LedgerEntry(0, new Command.GiveUp(failed, failed.endedAt()), Map.of()));
                }
            }
        }
        if (!allRead) {
            throw new IOException("a result cannot be read, and this may be its only copy");
        }
    }

    /**
     * Fails those of the jobs that none of these peers knows.
     *
     * @param unfinished as of an entry that these peers have applied, so that none is merely new to them
     */
    void giveUpUnknownTo(Collection<PeerClient> differing, List<Job> unfinished)
            throws IOException, InterruptedException {
        giveUp(unknownTo(differing, unfinished));
    }

    /** Returns once each has a report here: an empty one, unless its own came first. */
    void giveUp(List<Job> jobs) throws IOException, InterruptedException {
        for (Job job : jobs) {
            if (isIncomplete(job)) {
                LOG.error("job {}: the coordinators have lost what is needed to finish it, so it fails", job.id());
                commit(new LedgerEntry(0, new Command.GiveUp(job, System.currentTimeMillis()), Map.of()));
            }
        }
        for (int checks = 1; jobs.stream().anyMatch(this::isIncomplete); checks++) {
            pause(checks, "the jobs that were given up have yet to fail here");
        }
    }

    /**
     * Answers with those of a peer's jobs that this ledger has no trace of. The peer will fail them, so it must ask again
     * while one of them may yet turn up here with its result.
     */
    byte[] answerUnknown(byte[] request, Set<JobId> outsideTheTable) throws IOException {
        Predicate<Job> isUnknown = job -> machine.table().row(job.id()).isEmpty();
        if (jobsIn(request).stream().filter(isUnknown).map(Job::id).anyMatch(outsideTheTable::contains)) {
            throw new IOException("it is too early to tell whether this coordinator has these jobs");
        }
        return select(request, isUnknown);
    }

    /** Answers with those of a peer's offers that this ledger lacks. */
    byte[] answerOffers(byte[] request) throws IOException {
        return select(request, machine.table()::lacks);
    }

    /** Answers with no bytes unless this coordinator leads, and has committed the peer's entry. */
    byte[] answerRestore(byte[] request) throws IOException, InterruptedException {
        return new byte[commitHere(LedgerEntry.decode(ByteString.copyFrom(request))) ? 1 : 0];
    }

    private boolean isIncomplete(Job job) {
        return machine.table().row(job.id()).filter(row -> !row.isWhole()).isPresent();
    }

    private static List<Job> unknownTo(Collection<PeerClient> asked, List<Job> jobs) throws IOException {
        List<Job> unknown = jobs;
        for (PeerClient peer : asked) {
            unknown = ask(peer, PeerCall.UNKNOWN, unknown);
        }
        return unknown;
    }

    private static List<Job> ask(PeerClient peer, PeerCall call, List<Job> jobs) throws IOException {
        return jobsIn(peer.call(call, LedgerEntry.JSON.writeValueAsBytes(jobs)));
    }

    private static List<Job> jobsIn(byte[] message) throws IOException {
        return List.of(LedgerEntry.JSON.readValue(message, Job[].class));
    }

    private static byte[] select(byte[] request, Predicate<Job> wanted) throws IOException {
        return LedgerEntry.JSON.writeValueAsBytes(
                jobsIn(request).stream().filter(wanted).toList());
    }

    private static void awaitApplied(PeerClient peer, List<Job> given) throws IOException, InterruptedException {
        for (int checks = 1;
                !given.isEmpty() && !ask(peer, PeerCall.OFFER, given).isEmpty();
                checks++) {
            pause(checks, "a peer has yet to apply the jobs that it was given");
        }
    }

    private static void pause(int checks, String awaited) throws IOException, InterruptedException {
        if (checks == MOST_CHECKS) {
            throw new IOException(awaited);
        }
        Thread.sleep(BETWEEN_CHECKS);
    }

    /** All its pieces are read first, so that no job is begun that cannot be finished. */
    private boolean restore(JobTable.Row row, Job job, Pieces pieces) throws IOException, InterruptedException {
        List<LedgerEntry> entries = new ArrayList<>();
        try {
            for (Document document : DOCUMENTS) {
                List<Extent> extents = row.extents(document).toList();
                for (int i = 0; i < extents.size(); i++) {
                    byte[] piece = pieces.read(new Scrubber.Piece(job.id(), document, i), extents.get(i));
                    entries.add(new LedgerEntry(0, new Command.Restore(job, document, i), Map.of(document, piece)));
                }
            }
        } catch (IOException e) {
            LOG.error("job {}: another coordinator lacks it, and it cannot be read here: {}", job.id(), e.getMessage());
            return false;
        }
        for (LedgerEntry entry : entries) {
            commit(entry);
        }
        LOG.warn("job {}: another coordinator lacked its result, which is now in the log again", job.id());
        return true;
    }

    private void commit(LedgerEntry entry) throws IOException, InterruptedException {
        if (commitHere(entry)) {
            return;
        }
        for (PeerClient peer : peers) {
            try {
                if (peer.call(PeerCall.RESTORE, entry.encode().toByteArray()).length > 0) {
                    return;
                }
            } catch (IOException e) {
                LOG.debug("a peer could not be asked to commit a piece", e);
            }
        }
        throw new IOException("no leader takes the jobs that the others lack");
    }

    private boolean commitHere(LedgerEntry entry) throws InterruptedException {
        long millis = COMMIT_PATIENCE.toMillis() + entry.attachedBytes() / PeerClient.LEAST_BYTES_PER_MILLI;
        try {
            append.apply(entry).get(millis, TimeUnit.MILLISECONDS);
            return true;
        } catch (ExecutionException | TimeoutException _) {
            return false;
        }
    }
}
