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

/** Writes a ledger's files as a crash, or an earlier release, could have left them. */
record LedgerFiles(LedgerFolder folder) {
    static LogEntryProto entry(long term, long index, boolean opensTerm) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
        for (int i = 1; opensTerm && i <= 3; i++) {
            entry.getConfigurationEntryBuilder()
                    .addPeers(RaftPeerProto.newBuilder().setId(ByteString.copyFromUtf8("coordinator-" + i)));
        }
        return entry.build();
    }

    void snapshot(long term, long index) throws IOException {
        Snapshots.writeImage(
                Files.createDirectories(folder.snapshot()), TermIndex.valueOf(term, index), JobTable.Image.EMPTY);
    }

    Path segment(long term, long first, long last, boolean opensTerm) throws IOException {
        return segment(LongStream.rangeClosed(first, last)
                .mapToObj(index -> entry(term, index, opensTerm && index == first))
                .toList());
    }

    Path segment(List<LogEntryProto> entries) throws IOException {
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
}
