package org.larkspur.coordinator.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.larkspur.protocol.codec.LedgerProgress;

/**
 * The database's one row about itself, which is written with every entry.
 *
 * @param term of the leader term in force
 * @param clock in milliseconds; {@link Command.Age} moves it, and it owes nothing to any wall clock
 * @param hash the sum of the hashes of all jobs and shares, which is the same at all coordinators after the same entry
 * @param unfinished how many jobs have not ended
 * @param values how many keys have been {@linkplain Command.Put put}
 * @param writes how many entries have taken effect since the leader term began
 * @param valuesHash the sum of the hashes of those values, or 0 if it was not recorded
 */
record Head(
        int format,
        long raftTerm,
        long index,
        long term,
        long clock,
        long hash,
        int unfinished,
        int values,
        long writes,
        long valuesHash) {
    static final int FORMAT = 4;
    static final Head EMPTY = new Head(
            FORMAT, TermIndex.INITIAL_VALUE.getTerm(), TermIndex.INITIAL_VALUE.getIndex(), 0, 0, 0, 0, 0, 0, 0);

    static Head readFrom(Database database) throws IOException {
        List<Hashed> rows = database.list("SELECT json, hash FROM head", Hashed::read);
        if (rows.size() != 1) {
            throw new DamagedLedger(database.file() + " does not say which entries it holds");
        }
        int format = rows.getFirst().as(JsonNode.class).path("format").asInt();
        if (format != FORMAT) {
            throw new IOException("%s has format %d, and needs a later release".formatted(database.file(), format));
        }
        return rows.getFirst().as(Head.class);
    }

    void writeTo(Database database) throws IOException {
        Hashed hashed = Hashed.of(this);
        database.run("REPLACE INTO head VALUES ('', ?, ?)", hashed.json, hashed.hash);
    }

    TermIndex lastEntry() {
        return TermIndex.valueOf(raftTerm, index);
    }

    LedgerProgress progress() {
        return new LedgerProgress(term, writes);
    }

    /** Whether these are the hashes of all the values, each as it was last put. */
    boolean hasValues(Collection<Long> hashes) {
        return hashes.size() == values && (valuesHash == 0 || valuesHash == sumOf(hashes));
    }

    static long sumOf(Collection<Long> hashes) {
        return hashes.stream().mapToLong(Long::longValue).sum();
    }
}
