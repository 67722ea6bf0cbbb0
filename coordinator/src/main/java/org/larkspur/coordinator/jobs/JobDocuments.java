package org.larkspur.coordinator.jobs;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.driver.JobResult;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.Document;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.planner.Explanation;

/** Writes a job's documents to the ledger and reads them back: JSON, but for the outputs, which are raw doubles. */
public final class JobDocuments {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.USE_LONG_FOR_INTS)
            .build();

    /** An entry has room for two documents, or pieces of one. */
    private static final int PIECE_BYTES = LeaderTerm.MAX_ATTACHED_BYTES / 2;

    /** Other entries wait while one is applied. */
    private static final int MOST_FAILED_AT_ONCE = 1000;

    private static final String SHARE_IS_FULL = "your recent jobs fill your share of the space for results";
    private static final String WAIT_FOR_ROOM =
            "Try again when your oldest jobs have expired, or ask the operator for more room.";

    private static final JobError LOST = new JobError(
            ErrorCode.INTERNAL,
            "the coordinators' records of this job differed, and too little was left to finish it",
            "Submit it again, under a new request id.");

    private final Ledger ledger;

    JobDocuments(Ledger ledger) {
        this.ledger = ledger;
    }

    public JobRequest request(JobId id) throws IOException {
        return JSON.readValue(ledger.read(id, Document.REQUEST), JobRequest.class);
    }

    /** As JSON: the plan that the job had when it was accepted. Empty if the ledgers have lost it. */
    public Optional<byte[]> plan(JobId id) throws IOException {
        boolean lost = ledger.pieces(id, Document.PLAN) == 0;
        return lost ? Optional.empty() : Optional.of(ledger.read(id, Document.PLAN));
    }

    /** Some of an output's cells, in row-major order. */
    public double[] cells(JobId id, AttemptReport.Output output, int from, int count) throws IOException {
        byte[] bytes =
                ledger.read(id, Document.OUTPUTS, (output.firstCell() + from) * Double.BYTES, count * Double.BYTES);
        double[] cells = new double[count];
        ByteBuffer.wrap(bytes).asDoubleBuffer().get(cells);
        return cells;
    }

    /** Empty unless the job's current attempt can be carried on. */
    Optional<RecoveryLog> recovery(JobId id) {
        return RecoveryLog.resuming(
                ledger.pieces(id, Document.RECOVERY), index -> ledger.readPiece(id, Document.RECOVERY, index));
    }

    /** Those that the job's stored replies rest on, by the name of each site. */
    Map<String, String> storedVersions(JobId id) {
        return recovery(id).<Map<String, String>>map(RecoveryLog::versions).orElse(Map.of());
    }

    boolean hasReplies(JobId id) {
        return ledger.pieces(id, Document.RECOVERY) > 0;
    }

    /** Has the log store all its replies, and answer the attempt's next run from them. */
    void rewind(JobId id, RecoveryLog log) throws InterruptedException {
        log.suspend();
        log.replayFrom(ledger.pieces(id, Document.RECOVERY), index -> ledger.readPiece(id, Document.RECOVERY, index));
    }

    void checkRoomForJob(AnalystId analyst) {
        if (ledger.isFullFor(analyst)) {
            throw new Overloaded(SHARE_IS_FULL, WAIT_FOR_ROOM);
        }
    }

    /** A result's size is not known when its job is accepted, and a thousand may be accepted at once. */
    void checkRoomForResult(AnalystId analyst) {
        if (ledger.isOverfullFor(analyst)) {
            throw new LarkspurException(ErrorCode.LIMIT_EXCEEDED, SHARE_IS_FULL, WAIT_FOR_ROOM);
        }
    }

    boolean hasEnded(JobId id) {
        return ledger.job(id).map(Job::hasEnded).orElse(true);
    }

    /** An empty document is what {@code JobRow.givenUp} leaves. */
    AttemptReport report(JobId id) throws IOException {
        byte[] report = ledger.read(id, Document.REPORT);
        return report.length == 0 ? AttemptReport.BLANK.failed(LOST) : JSON.readValue(report, AttemptReport.class);
    }

    static void accept(LeaderTerm leaderTerm, JobId id, String requestId, JobRequest request, byte[] plan) {
        Command.Accept accept =
                new Command.Accept(id, request.submission().analyst(), requestId, System.currentTimeMillis());
        leaderTerm.commit(
                request.resumes() == null ? accept : new Command.CarryOn(accept, request.resumes()),
                Map.of(Document.REQUEST, encode(request, "script"), Document.PLAN, plan));
    }

    static void complete(LeaderTerm leaderTerm, AttemptId attempt, AttemptReport report, JobResult result) {
        byte[] encodedReport = encode(report, "list of outputs");
        long left = result.outputs().stream()
                .mapToLong(output -> (long) output.value().values().length * Double.BYTES)
                .sum();
        ByteBuffer piece = ByteBuffer.allocate((int) Math.min(left, PIECE_BYTES));
        for (JobResult.Output output : result.outputs()) {
            for (double cell : output.value().values()) {
                if (!piece.hasRemaining()) {
                    leaderTerm.commit(new Command.Extend(attempt), Map.of(Document.OUTPUTS, piece.array()));
                    left -= piece.capacity();
                    piece = ByteBuffer.allocate((int) Math.min(left, PIECE_BYTES));
                }
                piece.putDouble(cell);
            }
        }
        leaderTerm.commit(
                new Command.Complete(attempt, System.currentTimeMillis()),
                Map.of(Document.REPORT, encodedReport, Document.OUTPUTS, piece.array()));
    }

    static void fail(LeaderTerm leaderTerm, JobId id, AttemptReport report) {
        leaderTerm.commit(
                new Command.Fail(id, System.currentTimeMillis()), Map.of(Document.REPORT, encode(report, "error")));
    }

    static void failAll(LeaderTerm leaderTerm, List<JobId> jobs, AttemptReport report) {
        Map<Document, byte[]> attached = Map.of(Document.REPORT, encode(report, "error"));
        jobs.stream()
                .gather(Gatherers.windowFixed(MOST_FAILED_AT_ONCE))
                .forEach(some -> leaderTerm.commit(new Command.FailAll(some, System.currentTimeMillis()), attached));
    }

    /** A plan is only for reading, so one that is too long is cut to its estimate rather than fail the job. */
    static byte[] encodePlan(Explanation plan) {
        String note = "The plan was too long to keep.";
        return toJson(plan)
                .or(() -> toJson(new Explanation(
                        plan.estimate(), List.of(), List.of(), plan.warnings(), note, plan.tripsAreKnown())))
                .orElseGet(() -> encode(
                        new Explanation(plan.estimate(), List.of(), List.of(), List.of(), note, plan.tripsAreKnown()),
                        "plan"));
    }

    static byte[] encode(Object document, String what) {
        return toJson(document)
                .orElseThrow(() -> new LarkspurException(
                        ErrorCode.LIMIT_EXCEEDED, "the " + what + " is too long to store", "Shorten it."));
    }

    /** Empty if it does not fit in a piece. It stops there, since one string that occurs often can make gigabytes. */
    private static Optional<byte[]> toJson(Object document) {
        Piece piece = new Piece();
        try {
            JSON.writeValue(piece, document);
            return Optional.of(piece.bytes.toByteArray());
        } catch (IOException e) {
            if (piece.overflowed) {
                return Optional.empty();
            }
            throw new UncheckedIOException(e);
        }
    }

    private static final class Piece extends OutputStream {
        final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        boolean overflowed;

        @Override
        public void write(int one) throws IOException {
            write(new byte[] {(byte) one}, 0, 1);
        }

        @Override
        public void write(byte[] more, int from, int length) throws IOException {
            if (length > PIECE_BYTES - bytes.size()) {
                overflowed = true;
                throw new IOException("the document does not fit in a piece");
            }
            bytes.write(more, from, length);
        }
    }
}
