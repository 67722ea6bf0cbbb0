package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.IOUtils;
import org.larkspur.protocol.disk.Durable;

/**
 * Takes a leader's snapshot by the rules of the Raft paper's figure 13, which Ratis alone does not keep. A log that holds
 * the snapshot's last entry is kept. Any other is discarded whole, once the snapshot is known to be sound and on the disk.
 *
 * <p>Its caller lets no append or vote run meanwhile.
 */
final class SnapshotReceiver {
    /** The last chunk that was stored. The leader sends it again if the reply was lost. */
    private record Stored(String transfer, int index, InstallSnapshotReplyProto reply) {}

    private final RaftServer server;
    private final LedgerMachine machine;
    private final LedgerFolder folder;
    private Stored last;

    SnapshotReceiver(RaftServer server, LedgerMachine machine) {
        this.server = server;
        this.machine = machine;
        folder = machine.folder();
    }

    InstallSnapshotReplyProto receive(InstallSnapshotRequestProto request) throws IOException, InterruptedException {
        SnapshotChunkProto chunk = request.getSnapshotChunk();
        RaftServer.Division raft = server.getDivision(machine.getGroupId());
        RaftLog log = raft.getRaftLog();
        TermIndex snapshot = TermIndex.valueOf(chunk.getTermIndex());
        long term = raft.getInfo().getCurrentTerm();
        if (request.getLeaderTerm() < term) {
            return reply(InstallSnapshotResult.NOT_LEADER, term);
        }
        if (holds(log, snapshot)) {
            abandon();
            return reply(InstallSnapshotResult.ALREADY_INSTALLED, term);
        }
        boolean continues = last != null && last.transfer().equals(chunk.getRequestId());
        if (continues && chunk.getRequestIndex() == last.index()) {
            return last.reply();
        }
        if (chunk.getRequestIndex() != (continues ? last.index() + 1 : 0)) {
            return reply(InstallSnapshotResult.SNAPSHOT_EXPIRED, term);
        }
        // Ratis swaps the snapshot's folder without a thought for entries that are being applied in it.
        if (machine.getLastAppliedTermIndex().getIndex() < log.getLastCommittedIndex()) {
            throw new IOException("committed entries are still being applied");
        }
        if (!continues) {
            abandon();
        }
        last = null;
        try {
            return store(request, log);
        } finally {
            if (last == null) {
                discard();
            }
        }
    }

    /** Deletes what has come of a transfer that will not be finished. */
    void abandon() throws IOException {
        if (last != null) {
            discard();
        }
    }

    private void discard() throws IOException {
        last = null;
        FileUtils.deleteFully(folder.transfers());
    }

    /** A snapshot's last entry is committed, and two logs that share an entry share all before it. */
    private static boolean holds(RaftLog log, TermIndex snapshot) {
        return log.getLastCommittedIndex() >= snapshot.getIndex()
                || (log.contains(snapshot) && log.getFlushIndex() >= snapshot.getIndex());
    }

    /** Ratis would delete the old snapshot as soon as it had the last chunk, so it is not yet told that this is the last. */
    private InstallSnapshotReplyProto store(InstallSnapshotRequestProto request, RaftLog log)
            throws IOException, InterruptedException {
        SnapshotChunkProto chunk = request.getSnapshotChunk();
        InstallSnapshotReplyProto reply = server.installSnapshot(request.toBuilder()
                .setSnapshotChunk(chunk.toBuilder().setDone(false))
                .build());
        if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
            return reply;
        }
        Path received = folder.transfers().resolve("snapshot-" + chunk.getRequestId());
        TermIndex snapshot = TermIndex.valueOf(chunk.getTermIndex());
        for (FileChunkProto part : chunk.getFileChunksList()) {
            Durable.sync(received.resolve(Path.of(part.getFilename()).getFileName()));
        }
        if (!chunk.getDone()) {
            last = new Stored(chunk.getRequestId(), chunk.getRequestIndex(), reply);
            return reply;
        }
        // The leader has checked its copy, and Ratis has compared the hashes of what was sent and what came.
        Path copy = Path.of(chunk.getFileChunks(0).getFilename()).getFileName();
        Durable.move(received.resolve(copy), received.resolve(LedgerDatabase.FILE));
        // Ratis discards only a log that ends by the snapshot's index. Later entries contradict the snapshot,
        // but earlier ones may have been committed on this disk's word, and must outlast an installation that fails.
        IOUtils.getFromFuture(log.truncate(snapshot.getIndex()), () -> "truncating the log");
        reply = server.installSnapshot(request.toBuilder()
                .setSnapshotChunk(chunk.toBuilder().clearFileChunks().setRequestIndex(chunk.getRequestIndex() + 1))
                .build());
        if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
            machine.awaitSnapshot();
        }
        return reply;
    }

    private static InstallSnapshotReplyProto reply(InstallSnapshotResult result, long term) {
        return InstallSnapshotReplyProto.newBuilder()
                .setResult(result)
                .setTerm(term)
                .build();
    }
}
