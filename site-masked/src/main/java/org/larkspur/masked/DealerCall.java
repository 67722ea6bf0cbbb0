package org.larkspur.masked;

import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.PassShape;
import org.larkspur.protocol.masked.TicketMasks;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.boundary.ScriptPolicy;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.policy.SitePolicy;

/**
 * What a site asks of this dealer: its part in a stream, or else the supplies for a pass.
 *
 * @param cols the caller's
 */
record DealerCall(
        Purpose purpose,
        Key key,
        boolean byLender,
        int cols,
        Optional<PassShape> pass,
        Optional<Reach> reach,
        LogHead anchor)
        implements Consent {
    /** Two calls belong to one stream only if they agree on all this, so each site has named the other. */
    record Key(String name, SiteId lender, SiteId partner, MaskedProductShape shape) {
        long rows() {
            return shape.rows();
        }
    }

    /**
     * @param caller as proved by its certificate
     * @throws IllegalArgumentException if the call is not one that this site could make of this dealer
     */
    static DealerCall of(SiteId caller, PeerWire.OptIn optIn, MaskedExchange.Site dealer) {
        PeerWire.DealerCall call = optIn.getDealerCall();
        MaskedProductShape shape = new MaskedProductShape(optIn.getRows(), optIn.getCallerCols(), optIn.getHostCols());
        Key key = new Key(optIn.getStream(), new SiteId(call.getLender()), new SiteId(call.getPartner()), shape);
        boolean byLender = caller.equals(key.lender);
        boolean pass = optIn.getJoined().hasTicket();
        if (byLender == caller.equals(key.partner)
                || (pass && !byLender)
                || shape.rows() == 0
                || Math.min(shape.callerCols(), shape.hostCols()) < 2
                || !optIn.getJoined().getDealer().equals(dealer.id().name())) {
            throw new IllegalArgumentException("not a call to this dealer");
        }
        return new DealerCall(
                new Purpose(
                        new AnalystId(call.getAnalyst()),
                        Identifiers.decode(call.getLogged()),
                        dealer.store().current().version(),
                        dealer.policy().current().needsApprovals() ? ScriptPolicy.APPROVED : ScriptPolicy.ANY),
                key,
                byLender,
                (byLender ? shape.callerCols() : shape.hostCols()) - 1,
                pass ? Optional.of(new PassShape(optIn.getJoined(), shape)) : Optional.empty(),
                pass ? Optional.of(new Reach(call.getReach())) : Optional.empty(),
                new LogHead(call.getAnchor().getSeq(), call.getAnchor().getHash()));
    }

    /** The heap that grows with the blocks or the columns: for masks and supplies that wait to be sent, or for copies of the term. */
    long moreBytes() {
        return reach.map(wide -> (BlockStream.BLOCKS_AHEAD + 6L)
                        * PassSupplier.bytes(
                                pass.orElseThrow(), pass.orElseThrow().blockRows(), wide))
                .orElse(4L * cols * TicketMasks.TICKETS * RingMatrix.CELL_BYTES);
    }

    @Override
    public Lineage lineage() {
        return Lineage.of("stream").add(key.name).build();
    }

    @Override
    public Optional<Refusal> objectionUnder(SitePolicy terms) {
        return terms.exchangesWith(key.lender) && terms.exchangesWith(key.partner)
                ? Optional.empty()
                : Optional.of(Refusal.NOT_OPTED_IN);
    }
}
