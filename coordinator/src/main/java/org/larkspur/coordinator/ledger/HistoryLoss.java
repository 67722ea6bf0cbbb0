package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import org.larkspur.algebra.Sha256;

/**
 * Marks a ledger that may lack its latest entries: one that was restored from a backup, or that goes on after a loss with
 * the operator's consent. What such a ledger says of the sites may be out of date.
 */
public final class HistoryLoss {
    /** Among the {@linkplain Command.Put values}. It is absent until the first loss, and each loss gives it other bytes. */
    public static final String KEY = "federation/history-lost";

    private HistoryLoss() {}

    /** The mark depends only on the database, so it is the same wherever one backup is restored. */
    public static void record(Path database) throws IOException {
        try (JobTable table = new JobTable(database)) {
            table.resumeFrom(
                    table.progress(),
                    table.clock(),
                    Map.of(
                            KEY,
                            next(table).value(),
                            LastBeginning.KEY,
                            new LastBeginning(0, System.currentTimeMillis()).encode()));
            table.commit(table.lastEntry());
            table.flush();
        }
    }

    /** The mark of one more loss. */
    static Command.Put next(JobTable table) {
        byte[] earlier = asKnownTo(table).value();
        String loss = "%s %s %s %s".formatted(Sha256.hex(earlier), table.lastEntry(), table.term(), table.hash());
        return new Command.Put(KEY, Sha256.begin().digest(loss.getBytes(StandardCharsets.UTF_8)));
    }

    /**
     * Each leader writes its mark through the log, with no bytes if it has none. A coordinator that was the only one to be
     * restored has lost nothing once it has caught up, and so drops its own.
     */
    static Command.Put asKnownTo(JobTable table) {
        return new Command.Put(KEY, table.valuesWithPrefix(KEY).getOrDefault(KEY, new byte[0]));
    }

    static Map<String, byte[]> withoutEmptyMark(Map<String, byte[]> values) {
        values.computeIfPresent(KEY, (_, mark) -> mark.length == 0 ? null : mark);
        return values;
    }
}
