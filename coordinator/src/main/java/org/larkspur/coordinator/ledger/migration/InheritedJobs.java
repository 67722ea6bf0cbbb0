package org.larkspur.coordinator.ledger.migration;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.JobImports;
import org.larkspur.coordinator.ledger.JobRow;
import org.larkspur.coordinator.ledger.JobTable;
import org.larkspur.coordinator.ledger.LedgerConfig;
import org.larkspur.coordinator.ledger.LedgerEntry;
import org.larkspur.coordinator.ledger.LedgerFolder;
import org.larkspur.coordinator.ledger.ResultFiles;
import org.larkspur.protocol.PeriodicTask;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers the jobs that this coordinator held before its {@link Migration} to every coordinator, itself included. Those that
 * any of them lacks go through the log. The copy is deleted once all have said that they lack nothing.
 *
 * <p>A job that had not ended may never have been accepted, and must not run. Where it is unknown, it comes back as failed.
 */
public final class InheritedJobs implements Closeable {
    static final String PREFIX = "inherited-";

    private static final Logger LOG = LoggerFactory.getLogger(InheritedJobs.class);
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);
    private static final int ROWS_IN_AN_OFFER = 200;

    /**
     * Asks which of the rows are wanted, or else for an entry to be committed.
     *
     * @param applied an entry that the asker has applied; a coordinator that lags would want jobs that are on their way to it
     * @param entry in base64
     */
    private record Request(long applied, List<JobRow> rows, String entry) {}

    /** A row, and where its pieces are. */
    private record Offer(JobRow row, JobTable table, ResultFiles files) {}

    private final LedgerConfig config;
    private final JobImports imports;
    private final List<Path> folders;
    private final Set<String> satisfied = new HashSet<>();
    private final Map<String, String> troubles = new HashMap<>();
    private final PeriodicTask rounds;
    private int given;

    /** Fixed for a whole round, since under load a follower is always a little behind the latest. */
    private TermIndex appliedLastRound = TermIndex.INITIAL_VALUE;

    /** To be made before the ledger is started. */
    public InheritedJobs(LedgerConfig config, JobImports imports) throws IOException {
        this.config = config;
        this.imports = imports;
        FileUtils.deleteFully(discarded());
        folders = new ArrayList<>(LedgerFolder.list(config.stateDir(), PREFIX));
        imports.setPending(!folders.isEmpty());
        imports.serve(this::answer);
        rounds = new PeriodicTask("ledger-inherit", BETWEEN_ROUNDS, this::offerToAll);
    }

    @Override
    public void close() {
        rounds.close();
    }

    private void offerToAll() throws InterruptedException {
        for (String coordinator : config.members()) {
            try {
                if (!folders.isEmpty() && !satisfied.contains(coordinator)) {
                    int before = given;
                    for (Path folder : folders) {
                        offer(new LedgerFolder(folder), coordinator);
                    }
                    if (given == before) {
                        satisfied.add(coordinator);
                    }
                }
                while (!folders.isEmpty() && satisfied.containsAll(config.members())) {
                    // Renamed first, so that a crash leaves no half of it.
                    Durable.move(folders.getLast(), discarded());
                    folders.removeLast();
                    FileUtils.deleteFully(discarded());
                }
            } catch (IOException e) {
                if (!e.toString().equals(troubles.put(coordinator, e.toString()))) {
                    LOG.info(
                            "{} cannot yet be offered the jobs from before the upgrade: {}",
                            coordinator,
                            e.getMessage());
                }
            }
        }
        imports.setPending(!folders.isEmpty());
        if (!folders.isEmpty()) {
            appliedLastRound = imports.table().lastEntry();
        }
    }

    private Path discarded() {
        return config.stateDir().resolve("given-jobs");
    }

    private void offer(LedgerFolder folder, String coordinator) throws IOException, InterruptedException {
        try (JobTable inherited = new JobTable(folder.database())) {
            if (appliedLastRound.getTerm() <= inherited.lastEntry().getTerm()) {
                throw new IOException("no leader has been elected since");
            }
            ResultFiles files = new ResultFiles(folder.root());
            List<Offer> offers = new ArrayList<>();
            inherited.forEach((row, _) -> {
                long since = row.job().hasEnded() ? row.endedOnClock() : inherited.clock();
                if (imports.table().clock() - since <= config.retention().age().toMillis()) {
                    offers.add(row.job().hasEnded() ? new Offer(row, inherited, files) : ended(row, inherited, files));
                }
                if (offers.size() == ROWS_IN_AN_OFFER) {
                    offer(offers, coordinator);
                    offers.clear();
                }
            });
            offer(offers, coordinator);
        }
    }

    /** As it has ended here since, or else as failed. If it never started, its request id stays free. */
    private Offer ended(JobRow unfinished, JobTable inherited, ResultFiles files) throws IOException {
        Job job = unfinished.job();
        Optional<JobRow> since =
                imports.table().row(job.id()).filter(row -> row.job().hasEnded());
        JobRow failed = new JobRow(job.attempt() == 0 ? job.withoutRequestId() : job, unfinished.documents(), 0)
                .givenUp(System.currentTimeMillis());
        return since.map(row -> new Offer(row, imports.table(), imports.files()))
                .orElse(new Offer(failed, inherited, files));
    }

    private void offer(List<Offer> offers, String coordinator) throws IOException, InterruptedException {
        List<JobRow> rows = offers.stream().map(Offer::row).toList();
        for (int wanted : call(coordinator, new Request(appliedLastRound.getIndex(), rows, null))) {
            given++;
            satisfied.clear();
            give(offers.get(wanted));
        }
    }

    private void give(Offer offer) throws IOException, InterruptedException {
        String leader = imports.leader().orElseThrow(() -> new IOException("no leader is known"));
        LedgerEntry entry = LedgerEntry.importing(offer.row(), List.of(), offer.table()::read);
        Request commit = new Request(
                0,
                List.of(offer.row()),
                Base64.getEncoder().encodeToString(entry.encode().toByteArray()));
        if (call(leader, commit).length > 0) {
            imports.send(leader, offer.row().files(), offer.files());
            call(leader, commit);
        }
        LOG.warn(
                "job {}: a coordinator lacked it, and is given it through the log",
                offer.row().job().id());
    }

    private int[] call(String coordinator, Request request) throws IOException, InterruptedException {
        return LedgerEntry.JSON.readValue(
                imports.call(coordinator, LedgerEntry.JSON.writeValueAsBytes(request)), int[].class);
    }

    private byte[] answer(byte[] message) throws IOException, InterruptedException {
        Request request = LedgerEntry.JSON.readValue(message, Request.class);
        return LedgerEntry.JSON.writeValueAsBytes(request.entry() == null ? wanted(request) : commit(request));
    }

    /** The positions of the rows that this ledger would gain from. */
    private List<Integer> wanted(Request request) throws IOException {
        if (imports.table().lastEntry().getIndex() < request.applied()) {

            throw new IOException("this coordinator is behind the one that asks");
        }
        List<Integer> wanted = new ArrayList<>();
        for (int i = 0; i < request.rows().size(); i++) {
            JobRow offered = request.rows().get(i);
            if (imports.table()
                    .row(offered.job().id())
                    .map(own -> own.gainsFrom(offered))
                    .orElse(true)) {
                wanted.add(i);
            }
        }
        return wanted;
    }

    /** Answers with the row's position if its files must be sent first. They then stay, however long that takes. */
    private List<Integer> commit(Request request) throws IOException, InterruptedException {
        request.rows().getFirst().files().forEach(piece -> imports.files().pin(piece.hash()));
        return imports.commit(LedgerEntry.decode(
                        ByteString.copyFrom(Base64.getDecoder().decode(request.entry()))))
                ? List.of()
                : List.of(0);
    }
}
