package org.larkspur.protocol.masked;

import com.google.protobuf.ByteString;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.Wire;

/**
 * What one site draws from the dealer for a secret count. All of it comes from a seed, but for a correction to the host's
 * shares. The caller's shares are random, so the correction tells the host nothing.
 */
public record DealerRandomness(SecretCountShape order, Wire.Supplies dealt) {
    /** The dealer's first half of the work, for either site. */
    public static Wire.Supplies seeded(Wire.Order order) {
        if (order.getTicket().size() != Masks.SEED_BYTES) {
            throw new IllegalArgumentException("an order without a ticket");
        }
        return Wire.Supplies.newBuilder()
                .setOrder(order)
                .setSeed(Masks.freshSeed())
                .build();
    }

    /** The second half: the host's supplies with their corrections. It takes a pass over both sites' masks. */
    public static Wire.Supplies corrected(
            SecretCountShape order, Wire.Supplies callers, Wire.Supplies hosts, CpuThrottle throttle)
            throws InterruptedException {
        DealerRandomness caller = new DealerRandomness(order, callers);
        DealerRandomness host = new DealerRandomness(order, hosts);
        RingMatrix product = caller.productShare();
        product.add(host.productShare());
        product.negate();
        product.add(Masks.product(order.shape(), caller.masks(), host.masks(), throttle));
        Bits triples = caller.triples().correctionWith(host.triples());
        return hosts.toBuilder()
                .setProductCorrection(ByteString.copyFrom(product.toBytes()))
                .setTripleCorrection(ByteString.copyFrom(triples.toBytes()))
                .build();
    }

    /** @throws IllegalArgumentException if the order is not one that a site could have placed */
    public static boolean wellFormed(Wire.Deal deal) {
        Wire.Supplies dealt = deal.getSupplies();
        SecretCountShape order = SecretCountShape.of(deal.getRows(), dealt.getOrder());
        return dealt.getSeed().size() == Masks.SEED_BYTES
                && dealt.getProductCorrection().size() == (deal.getCalls() ? 0 : order.productBytes())
                && dealt.getTripleCorrection().size() == (deal.getCalls() ? 0 : order.tripleBytes());
    }

    /** For the site's indicators, from the first row on. */
    public Masks masks() {
        return Masks.supplied(dealt, "masks");
    }

    /** Of the product of the two sites' masks. */
    public RingMatrix productShare() {
        RingMatrix share = order.shape().newProduct();
        Masks.supplied(dealt, "product").fill(share);
        if (!dealt.getProductCorrection().isEmpty()) {
            RingMatrix correction = order.shape().newProduct();
            correction.read(dealt.getProductCorrection().toByteArray());
            share.add(correction);
        }
        return share;
    }

    public Triples triples() {
        Triples drawn = Triples.drawn(Masks.supplied(dealt, "triples"), order.tripleWords());
        ByteString correction = dealt.getTripleCorrection();
        return correction.isEmpty()
                ? drawn
                : drawn.corrected(Bits.of(correction.toByteArray(), correction.size() / Long.BYTES));
    }
}
