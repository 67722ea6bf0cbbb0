package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a leader ask its peers what they could do in its place, and pass the lead to one of them. */
public final class Succession {
    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

    /** Nothing can be written meanwhile. */
    private static final Duration TRANSFER = Duration.ofSeconds(5);

    /** @param sites those that the coordinator hears */
    public record Candidacy(Set<String> sites) {}

    private final Replica replica;
    private final Map<String, PeerClient> peers;
    private volatile Supplier<Optional<Candidacy>> own = Optional::empty;

    Succession(Replica replica, Map<String, PeerClient> peers) {
        this.replica = replica;
        this.peers = peers;
    }

    /** @param candidacy empty while this coordinator should not be given the lead */
    public void show(Supplier<Optional<Candidacy>> candidacy) {
        own = candidacy;
    }

    /** By the names of the peers that answer now, and could lead. */
    public Map<String, Candidacy> askPeers() {
        Map<String, Candidacy> answers = new TreeMap<>();
        peers.forEach((name, peer) -> {
            try {
                byte[] answer = peer.call(PeerCall.CANDIDACY, new byte[0]);
                if (answer.length > 0) {
                    answers.put(name, LedgerEntry.JSON.readValue(answer, Candidacy.class));
                }
            } catch (IOException e) {
                LOG.debug("{} could not be asked whether it could lead", name, e);
            }
        });
        return answers;
    }

    /** Has the peer stand for election once it holds the whole log. If it does not win, this coordinator leads on. */
    public void handOverTo(String peer) throws IOException {
        RaftServer server = replica.server();
        RaftClientReply reply = server.transferLeadership(new TransferLeadershipRequest(
                ClientId.randomId(),
                server.getId(),
                replica.machine().getGroupId(),
                CallId.getAndIncrement(),
                RaftPeerId.valueOf(peer),
                TRANSFER.toMillis()));
        if (!reply.isSuccess()) {
            throw reply.getException();
        }
    }

    byte[] answer() throws IOException {
        Optional<Candidacy> candidacy = own.get()
                .filter(_ -> replica.hasCaughtUp()
                        && !replica.hasStopped()
                        && !replica.machine().isDamaged());
        return candidacy.isPresent() ? LedgerEntry.JSON.writeValueAsBytes(candidacy.get()) : new byte[0];
    }
}
