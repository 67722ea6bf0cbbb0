package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;

/**
 * A lone coordinator's second copy of the entries that it has applied since its snapshot, from which a {@link Salvage} takes
 * those that the log has lost. It leaves out recovery logs, which are most of the bytes and whose loss costs only time.
 *
 * <p>It is never synced. No snapshot names its files, so the next one deletes them, and so does a start, which writes them again.
 */
final class SpareEntries implements Closeable {
    private static final String PREFIX = "spare-entries-";
    private static final int FILE_BYTES = 8 << 20;

    private final Path folder;
    private OutputStream open;
    private long written;

    SpareEntries(Path folder) {
        this.folder = folder;
    }

    void add(long term, long index, LedgerEntry entry) throws IOException {
        Map<Document, byte[]> kept = new EnumMap<>(Document.class);
        kept.putAll(entry.attachments());
        kept.remove(Document.RECOVERY);
        Command command = entry.command() instanceof Command.Checkpoint ? new Command.Confirm() : entry.command();
        write(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setLogData(new LedgerEntry(entry.term(), command, kept).encode()))
                .build());
    }

    /** For the entry with which Ratis opens a term. */
    void addOpening(long term, long index) throws IOException {
        write(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(RaftConfigurationProto.getDefaultInstance())
                .build());
    }

    private void write(LogEntryProto entry) throws IOException {
        if (open == null || written >= FILE_BYTES) {
            close();
            open = new FileOutputStream(folder.resolve(String.format(Locale.ROOT, "%s%019d", PREFIX, entry.getIndex()))
                    .toFile());
            open.write(LogSegment.header());
            written = 0;
        }
        byte[] frame = LogSegment.frame(entry);
        open.write(frame);
        written += frame.length;
    }

    /** The next entry begins a new file. */
    @Override
    public void close() throws IOException {
        OutputStream last = open;
        open = null;
        if (last != null) {
            last.close();
        }
    }

    /** Gives the sound ones in order, and holds one file's at a time. */
    static final class Reader {
        private final Deque<Path> files;
        private final Deque<LogEntryProto> entries = new ArrayDeque<>();

        Reader(Path folder) throws IOException {
            files = new ArrayDeque<>(LedgerFolder.list(folder, PREFIX));
        }

        Optional<LogEntryProto> nextBefore(long index) throws IOException {
            while (entries.isEmpty() && !files.isEmpty()) {
                entries.addAll(LogSegment.soundEntriesIn(files.pop()));
            }
            return entries.isEmpty() || entries.peek().getIndex() >= index
                    ? Optional.empty()
                    : Optional.of(entries.pop());
        }
    }
}
