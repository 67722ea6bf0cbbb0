package org.larkspur.coordinator.ledger.migration;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.larkspur.coordinator.ledger.Document;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.JobRow;
import org.larkspur.coordinator.ledger.Piece;
import org.larkspur.coordinator.ledger.ResultFiles;

/** A job on its way into a table: its row and its small pieces. The large ones are in files already. */
final class LooseJob {
    private final Map<Piece, byte[]> small = new HashMap<>();
    private JobRow row;

    LooseJob(Job job, long endedOnClock) {
        row = new JobRow(job, Map.of(), endedOnClock);
    }

    void add(Document document, byte[] bytes, ResultFiles files) throws IOException {
        Piece piece = Piece.of(bytes);
        if (piece.inFile()) {
            files.store(bytes);
        } else {
            small.put(piece, bytes);
        }
        row = row.plus(document, piece);
    }

    void addLost(Document document, int length) {
        row = row.plus(document, Piece.lost(length));
    }

    /** Whether another coordinator had given only some of its pieces. The report came last. */
    boolean isPartial() {
        return row.job().hasEnded() && row.pieces(Document.REPORT).isEmpty();
    }

    boolean awaits(Job job, Document document, int index) {
        return row.job().hasEndedAs(job) && row.pieces(document).size() == index;
    }

    /** A partial job stands as failed, until a whole one replaces it. */
    JobRow row() {
        return isPartial() ? row.givenUp(row.job().endedAt()) : row;
    }

    byte[] bytesAt(JobRow.Place place) {
        return small.getOrDefault(place.piece(), new byte[0]);
    }
}
