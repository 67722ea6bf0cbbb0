package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives other coordinators the ended jobs that only this one has, through the log. Nobody can tell which of two differing
 * ledgers is right, but a job that has ended in either was really run, and an analyst may have been told so.
 */
final class ResultTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(ResultTransfer.class);
    private static final int OFFERS_IN_A_CALL = 1000;
    private static final Duration BETWEEN_OFFERS = Duration.ofMillis(200);
    private static final int MOST_OFFERS = 25;

    /** Less than a caller waits. A large piece gets more, as a large call does. */
    private static final Duration COMMIT_PATIENCE = Duration.ofSeconds(4);

    /** The report comes last, so that no job is shown without its outputs. */
    private static final List<Document> DOCUMENTS =
            List.of(Document.REQUEST, Document.PLAN, Document.OUTPUTS, Document.REPORT);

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
            List<Job> given = new ArrayList<>();
            for (Job job : lackingAt(peer, ended.subList(from, Math.min(from + OFFERS_IN_A_CALL, ended.size())))) {
                if (restore(job)) {
                    given.add(job);
                }
            }
            awaitApplied(peer, given);
        }
    }

    /** Answers with those of a peer's offers that this ledger lacks. */
    byte[] answerOffers(byte[] request) throws IOException {
        return LedgerEntry.JSON.writeValueAsBytes(Stream.of(LedgerEntry.JSON.readValue(request, Job[].class))
                .filter(machine.table()::lacks)
                .toList());
    }

    /** Answers with no bytes unless this coordinator leads, and has committed the peer's entry. */
    byte[] answerRestore(byte[] request) throws IOException, InterruptedException {
        return new byte[commitHere(LedgerEntry.decode(ByteString.copyFrom(request))) ? 1 : 0];
    }

    private static List<Job> lackingAt(PeerClient peer, List<Job> offers) throws IOException {
        byte[] reply = peer.call(PeerCall.OFFER, LedgerEntry.JSON.writeValueAsBytes(offers));
        return List.of(LedgerEntry.JSON.readValue(reply, Job[].class));
    }

    private static void awaitApplied(PeerClient peer, List<Job> given) throws IOException, InterruptedException {
        for (int offers = 1; !given.isEmpty() && !lackingAt(peer, given).isEmpty(); offers++) {
            if (offers == MOST_OFFERS) {
                throw new IOException("a peer has yet to apply the jobs that it was given");
            }
            Thread.sleep(BETWEEN_OFFERS);
        }
    }

    /** All its pieces are read first, so that no job is begun that cannot be finished. */
    private boolean restore(Job job) throws IOException, InterruptedException {
        List<LedgerEntry> entries = new ArrayList<>();
        try {
            JobTable.Row row = machine.table().row(job.id()).orElseThrow(() -> new IOException("it has expired"));
            Scrubber scrubber = new Scrubber(machine, peers);
            for (Document document : DOCUMENTS) {
                List<Extent> extents = row.extents(document).toList();
                for (int i = 0; i < extents.size(); i++) {
                    byte[] piece = scrubber.read(new Scrubber.Piece(job.id(), document, i), extents.get(i));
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
