package org.larkspur.coordinator.ledger;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.id.JobId;

/**
 * A job, and the pieces of its documents.
 *
 * @param endedOnClock the ledger's clock when the job ended
 */
public record JobRow(Job job, Map<Document, List<Piece>> documents, long endedOnClock) {
    /** Where a piece belongs. All coordinators cut a document at the same places. */
    public record Place(JobId job, Document document, int index, Piece piece) {
        /** A recovery log is soon dropped, so no piece of it is worth a file. */
        public boolean inFile() {
            return document != Document.RECOVERY && piece.inFile();
        }

        public boolean inDatabase() {
            return !inFile() && !piece.wasLost();
        }
    }

    public JobRow {
        // Sorted, so that equal rows are stored as equal bytes.
        documents = Collections.unmodifiableMap(new TreeMap<>(documents));
    }

    public List<Piece> pieces(Document document) {
        return documents.getOrDefault(document, List.of());
    }

    public List<Place> places() {
        return documents.keySet().stream()
                .flatMap(document -> places(document).stream())
                .toList();
    }

    List<Place> places(Document document) {
        List<Piece> pieces = pieces(document);
        return IntStream.range(0, pieces.size())
                .mapToObj(index -> new Place(job.id(), document, index, pieces.get(index)))
                .toList();
    }

    public List<Piece> files() {
        return places().stream().filter(Place::inFile).map(Place::piece).toList();
    }

    public long bytes() {
        return documents.values().stream()
                .flatMap(List::stream)
                .mapToLong(Piece::length)
                .sum();
    }

    public JobRow without(Document document) {
        Map<Document, List<Piece>> rest = new HashMap<>(documents);
        rest.remove(document);
        return new JobRow(job, rest, endedOnClock);
    }

    public JobRow plus(Document document, Piece piece) {
        Map<Document, List<Piece>> more = new HashMap<>(documents);
        more.put(
                document,
                Stream.concat(pieces(document).stream(), Stream.of(piece)).toList());
        return new JobRow(job, more, endedOnClock);
    }

    JobRow as(Job changed, long clock) {
        return new JobRow(changed, documents, changed.hasEnded() ? clock : 0);
    }

    /** Without what its current attempt has written. */
    JobRow withoutAttempt() {
        return without(Document.RECOVERY).without(Document.OUTPUTS);
    }

    /** Failed with an empty report, because too little of it is left to finish it. */
    public JobRow givenUp(long time) {
        return withoutAttempt()
                .as(job.ended(Job.Outcome.FAILED, time), endedOnClock)
                .plus(Document.REPORT, Piece.of(new byte[0]));
    }

    /** Whether it has failed, and another job can carry it on. */
    boolean keepsReplies() {
        return job.hasEnded() && !pieces(Document.RECOVERY).isEmpty();
    }

    public boolean wasGivenUp() {
        return pieces(Document.REPORT).stream().anyMatch(piece -> piece.length() == 0);
    }

    /**
     * This row with what another ledger's row of the same job adds to it: its end, or pieces that were lost here. A job
     * that has ended otherwise stays as it is.
     */
    JobRow completedBy(JobRow other) {
        if (!job.hasEnded() || wasGivenUp()) {
            return other;
        }
        JobRow merged = new JobRow(job, Map.of(), endedOnClock);
        for (Place place : places()) {
            List<Piece> theirs = place.document() == Document.RECOVERY ? List.of() : other.pieces(place.document());
            boolean taken = place.piece().wasLost() && job.hasEndedAs(other.job) && place.index() < theirs.size();
            merged = merged.plus(place.document(), taken ? theirs.get(place.index()) : place.piece());
        }
        return merged;
    }

    /** Whether the other row holds a result, or a piece of one, that this row lacks. */
    public boolean gainsFrom(JobRow other) {
        return !other.wasGivenUp() && !completedBy(other).equals(this);
    }
}
