package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.ledger.Job.Outcome;

/** The replicated state: what the entries of the log add up to. One thread applies them, and any may read. */
final class JobTable {
    /**
     * A job and where its documents lie.
     *
     * @param endedOnClock the ledger's clock when the job ended
     */
    record Row(Job job, Map<Document, List<Extent>> documents, long endedOnClock) {
        Stream<Extent> extents() {
            return documents.values().stream().flatMap(List::stream);
        }

        long bytes() {
            return extents().mapToLong(Extent::length).sum();
        }

        Stream<Extent> extents(Document document) {
            return documents.getOrDefault(document, List.of()).stream();
        }

        /** The report is written, and restored, last. The documents of a job that has one never change. */
        boolean isWhole() {
            return documents.containsKey(Document.REPORT);
        }

        Row without(Document document) {
            Map<Document, List<Extent>> rest = new HashMap<>(documents);
            rest.remove(document);
            return new Row(job, rest, endedOnClock);
        }
    }

    /** @param rows the ended jobs in the order that they ended, then the others in the order that they came */
    record Image(long term, List<Row> rows, Map<String, byte[]> values, long clock) {
        static final Image EMPTY = new Image(0, List.of(), Map.of(), 0);
    }

    private record RequestKey(AnalystId analyst, String requestId) {}

    private final PackFiles packs;
    private final LinkedHashMap<JobId, Row> unfinished = new LinkedHashMap<>();
    private final EndedJobs ended;
    private final Map<RequestKey, JobId> requests = new HashMap<>();
    private final Map<String, byte[]> values;
    private long term;
    /** In milliseconds. It is 0 until the first {@link Command.Age}, and owes nothing to any wall clock. */
    private long clock;

    private long droppedBytes;

    JobTable(Image image, Retention retention, PackFiles packs) {
        ended = new EndedJobs(retention, job -> requests.remove(new RequestKey(job.analyst(), job.requestId())));
        this.packs = packs;
        term = image.term();
        clock = image.clock();
        values = new HashMap<>(image.values());
        image.rows().forEach(this::store);
    }

    /** @return false if the entry is void, because its leader term is over */
    synchronized boolean apply(LedgerEntry entry) throws IOException {
        if (entry.term() != term && !holdsInAnyTerm(entry.command())) {
            return false;
        }
        switch (entry.command()) {
            case Command.Accept accept -> accept(accept, entry);
            case Command.Start(AttemptId attempt, long time) -> start(attempt, time, entry);
            case Command.Resume(AttemptId attempt) -> resume(attempt, entry);
            case Command.Checkpoint checkpoint -> checkpoint(checkpoint, entry);
            case Command.Extend(AttemptId attempt) -> extend(attempt, entry);
            case Command.Complete(AttemptId attempt, long time) -> complete(attempt, time, entry);
            case Command.Fail(JobId id, long time) -> fail(id, time, entry);
            case Command.Restore restore -> restore(restore, entry);
            case Command.GiveUp(Job job, long time) -> giveUp(job, time);
            case Command.Put(String key, byte[] value) -> values.put(key, value);
            case Command.Inaugurate(long leastTerm) -> term = Math.max(term + 1, leastTerm);
            case Command.Age(long millis) -> {
                clock += millis;
                ended.expire(clock);
            }
            case Command.Confirm() -> {}
        }
        return true;
    }

    synchronized long term() {
        return term;
    }

    synchronized Optional<Row> row(JobId id) {
        return Optional.ofNullable(unfinished.getOrDefault(id, ended.get(id)));
    }

    synchronized Optional<Job> requested(AnalystId analyst, String requestId) {
        return Optional.ofNullable(requests.get(new RequestKey(analyst, requestId)))
                .flatMap(this::row)
                .map(Row::job);
    }

    /** Whether {@link Command.Restore} has something to add here, for a job that has ended elsewhere. */
    synchronized boolean lacks(Job job) {
        Row row = ended.get(job.id());
        return row == null || isPartlyRestored(row, job);
    }

    synchronized boolean isFull(AnalystId analyst, int moreJobs) {
        return ended.isFull(analyst, moreJobs);
    }

    synchronized List<Job> unfinished() {
        return unfinished.values().stream().map(Row::job).toList();
    }

    synchronized List<Job> jobsOf(AnalystId analyst) {
        return rows().map(Row::job).filter(job -> job.analyst().equals(analyst)).toList();
    }

    synchronized Map<String, byte[]> valuesWithPrefix(String prefix) {
        Map<String, byte[]> found = new HashMap<>(values);
        found.keySet().removeIf(key -> !key.startsWith(prefix));
        return found;
    }

    /** Of recovery logs, since this table was made. A snapshot frees the disk of them. */
    synchronized long droppedBytes() {
        return droppedBytes;
    }

    synchronized int size() {
        return unfinished.size() + ended.size();
    }

    synchronized Image image() {
        return new Image(term, rows().toList(), Map.copyOf(values), clock);
    }

    private static boolean holdsInAnyTerm(Command command) {
        return command instanceof Command.Inaugurate
                || command instanceof Command.Restore
                || command instanceof Command.GiveUp;
    }

    private void accept(Command.Accept accept, LedgerEntry entry) throws IOException {
        if (row(accept.job()).isEmpty()
                && requested(accept.analyst(), accept.requestId()).isEmpty()) {
            write(
                    new Job(accept.job(), accept.analyst(), accept.requestId(), accept.time(), 0, 0, null, 0),
                    Map.of(),
                    entry.attachments());
        }
    }

    private void start(AttemptId attempt, long time, LedgerEntry entry) throws IOException {
        Row row = unfinished.get(attempt.job());
        if (row != null && attempt.number() > row.job().attempt()) {
            write(
                    row.job().started(attempt.number(), time),
                    dropRecovery(row).without(Document.OUTPUTS).documents(),
                    entry.attachments());
        }
    }

    private void resume(AttemptId attempt, LedgerEntry entry) throws IOException {
        Row row = current(attempt);
        if (row != null) {
            write(row.job(), row.without(Document.OUTPUTS).documents(), entry.attachments());
        }
    }

    private void checkpoint(Command.Checkpoint checkpoint, LedgerEntry entry) throws IOException {
        ByteBuffer pieces = ByteBuffer.wrap(entry.attachments().get(Document.RECOVERY));
        for (Command.Checkpoint.Piece piece : checkpoint.pieces()) {
            byte[] bytes = new byte[piece.length()];
            pieces.get(bytes);
            Row row = current(piece.attempt());
            if (row == null) {
                droppedBytes += bytes.length;
            } else {
                write(row.job(), row.documents(), Map.of(Document.RECOVERY, bytes));
            }
        }
    }

    private Row dropRecovery(Row row) throws IOException {
        droppedBytes += row.extents(Document.RECOVERY).mapToLong(Extent::length).sum();
        packs.dropRecovery(row.job().id());
        return row.without(Document.RECOVERY);
    }

    private void extend(AttemptId attempt, LedgerEntry entry) throws IOException {
        Row row = current(attempt);
        if (row != null) {
            write(row.job(), row.documents(), entry.attachments());
        }
    }

    private void complete(AttemptId attempt, long time, LedgerEntry entry) throws IOException {
        Row row = current(attempt);
        if (row != null) {
            write(row.job().ended(Outcome.COMPLETED, time), dropRecovery(row).documents(), entry.attachments());
            applyOldRetention(time);
        }
    }

    private void fail(JobId id, long time, LedgerEntry entry) throws IOException {
        Row row = unfinished.get(id);
        if (row != null) {
            write(
                    row.job().ended(Outcome.FAILED, time),
                    dropRecovery(row).without(Document.OUTPUTS).documents(),
                    entry.attachments());
            applyOldRetention(time);
        }
    }

    private void restore(Command.Restore restore, LedgerEntry entry) throws IOException {
        Job job = restore.job();
        Row row = ended.get(job.id());
        if (row == null && restore.document() == Document.REQUEST && restore.index() == 0) {
            if (unfinished.containsKey(job.id())) {
                dropRecovery(unfinished.get(job.id()));
            }
            boolean reused = requested(job.analyst(), job.requestId())
                    .filter(holder -> !holder.id().equals(job.id()))
                    .isPresent();
            write(reused ? job.withoutRequestId() : job, Map.of(), entry.attachments());
        } else if (row != null) {
            boolean isNext = isPartlyRestored(row, job)
                    && row.extents(restore.document()).count() == restore.index();
            // Written anew even where it is whole, so that every ledger forgets it at the same entry.
            ended.remove(row);
            write(row.job(), row.documents(), isNext ? entry.attachments() : Map.of());
        }
    }

    private void giveUp(Job seen, long time) throws IOException {
        Row row = row(seen.id()).orElse(null);
        if (row == null || row.isWhole() || row.job().hasEnded() != seen.hasEnded()) {
            return;
        }
        if (seen.hasEnded()) {
            ended.remove(row);
        }
        write(
                row.job().ended(Outcome.FAILED, time),
                dropRecovery(row).without(Document.OUTPUTS).documents(),
                Map.of(Document.REPORT, new byte[0]));
    }

    private static boolean isPartlyRestored(Row row, Job job) {
        return row.job().hasEndedAs(job) && !row.isWhole();
    }

    private Stream<Row> rows() {
        return Stream.concat(ended.stream(), unfinished.values().stream());
    }

    private Row current(AttemptId attempt) {
        Row row = unfinished.get(attempt.job());
        return row != null && row.job().attempt() == attempt.number() ? row : null;
    }

    private void write(Job job, Map<Document, List<Extent>> before, Map<Document, byte[]> attachments)
            throws IOException {
        Map<Document, List<Extent>> documents = new HashMap<>(before);
        for (Map.Entry<Document, byte[]> attachment : attachments.entrySet()) {
            List<Extent> extents = new ArrayList<>(documents.getOrDefault(attachment.getKey(), List.of()));
            extents.add(
                    attachment.getKey() == Document.RECOVERY
                            ? packs.appendRecovery(job.id(), attachment.getValue())
                            : packs.append(attachment.getValue()));
            documents.put(attachment.getKey(), List.copyOf(extents));
        }
        store(new Row(job, Map.copyOf(documents), job.hasEnded() ? clock : 0));
    }

    private void store(Row row) {
        Job job = row.job();
        if (job.requestId() != null) {
            requests.put(new RequestKey(job.analyst(), job.requestId()), job.id());
        }
        if (job.hasEnded()) {
            unfinished.remove(job.id());
            ended.add(row);
        } else {
            unfinished.put(job.id(), row);
        }
    }

    private void applyOldRetention(long wallTime) {
        if (clock == 0) {
            ended.forgetAsOfOld(wallTime);
        }
    }
}
