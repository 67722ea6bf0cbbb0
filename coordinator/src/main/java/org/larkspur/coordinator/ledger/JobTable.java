package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.ratis.server.protocol.TermIndex;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.ledger.JobRows.Stored;
import org.larkspur.protocol.codec.LedgerProgress;

/**
 * The replicated state: what the entries of the log add up to, in a database. One thread applies them, and any may read.
 * Changes reach the file together, at the next {@link #commit}.
 */
public final class JobTable implements Closeable {
    private static final int ROWS_AT_A_TIME = 16;
    private static final int PAGES_FREED_AT_A_TIME = 2048;

    /** Gives the bytes of small pieces. */
    public interface Contents {
        byte[] at(JobRow.Place place) throws IOException;
    }

    public interface Visitor {
        /** @param contents of this row, unchecked */
        void visit(JobRow row, Contents contents) throws IOException, InterruptedException;
    }

    private final Database database;
    private final JobRows rows;
    private final Map<String, byte[]> values = new HashMap<>();
    private final Map<String, Long> valueHashes = new HashMap<>();

    /** When this process applied each value. It is no part of the replicated state. */
    private final Map<String, Long> putAtNanos = new HashMap<>();

    private TermIndex lastEntry;
    private long term;
    private long writes;
    private long clock;
    private boolean changing;

    public JobTable(Path file) throws IOException {
        database = Database.toWrite(file);
        try {
            Head head = Head.readFrom(database);
            database.script("PRAGMA journal_mode = WAL");
            lastEntry = head.lastEntry();
            term = head.term();
            writes = head.writes();
            clock = head.clock();
            rows = new JobRows(database, head);
            for (Hashed row : database.list("SELECT json, hash FROM site_values", Hashed::read)) {
                Command.Put put = row.as(Command.Put.class);
                values.put(put.key(), put.value());
                valueHashes.put(put.key(), row.hash);
            }
            if (!head.hasValues(valueHashes.values())) {
                throw new DamagedLedger(file + " has lost a value that it kept for the sites");
            }
        } catch (IOException | RuntimeException e) {
            database.close();
            throw e;
        }
    }

    /** @return false if the entry is void, because its leader term is over */
    public synchronized boolean apply(LedgerEntry entry) throws IOException {
        if (entry.term() != term && !holdsInAnyTerm(entry.command())) {
            return false;
        }
        begin();
        writes = entry.command() instanceof Command.Inaugurate ? 0 : writes + 1;
        switch (entry.command()) {
            case Command.Accept accept -> accept(accept, entry);
            case Command.Start(AttemptId attempt, long time) ->
                change(
                        rows.unfinished(attempt.job())
                                .filter(job ->
                                        attempt.number() > job.row().job().attempt()),
                        entry,
                        row -> row.withoutAttempt().as(row.job().started(attempt.number(), time), clock));
            case Command.Resume(AttemptId attempt) ->
                change(current(attempt), entry, row -> row.without(Document.OUTPUTS));
            case Command.Checkpoint checkpoint -> checkpoint(checkpoint, entry);
            case Command.Extend(AttemptId attempt) -> change(current(attempt), entry, row -> row);
            case Command.Complete(AttemptId attempt, long time) ->
                change(
                        current(attempt),
                        entry,
                        row -> row.without(Document.RECOVERY).as(row.job().ended(Job.Outcome.COMPLETED, time), clock));
            case Command.Fail(JobId id, long time) -> fail(List.of(id), time, entry);
            case Command.FailResumably(JobId id, long time) ->
                change(
                        rows.unfinished(id),
                        entry,
                        row -> row.without(Document.OUTPUTS).as(row.job().ended(Job.Outcome.FAILED, time), clock));
            case Command.CarryOn carryOn -> carryOn(carryOn, entry);
            case Command.DropReplies(JobId id) ->
                dropReplies(rows.find(id).stream().toList());
            case Command.FailAll(List<JobId> ids, long time) -> fail(ids, time, entry);
            case Command.Import imported -> takeIn(imported, entry);
            case Command.Put put -> put(put);
            case Command.Inaugurate(long leastTerm) -> term = Math.max(term + 1, leastTerm);
            case Command.Age age -> age(age);
            case Command.Confirm() -> {}
        }
        return true;
    }

    /** Ends the transaction, with the entry that it reaches. The log must keep that entry until the next {@link #flush}. */
    public synchronized void commit(TermIndex reached) throws IOException {
        begin();
        new Head(
                        Head.FORMAT,
                        reached.getTerm(),
                        reached.getIndex(),
                        term,
                        clock,
                        rows.hash(),
                        rows.unfinished().size(),
                        values.size(),
                        writes,
                        Head.sumOf(valueHashes.values()))
                .writeTo(database);
        database.run("COMMIT");
        changing = false;
        lastEntry = reached;
    }

    /** Makes all commits durable, and returns the entry that they reach. Most of the work holds up no entry. */
    public TermIndex flush() throws IOException {
        try (Database beside = Database.toWrite(database.file())) {
            beside.run("PRAGMA wal_checkpoint(PASSIVE)");
            // Again, for what was written during the first, which after a long read may be much.
            beside.run("PRAGMA wal_checkpoint(PASSIVE)");
        }
        synchronized (this) {
            if (isMostlyFree()) {
                database.script("PRAGMA incremental_vacuum(" + PAGES_FREED_AT_A_TIME + ")");
            }
            database.checkpoint();
            return lastEntry;
        }
    }

    /** Free pages are used again, so the file shrinks only if they are most of it. Each flush gives some back. */
    synchronized boolean isMostlyFree() throws IOException {
        return 2 * database.number("PRAGMA freelist_count") > database.number("PRAGMA page_count");
    }

    /** Sets a row by no entry, so only for a table that is not in service. */
    public synchronized void set(JobRow row, Contents contents) throws IOException {
        begin();
        rows.write(rows.find(row.job().id()), row, contents);
    }

    /** As {@link #set}. */
    synchronized void forget(JobId id) throws IOException {
        begin();
        Optional<Stored> stored = rows.find(id);
        if (stored.isPresent()) {
            rows.delete(stored.get());
        }
    }

    /** As {@link #set}, for all that is not a job. */
    public synchronized void resumeFrom(LedgerProgress progress, long ledgerClock, Map<String, byte[]> siteValues)
            throws IOException {
        begin();
        term = progress.term();
        writes = progress.writes();
        clock = ledgerClock;
        for (Map.Entry<String, byte[]> value : siteValues.entrySet()) {
            put(new Command.Put(value.getKey(), value.getValue()));
        }
    }

    public synchronized TermIndex lastEntry() {
        return lastEntry;
    }

    public synchronized LedgerProgress progress() {
        return new LedgerProgress(term, writes);
    }

    public synchronized long term() {
        return term;
    }

    public synchronized long clock() {
        return clock;
    }

    synchronized long hash() {
        return rows.hash();
    }

    public synchronized Optional<JobRow> row(JobId id) throws IOException {
        return rows.find(id).map(Stored::row);
    }

    public synchronized Optional<Job> requested(AnalystId analyst, String requestId) throws IOException {
        return rows.requested(analyst, requestId).map(stored -> stored.row().job());
    }

    synchronized boolean isFull(AnalystId analyst, int moreJobs, Retention retention) {
        return rows.shares().isFull(analyst, moreJobs, retention);
    }

    synchronized boolean hasJobsOlderThan(Duration age) throws IOException {
        return !rows.endedBefore(clock - age.toMillis(), 1).isEmpty();
    }

    synchronized List<Job> unfinished() {
        return jobsIn(rows.unfinished());
    }

    synchronized List<Job> resumable() throws IOException {
        return jobsIn(rows.keepingReplies(clock - Retention.OF_REPLIES.toMillis()));
    }

    synchronized List<Job> newestOf(AnalystId analyst, JobCursor before, int limit) throws IOException {
        return jobsIn(rows.newestOf(analyst, before, limit));
    }

    synchronized Duration timeSincePut(String key, long nowNanos) {
        return Duration.ofNanos(nowNanos - putAtNanos.getOrDefault(key, nowNanos));
    }

    synchronized Map<String, byte[]> valuesWithPrefix(String prefix) {
        Map<String, byte[]> found = new HashMap<>(values);
        found.keySet().removeIf(key -> !key.startsWith(prefix));
        return found;
    }

    synchronized boolean namesFile(String name) throws IOException {
        return rows.namesFile(name);
    }

    /** A small piece, checked against its hash. */
    public synchronized byte[] read(JobRow.Place place) throws IOException {
        Optional<Stored> stored = rows.find(place.job());
        byte[] bytes = stored.isPresent() ? rows.bytesAt(stored.get().number(), place) : new byte[0];
        if (!place.piece().matches(bytes)) {
            throw new IOException("the %s of job %s is damaged or gone".formatted(place.document(), place.job()));
        }
        return bytes;
    }

    synchronized long numberOf(JobId id) throws IOException {
        return rows.find(id).orElseThrow().number();
    }

    /** Puts back the bytes that a small piece had, unless the job has dropped it since. */
    synchronized void mend(JobRow.Place place, byte[] bytes) throws IOException {
        Optional<Stored> stored = rows.find(place.job());
        if (stored.isPresent() && stored.get().row().places().contains(place)) {
            rows.writePiece(stored.get().number(), place, bytes);
        }
    }

    /** A few rows at a time, so that entries are applied meanwhile. */
    public void forEach(Visitor visitor) throws IOException, InterruptedException {
        for (List<Stored> some = after(0);
                !some.isEmpty();
                some = after(some.getLast().number())) {
            visit(some, visitor);
        }
    }

    /** As {@link #forEach}, and proves that no row is missing from the table or from an index. For one thread at a time. */
    void audit(Visitor visitor) throws IOException, InterruptedException {
        for (List<Stored> some = auditNext(); !some.isEmpty(); some = auditNext()) {
            visit(some, visitor);
        }
    }

    /** Drops what has not been committed. */
    @Override
    public synchronized void close() throws IOException {
        database.close();
    }

    private void visit(List<Stored> some, Visitor visitor) throws IOException, InterruptedException {
        for (Stored stored : some) {
            visitor.visit(stored.row(), place -> bytesAt(stored.number(), place));
        }
    }

    private synchronized List<Stored> auditNext() throws IOException {
        return rows.auditNext(ROWS_AT_A_TIME);
    }

    private synchronized List<Stored> after(long number) throws IOException {
        return rows.after(number, ROWS_AT_A_TIME);
    }

    private synchronized byte[] bytesAt(long number, JobRow.Place place) throws IOException {
        return rows.bytesAt(number, place);
    }

    private static List<Job> jobsIn(Collection<Stored> found) {
        return found.stream().map(stored -> stored.row().job()).toList();
    }

    private static boolean holdsInAnyTerm(Command command) {
        return command instanceof Command.Inaugurate || command instanceof Command.Import;
    }

    private void begin() throws IOException {
        if (!changing) {
            database.run("BEGIN IMMEDIATE");
            changing = true;
        }
    }

    private void accept(Command.Accept accept, LedgerEntry entry) throws IOException {
        if (rows.find(accept.job()).isEmpty()) {
            Optional<Stored> holder = rows.requested(accept.analyst(), accept.requestId());
            if (holder.isPresent()) {
                JobRow held = holder.get().row();
                rows.write(
                        holder,
                        new JobRow(held.job().withoutRequestId(), held.documents(), held.endedOnClock()),
                        this::read);
            }
            Job job = new Job(accept.job(), accept.analyst(), accept.requestId(), accept.time(), 0, 0, null, 0);
            write(Optional.empty(), new JobRow(job, Map.of(), 0), entry);
        }
    }

    /** The pieces are copied unchecked, so that damage at one coordinator cannot make its table differ. */
    private void carryOn(Command.CarryOn carryOn, LedgerEntry entry) throws IOException {
        Command.Accept accept = carryOn.accept();
        boolean isNew = rows.find(accept.job()).isEmpty();
        accept(accept, entry);
        Optional<Stored> failed =
                rows.find(carryOn.failed()).filter(stored -> stored.row().keepsReplies());
        if (isNew && failed.isPresent()) {
            Optional<Stored> heir = rows.unfinished(accept.job());
            JobRow row = heir.orElseThrow().row();
            for (Piece piece : failed.get().row().pieces(Document.RECOVERY)) {
                row = row.plus(Document.RECOVERY, piece);
            }
            rows.write(
                    heir,
                    row.as(row.job().started(1, accept.time()), clock),
                    place -> rows.bytesAt(failed.get().number(), place));
            dropReplies(List.of(failed.get()));
        }
    }

    private void dropReplies(List<Stored> jobs) throws IOException {
        for (Stored stored : jobs) {
            if (stored.row().keepsReplies()) {
                rows.write(Optional.of(stored), stored.row().without(Document.RECOVERY), this::read);
            }
        }
    }

    private void fail(List<JobId> ids, long time, LedgerEntry entry) throws IOException {
        for (JobId id : ids) {
            change(
                    rows.unfinished(id),
                    entry,
                    row -> row.withoutAttempt().as(row.job().ended(Job.Outcome.FAILED, time), clock));
        }
    }

    private void checkpoint(Command.Checkpoint checkpoint, LedgerEntry entry) throws IOException {
        ByteBuffer pieces = ByteBuffer.wrap(entry.attachments().get(Document.RECOVERY));
        for (Command.Checkpoint.Piece piece : checkpoint.pieces()) {
            byte[] bytes = new byte[piece.length()];
            pieces.get(bytes);
            change(
                    current(piece.attempt()),
                    new LedgerEntry(term, checkpoint, Map.of(Document.RECOVERY, bytes)),
                    row -> row);
        }
    }

    /** The row is written anew even where it gains nothing, so that every ledger forgets it at the same entry. */
    private void takeIn(Command.Import imported, LedgerEntry entry) throws IOException {
        Optional<Stored> before = rows.find(imported.row().job().id());
        JobRow row = before.map(own -> own.row().completedBy(imported.row())).orElse(imported.row());
        Job job = row.job();
        boolean reused = requested(job.analyst(), job.requestId())
                .filter(holder -> !holder.id().equals(job.id()))
                .isPresent();
        rows.write(
                before,
                row.as(reused ? job.withoutRequestId() : job, clock),
                place -> entry.imported(imported.row(), place));
        for (JobId id : imported.displaced()) {
            forget(id);
        }
    }

    private void put(Command.Put put) throws IOException {
        Hashed hashed = Hashed.of(put);
        database.run("REPLACE INTO site_values VALUES (?, ?, ?)", put.key(), hashed.json, hashed.hash);
        values.put(put.key(), put.value());
        valueHashes.put(put.key(), hashed.hash);
        putAtNanos.put(put.key(), System.nanoTime());
    }

    private void age(Command.Age age) throws IOException {
        long oldest = clock - Retention.OF_REPLIES.toMillis();
        dropReplies(rows.endedBetween(oldest, oldest + age.millis()));
        clock += age.millis();
        for (Stored expired : rows.endedBefore(clock - age.keptMillis(), age.mostForgotten())) {
            rows.delete(expired);
        }
    }

    private Optional<Stored> current(AttemptId attempt) {
        return rows.unfinished(attempt.job())
                .filter(stored -> stored.row().job().attempt() == attempt.number());
    }

    private void change(Optional<Stored> stored, LedgerEntry entry, UnaryOperator<JobRow> how) throws IOException {
        if (stored.isPresent()) {
            write(stored, how.apply(stored.get().row()), entry);
        }
    }

    private void write(Optional<Stored> before, JobRow changed, LedgerEntry entry) throws IOException {
        JobRow row = changed;
        for (Map.Entry<Document, Piece> added : entry.pieces().entrySet()) {
            row = row.plus(added.getKey(), added.getValue());
        }
        rows.write(before, row, place -> entry.attachments().get(place.document()));
    }
}
