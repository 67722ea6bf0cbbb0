package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A value in the ledger by which its leader gives it a new {@link LedgerId}. Only the disks that hold the leader's log ever apply it.
 *
 * @param lastTerm the leader term that was the latest under the old id
 */
record IdChange(LedgerId from, LedgerId to, long lastTerm) {
    private static final String KEY = "ledger/id-change";

    /** The latest. */
    static Optional<IdChange> in(JobTable table) throws IOException {
        byte[] stored = table.valuesWithPrefix(KEY).get(KEY);
        return stored == null ? Optional.empty() : Optional.of(LedgerEntry.JSON.readValue(stored, IdChange.class));
    }

    static Optional<IdChange> in(Path database) throws IOException {
        try (JobTable table = new JobTable(database)) {
            return in(table);
        }
    }

    Command.Put put() throws IOException {
        return new Command.Put(KEY, LedgerEntry.JSON.writeValueAsBytes(this));
    }
}
