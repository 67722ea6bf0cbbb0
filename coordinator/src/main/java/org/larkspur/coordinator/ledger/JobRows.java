package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;

/** The jobs and their small pieces, in the database. Only unfinished jobs are on the heap as well. Not thread-safe. */
final class JobRows {
    private static final String SELECT = "SELECT json, hash, number FROM jobs ";
    private static final String OF_ANALYST = "INDEXED BY by_analyst WHERE analyst = ?1 AND ";
    private static final String OLDER = "accepted_at <= ?2 AND (accepted_at < ?2 OR id < ?3)";
    private static final Comparator<JobCursor> LIST_ORDER =
            Comparator.comparingLong(JobCursor::acceptedAt).thenComparing(JobCursor::id);

    /** @param number counts the rows of this database, and may differ at another coordinator */
    record Stored(long number, JobRow row, long hash) {}

    private final Database database;
    private final Shares shares;
    private final LinkedHashMap<JobId, Stored> unfinished = new LinkedHashMap<>();
    private long hash;

    /** The last row that {@link #auditNext} has read, and the sum of the hashes that the rows up to it have now. */
    private long audited;

    private long auditedHash;

    JobRows(Database database, Head head) throws IOException {
        this.database = database;
        shares = new Shares(database);
        hash = head.hash();
        for (Stored stored :
                select("INDEXED BY by_end WHERE ended_on_clock IS NULL ORDER BY number", job -> !job.hasEnded())) {
            unfinished.put(stored.row().job().id(), stored);
        }
        if (unfinished.size() != head.unfinished()) {
            throw new DamagedLedger("the database has lost an unfinished job");
        }
    }

    long hash() {
        return hash;
    }

    Shares shares() {
        return shares;
    }

    /** In the order that they were accepted. */
    Collection<Stored> unfinished() {
        return unfinished.values();
    }

    Optional<Stored> unfinished(JobId id) {
        return Optional.ofNullable(unfinished.get(id));
    }

    Optional<Stored> find(JobId id) throws IOException {
        return unfinished.containsKey(id)
                ? unfinished(id)
                : lookUp("by_id", "id = ?", job -> job.id().equals(id), id.name());
    }

    Optional<Stored> requested(AnalystId analyst, String requestId) throws IOException {
        return requestId == null
                ? Optional.empty()
                : lookUp(
                        "by_request",
                        "analyst = ? AND request_id = ?",
                        job -> job.analyst().equals(analyst) && requestId.equals(job.requestId()),
                        analyst.name(),
                        key(requestId));
    }

    /** The index has no twin. A page is believed if it is in order, and with those before and after it makes up the analyst's jobs. */
    List<Stored> newestOf(AnalystId analyst, JobCursor before, int limit) throws IOException {
        List<Stored> page = pageOf(analyst, before, limit);
        JobCursor last = before;
        for (Stored stored : page) {
            JobCursor next = JobCursor.at(stored.row().job());
            if (LIST_ORDER.compare(next, last) >= 0) {
                throw new DamagedLedger("the index by_analyst is out of order");
            }
            last = next;
        }
        long newer = countOf(analyst, "accepted_at >= ?2 AND (accepted_at > ?2 OR id >= ?3)", before);
        long older = page.size() < limit ? 0 : countOf(analyst, OLDER, last);
        long running = unfinished.values().stream()
                .filter(stored -> stored.row().job().analyst().equals(analyst))
                .count();
        if (newer + page.size() + older != shares.jobsOf(analyst) + running) {
            throw new DamagedLedger("the index by_analyst has lost a job");
        }
        return page;
    }

    private long countOf(AnalystId analyst, String condition, JobCursor cursor) throws IOException {
        return database.list(
                        "SELECT count(*) FROM jobs " + OF_ANALYST + condition,
                        row -> row.getLong(1),
                        analyst.name(),
                        cursor.acceptedAt(),
                        cursor.id())
                .getFirst();
    }

    private List<Stored> pageOf(AnalystId analyst, JobCursor before, int limit) throws IOException {
        return select(
                OF_ANALYST + OLDER + " ORDER BY accepted_at DESC, id DESC LIMIT ?4",
                job -> job.analyst().equals(analyst),
                analyst.name(),
                before.acceptedAt(),
                before.id(),
                limit);
    }

    /** The oldest first, in an order that is the same at every coordinator. */
    List<Stored> endedBefore(long clock, int limit) throws IOException {
        return select(
                "INDEXED BY by_end WHERE ended_on_clock < ? ORDER BY ended_on_clock, ended_at, id LIMIT ?",
                Job::hasEnded,
                clock,
                limit);
    }

    /** From the first time on the ledger's clock, and before the second. */
    List<Stored> endedBetween(long from, long to) throws IOException {
        return select("INDEXED BY by_end WHERE ended_on_clock >= ? AND ended_on_clock < ?", Job::hasEnded, from, to);
    }

    /** Of the jobs that have ended since then. */
    List<Stored> keepingReplies(long since) throws IOException {
        return select(
                "INDEXED BY by_end WHERE ended_on_clock >= ? AND "
                        + "EXISTS (SELECT 1 FROM pieces WHERE job = number AND document = ?)",
                Job::hasEnded,
                since,
                Document.RECOVERY.name());
    }

    List<Stored> after(long number, int limit) throws IOException {
        return select("WHERE number > ? ORDER BY number LIMIT ?", _ -> true, number, limit);
    }

    /**
     * Checks the next few rows, and that every index leads to them. After the last it checks that they were all the rows,
     * gives none, and begins again. Rows may change between the calls.
     */
    List<Stored> auditNext(int limit) throws IOException {
        List<Stored> next = after(audited, limit);
        for (Stored stored : next) {
            requireIndexed(stored);
            audited = stored.number();
            auditedHash += stored.hash();
        }
        if (next.isEmpty()) {
            long ofRows = auditedHash;
            audited = 0;
            auditedHash = 0;
            DatabaseCheck.requireTotals(database, ofRows);
        }
        return next;
    }

    boolean namesFile(String name) throws IOException {
        for (String index : List.of("by_file", "by_file_twin")) {
            if (!database.list("SELECT 1 FROM pieces INDEXED BY " + index + " WHERE file = ? LIMIT 1", _ -> true, name)
                    .isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Unchecked, and no bytes if there are none. */
    byte[] bytesAt(long number, JobRow.Place place) throws IOException {
        return bytesAt(database, number, place);
    }

    static byte[] bytesAt(Database database, long number, JobRow.Place place) throws IOException {
        List<byte[]> found = database.list(
                "SELECT bytes FROM pieces WHERE job = ? AND document = ? AND position = ?",
                row -> row.getBytes(1),
                number,
                place.document().name(),
                place.index());
        return found.isEmpty() ? new byte[0] : found.getFirst();
    }

    void writePiece(long number, JobRow.Place place, byte[] bytes) throws IOException {
        database.run(
                "REPLACE INTO pieces VALUES (?, ?, ?, ?, ?)",
                number,
                place.document().name(),
                place.index(),
                place.inFile() ? place.piece().hash() : null,
                bytes);
    }

    /** @param contents is asked only for the small pieces that the job did not have before */
    void write(Optional<Stored> before, JobRow row, JobTable.Contents contents) throws IOException {
        Job job = row.job();
        Hashed hashed = Hashed.of(row);
        Long endedOnClock = job.hasEnded() ? row.endedOnClock() : null;
        long number;
        if (before.isEmpty()) {
            number = database.list(
                            "INSERT INTO jobs VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?) RETURNING number",
                            found -> found.getLong(1),
                            job.id().name(),
                            job.analyst().name(),
                            key(job.requestId()),
                            job.acceptedAt(),
                            job.endedAt(),
                            endedOnClock,
                            hashed.json,
                            hashed.hash)
                    .getFirst();
        } else {
            number = before.get().number();
            discount(before.get());
            database.run(
                    "UPDATE jobs SET ended_at = ?, ended_on_clock = ?, json = ?, hash = ? WHERE number = ?",
                    job.endedAt(),
                    endedOnClock,
                    hashed.json,
                    hashed.hash,
                    number);
            if (!Objects.equals(job.requestId(), before.get().row().job().requestId())) {
                database.run("UPDATE jobs SET request_id = ? WHERE number = ?", key(job.requestId()), number);
            }
        }
        for (Document document : Document.values()) {
            List<Piece> had =
                    before.map(stored -> stored.row().pieces(document)).orElse(List.of());
            writeDocument(number, document, had, row.places(document), contents);
        }
        addHash(number, hashed.hash);
        if (job.hasEnded()) {
            unfinished.remove(job.id());
            hash += shares.count(row, 1);
        } else {
            unfinished.put(job.id(), new Stored(number, row, hashed.hash));
        }
    }

    void delete(Stored stored) throws IOException {
        database.run("DELETE FROM jobs WHERE number = ?", stored.number());
        database.run("DELETE FROM pieces WHERE job = ?", stored.number());
        unfinished.remove(stored.row().job().id());
        discount(stored);
    }

    private void writeDocument(
            long number, Document document, List<Piece> had, List<JobRow.Place> places, JobTable.Contents contents)
            throws IOException {
        if (had.size() > places.size()) {
            database.run(
                    "DELETE FROM pieces WHERE job = ? AND document = ? AND position >= ?",
                    number,
                    document.name(),
                    places.size());
        }
        for (JobRow.Place place : places) {
            if (place.index() >= had.size() || !had.get(place.index()).equals(place.piece())) {
                writePiece(number, place, place.inDatabase() ? contents.at(place) : null);
            }
        }
    }

    private void addHash(long number, long change) {
        hash += change;
        auditedHash += number <= audited ? change : 0;
    }

    private void requireIndexed(Stored stored) throws IOException {
        Job job = stored.row().job();
        for (String twin : List.of("", "_twin")) {
            requireEntry("by_id" + twin, "id = ?", stored.number(), job.id().name());
            if (job.requestId() != null) {
                requireEntry(
                        "by_request" + twin,
                        "analyst = ? AND request_id = ?",
                        stored.number(),
                        job.analyst().name(),
                        key(job.requestId()));
            }
        }
        requireEntry(
                "by_analyst",
                "analyst = ? AND accepted_at = ?",
                stored.number(),
                job.analyst().name(),
                job.acceptedAt());
        requireEntry(
                "by_end",
                "ended_on_clock IS ? AND ended_at = ?",
                stored.number(),
                job.hasEnded() ? stored.row().endedOnClock() : null,
                job.endedAt());
    }

    private void requireEntry(String index, String condition, Object... numberAndKey) throws IOException {
        if (database.list(
                        "SELECT 1 FROM jobs INDEXED BY " + index + " WHERE number = ? AND " + condition,
                        _ -> true,
                        numberAndKey)
                .isEmpty()) {
            throw new DamagedLedger("the index " + index + " has lost a job");
        }
    }

    private void discount(Stored stored) throws IOException {
        addHash(stored.number(), -stored.hash());
        if (stored.row().job().hasEnded()) {
            hash += shares.count(stored.row(), -1);
        }
    }

    /** As JSON, which tells apart any two strings. UTF-8 would not, if they hold half of a surrogate pair. */
    private static byte[] key(String requestId) throws IOException {
        return requestId == null ? null : LedgerEntry.JSON.writeValueAsBytes(requestId);
    }

    private Optional<Stored> lookUp(String index, String condition, Predicate<Job> asked, Object... arguments)
            throws IOException {
        List<Stored> found = select("INDEXED BY " + index + " WHERE " + condition, asked, arguments);
        if (found.isEmpty()
                && !select("INDEXED BY " + index + "_twin WHERE " + condition, asked, arguments)
                        .isEmpty()) {
            throw new DamagedLedger("the index " + index + " has lost a job");
        }
        return found.stream().findFirst();
    }

    private List<Stored> select(String clauses, Predicate<Job> asked, Object... arguments) throws IOException {
        return database.list(
                SELECT + clauses,
                found -> {
                    Hashed hashed = Hashed.read(found);
                    JobRow row = hashed.as(JobRow.class);
                    if (!asked.test(row.job())) {
                        throw new DamagedLedger("an index of the database leads to the wrong job");
                    }
                    return new Stored(found.getLong(3), row, hashed.hash);
                },
                arguments);
    }
}
