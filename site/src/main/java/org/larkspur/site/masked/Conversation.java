package org.larkspur.site.masked;

import com.google.protobuf.Message;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.PeerWire;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.Logged;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.boundary.Release;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.scan.Declined;

/**
 * All that one exchange says to its peer. The policy is read again before each message, and each is in the boundary log
 * before it is sent.
 */
final class Conversation {
    private final PeerLine line;
    private final BoundaryLog log;
    private final PolicyFile policy;
    private final Purpose purpose;
    private final Optional<Lineage> side;

    Conversation(PeerLine line, BoundaryLog log, PolicyFile policy, Assignment assignment) {
        this.line = line;
        this.log = log;
        this.policy = policy;
        this.purpose = assignment.purpose();
        this.side = Optional.of(assignment.side().lineage());
    }

    void tell(String what, Message message) throws IOException, InterruptedException {
        send(record(Release.Kind.CONTROL, what, 0, OptionalLong.empty(), PeerLine.frame(message)));
    }

    void show(PeerWire.Outline outline, OptionalLong minRows) throws IOException, InterruptedException {
        send(record(Release.Kind.AGGREGATE, "outline", outline.getRowsCount(), minRows, PeerLine.frame(outline)));
    }

    /** Does not wait for the disk, so the next block can be masked meanwhile. */
    CompletableFuture<Logged> record(RingMatrix masked) {
        long cells = (long) masked.rows() * masked.cols();
        return record(Release.Kind.MASKED, "block", cells, OptionalLong.empty(), masked.toBytes());
    }

    void send(CompletableFuture<Logged> recorded) throws IOException, InterruptedException {
        try {
            line.write(recorded.get());
        } catch (ExecutionException e) {
            throw new IOException("the boundary log cannot be written", e);
        }
    }

    <M extends Message> M hear(M prototype) throws IOException {
        return line.readFrame(prototype);
    }

    void hear(byte[] block, int length) throws IOException {
        line.read(block, length);
    }

    private CompletableFuture<Logged> record(
            Release.Kind kind, String what, long cells, OptionalLong minRows, byte[] payload) {
        SitePolicy terms = policy.current();
        if (!terms.exchangesWith(line.peer())) {
            throw Declined.because(Refusal.NOT_OPTED_IN);
        } else if (!terms.admits(purpose.analyst())) {
            throw Declined.because(Refusal.NOT_ADMITTED);
        }
        return log.append(List.of(
                new Release(kind, line.peer().name(), what, Optional.of(purpose), side, cells, minRows, payload)));
    }
}
