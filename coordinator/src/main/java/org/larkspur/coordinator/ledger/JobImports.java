package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.protocol.RaftPeerId;

/** The way in for jobs that ended in another ledger: all that their bearer needs of this coordinator and its peers. */
public final class JobImports {
    private static final long COMMIT_PATIENCE_SECONDS = 4;

    public interface Responder {
        byte[] respond(byte[] request) throws IOException, InterruptedException;
    }

    private final Replica replica;
    private final Map<String, PeerClient> peers;
    private volatile Responder responder = _ -> new byte[0];

    private volatile boolean pending;

    JobImports(Replica replica, Map<String, PeerClient> peers) {
        this.replica = replica;
        this.peers = peers;
    }

    /** Only to be read. */
    public JobTable table() {
        return replica.machine().table();
    }

    public ResultFiles files() {
        return replica.machine().files();
    }

    /** While they are, this ledger does not give way for holding other jobs than its peers. */
    public void setPending(boolean arePending) {
        pending = arePending;
    }

    boolean arePending() {
        return pending;
    }

    /** Until this is called, callers get no bytes. */
    public void serve(Responder answers) {
        responder = answers;
    }

    /** @param coordinator a peer, or else this one */
    public byte[] call(String coordinator, byte[] request) throws IOException, InterruptedException {
        return peers.containsKey(coordinator) ? peers.get(coordinator).call(PeerCall.IMPORT, request) : answer(request);
    }

    /** @param coordinator a peer, or else this one */
    public void send(String coordinator, List<Piece> pieces, ResultFiles from)
            throws IOException, InterruptedException {
        FileTransfer.send(
                pieces,
                piece -> Optional.of(from.read(piece)),
                peers.containsKey(coordinator)
                        ? peers.get(coordinator)::call
                        : (call, request) ->
                                replica.rpc().respond(call, replica.id().all(), request));
    }

    public Optional<String> leader() {
        return Optional.ofNullable(replica.info().getLeaderId()).map(RaftPeerId::toString);
    }

    /**
     * Fails unless this coordinator leads.
     *
     * @param entry of a {@link Command.Import}
     * @return false if the files that it names must be sent first
     */
    public boolean commit(LedgerEntry entry) throws IOException, InterruptedException {
        if (!((Command.Import) entry.command()).row().files().stream().allMatch(files()::keep)) {
            return false;
        }
        try {
            replica.append(entry).get(COMMIT_PATIENCE_SECONDS, TimeUnit.SECONDS);
            return true;
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the job was not committed", e);
        }
    }

    byte[] answer(byte[] request) throws IOException, InterruptedException {
        return responder.respond(request);
    }
}
