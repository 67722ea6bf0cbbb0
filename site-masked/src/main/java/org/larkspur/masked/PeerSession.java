package org.larkspur.masked;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;
import org.larkspur.gate.joint.JointGate;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.masked.Bits;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.protocol.masked.SharedSeed;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.Logged;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.boundary.Release;
import org.larkspur.site.policy.PolicyFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one exchange says to its peer. Each message is in the boundary log before it is sent, and the policy is read
 * again before both.
 */
final class PeerSession implements JointGate.Peer {
    private static final Logger LOG = LoggerFactory.getLogger(PeerSession.class);

    private interface Hearing<T> {
        T get() throws IOException;
    }

    private final PeerConnection line;
    private final BoundaryLog log;
    private final PolicyFile policy;
    private final Consent consent;
    private final Purpose purpose;
    private final Optional<Lineage> side;
    private final boolean calls;
    private boolean finished;

    /** @param calls whether this site dialled, and so speaks first */
    PeerSession(PeerConnection line, BoundaryLog log, PolicyFile policy, Consent consent, boolean calls) {
        this.line = line;
        this.log = log;
        this.policy = policy;
        this.consent = consent;
        this.purpose = consent.purpose();
        this.side = Optional.of(consent.lineage());
        this.calls = calls;
    }

    @Override
    public boolean calls() {
        return calls;
    }

    void disconnect() {
        line.close();
    }

    /** From now on tells the peer every few seconds that this site is still at work. */
    void keepAlive() {
        Thread.ofVirtual().name("masked-keep-alive").start(() -> {
            try {
                while (line.isOpen()) {
                    Thread.sleep(AwakeClock.TICK);
                    sendKeepAliveIfDue();
                }
            } catch (IOException | InterruptedException | Declined e) {
                LOG.debug("No more keep-alives: the exchange will find the same fault", e);
            }
        });
    }

    /** Answers the peer's opt-in with half of a seed, and hears the other half. */
    SharedSeed agreeSeed() throws IOException, InterruptedException {
        ByteString mine = Masks.freshSeed();
        tell(
                Release.PEERS_OPT_IN,
                PeerWire.Acceptance.newBuilder().setSeed(mine).build());
        ByteString theirs = hear(PeerWire.Acceptance.getDefaultInstance()).getSeed();
        return calls ? new SharedSeed(mine, theirs) : new SharedSeed(theirs, mine);
    }

    /** No keep-alive follows the last message. One that met a closed socket would reset it, with that message unread. */
    void finish() throws IOException, InterruptedException {
        synchronized (this) {
            finished = true;
        }
        tell("finished", Wire.Nothing.getDefaultInstance());
        hear(Wire.Nothing.getDefaultInstance());
    }

    private synchronized void sendKeepAliveIfDue() throws IOException, InterruptedException {
        if (!finished && line.isOpen() && line.takeKeepAliveTurn()) {
            send(record(Release.Kind.CONTROL, "keep-alive", 0, OptionalLong.empty(), new byte[0]));
        }
    }

    void tell(String what, Message message) throws IOException, InterruptedException {
        send(record(Release.Kind.CONTROL, what, 0, OptionalLong.empty(), PeerConnection.frame(message)));
    }

    @Override
    public <M extends Message> M swap(String what, M own) throws IOException, InterruptedException {
        return swap(Release.Kind.CONTROL, what, own, 0, OptionalLong.empty());
    }

    @Override
    public <M extends Message> M swap(String what, M own, long cells, OptionalLong minRows)
            throws IOException, InterruptedException {
        return swap(Release.Kind.AGGREGATE, what, own, cells, minRows);
    }

    /** A message that the peer reads ahead whole cannot block its writer. It need not wait for its turn, which saves half a round trip. */
    private <M extends Message> M swap(Release.Kind kind, String what, M own, long cells, OptionalLong minRows)
            throws IOException, InterruptedException {
        byte[] frame = PeerConnection.frame(own);
        CompletableFuture<Logged> recorded = record(kind, what, cells, minRows, frame);
        if (frame.length > PeerInput.MOST_BYTES / 2) {
            return inTurn(recorded, () -> hear(own));
        }
        send(recorded);
        return hear(own);
    }

    /** The bits of which each site has a share. They must be masked. */
    Bits open(Bits share) throws IOException, InterruptedException {
        byte[] own = share.toBytes();
        return share.xor(inTurn(record(Release.Kind.MASKED, "bits", share.words(), OptionalLong.empty(), own), () -> {
            byte[] theirs = new byte[own.length];
            hear(theirs, theirs.length);
            return Bits.of(theirs, share.words());
        }));
    }

    /**
     * For shares of a value that should be zero.
     *
     * @throws Declined unless the peer has the same bytes
     */
    void confirm(byte[] share, Refusal otherwise) throws IOException, InterruptedException {
        PeerWire.Checksum own =
                PeerWire.Checksum.newBuilder().setSha256(Sha256.hex(share)).build();
        CompletableFuture<Logged> recorded =
                record(Release.Kind.CONTROL, "checksum", 0, OptionalLong.empty(), PeerConnection.frame(own));
        if (!inTurn(recorded, () -> hear(own)).equals(own)) {
            throw Declined.because(otherwise);
        }
    }

    /** Does not wait for the disk, so the next block can be masked meanwhile. */
    CompletableFuture<Logged> record(String what, RingMatrix masked) {
        return record(what, (long) masked.rows() * masked.cols(), masked.toBytes());
    }

    CompletableFuture<Logged> record(String what, long cells, byte[] masked) {
        return record(Release.Kind.MASKED, what, cells, OptionalLong.empty(), masked);
    }

    void send(CompletableFuture<Logged> recorded) throws IOException, InterruptedException {
        try {
            Logged message = recorded.get();
            requireConsent();
            line.write(message);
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

    /** The caller speaks first, since neither could read while both were stuck writing. */
    private <T> T inTurn(CompletableFuture<Logged> own, Hearing<T> theirs) throws IOException, InterruptedException {
        if (calls) {
            send(own);
            return theirs.get();
        }
        T heard = theirs.get();
        send(own);
        return heard;
    }

    private void requireConsent() {
        Optional<Refusal> objection = consent.objectionUnder(policy.current());
        if (objection.isPresent()) {
            throw Declined.because(objection.get());
        }
    }

    private CompletableFuture<Logged> record(
            Release.Kind kind, String what, long cells, OptionalLong minRows, byte[] payload) {
        requireConsent();
        return log.append(List.of(
                new Release(kind, line.peer().name(), what, Optional.of(purpose), side, cells, minRows, payload)));
    }
}
