package org.larkspur.coordinator.ledger;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.larkspur.coordinator.Coordinators;

/** Writes a ledger's files as a crash could have left them. */
public record LedgerFiles(LedgerFolder folder) {
    public static LogEntryProto entry(long term, long index, boolean opensTerm) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
        for (int i = 1; opensTerm && i <= 3; i++) {
            entry.getConfigurationEntryBuilder()
                    .addPeers(RaftPeerProto.newBuilder().setId(ByteString.copyFromUtf8("coordinator-" + i)));
        }
        return entry.build();
    }

    void snapshot(long term, long index) throws IOException {
        try (JobTable table = new JobTable(LedgerDatabase.create(folder.database()))) {
            table.commit(TermIndex.valueOf(term, index));
        }
    }

    Path segment(long term, long first, long last, boolean opensTerm) throws IOException {
        return segment(LongStream.rangeClosed(first, last)
                .mapToObj(index -> entry(term, index, opensTerm && index == first))
                .toList());
    }

    public Path segment(List<LogEntryProto> entries) throws IOException {
        long first = entries.getFirst().getIndex();
        long last = entries.getLast().getIndex();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeBytes("RaftLog1");
        for (LogEntryProto entry : entries) {
            ByteArrayOutputStream frame = new ByteArrayOutputStream();
            entry.writeDelimitedTo(frame);
            CRC32C checksum = new CRC32C();
            checksum.update(frame.toByteArray());
            frame.writeTo(out);
            out.writeInt((int) checksum.getValue());
        }
        return Files.write(
                Files.createDirectories(folder.log()).resolve("log_%d-%d".formatted(first, last)), bytes.toByteArray());
    }

    static LedgerFiles of(Coordinators.Node node) {
        return new LedgerFiles(LedgerFolder.in(node.stateDir));
    }

    List<Path> results() throws IOException {
        return LedgerFolder.list(folder.files(), "");
    }

    /** Changes the database behind the ledger's back. */
    void spoil(String sql) throws IOException {
        spoil(folder.database(), sql);
    }

    void spoilBoth(String sql) throws IOException {
        spoil(sql);
        if (Files.exists(folder.spareDatabase())) {
            spoil(folder.spareDatabase(), sql);
        }
    }

    /** Of a lone coordinator. */
    List<Path> copiesOfAResult() throws IOException {
        Path file = results().getFirst();
        return List.of(file, folder.spare().resolve(folder.root().relativize(file)));
    }

    static void spoil(Path file, String sql) throws IOException {
        try (Database database = Database.toWrite(file)) {
            database.script(sql);
        }
    }

    void spoilSmallOutputs() throws IOException {
        spoil("UPDATE pieces SET bytes = zeroblob(length(bytes)) WHERE document = 'OUTPUTS' AND file IS NULL");
    }

    public static void mark(Path markDir, long term, long index) throws IOException {
        try (HighWaterMark mark = new HighWaterMark(markDir)) {
            mark.moveTo(new Position(term, TermIndex.valueOf(term, index)));
        }
    }
}
