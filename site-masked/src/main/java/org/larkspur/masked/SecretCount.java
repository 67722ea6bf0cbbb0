package org.larkspur.masked;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;
import org.larkspur.gate.joint.JointGate;
import org.larkspur.gate.joint.UncertainOverlaps;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.masked.Bits;
import org.larkspur.protocol.masked.DealerRandomness;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.protocol.masked.SecretCountShape;

/**
 * Settles the doubts about a product without anyone learning a count. The overlaps are one more masked product, of the
 * sets' indicators, and stay in shares at the two sites, which then make a {@link Comparison}. The dealer supplies both,
 * and gets nothing back.
 */
final class SecretCount {
    /** The caller's coefficients must add up within a long. */
    private static final int COEFFICIENT_BITS = 48;

    private static final BigInteger MODULUS = BigInteger.ONE.shiftLeft(RingMatrix.CELL_BYTES * Byte.SIZE);

    private final ExchangeContext here;
    private final PeerSession peer;
    private final UncertainOverlaps doubts;
    private final DealerRandomness supplies;

    private SecretCount(ExchangeContext here, PeerSession peer, UncertainOverlaps doubts, Wire.Deal deal) {
        this.here = here;
        this.peer = peer;
        this.doubts = doubts;
        this.supplies = new DealerRandomness(doubts.order(deal.getRows()), deal.getSupplies());
    }

    static JointGate.Counting with(ExchangeContext here, Meeting.Peer peer, Wire.Deal deal) {
        return (doubts, sets) -> {
            SecretCount count = new SecretCount(here, peer.session(), doubts, deal);
            Optional<Wire.Order> order = count.lacking();
            if (order.isEmpty()) {
                count.settle(sets, peer.seed().masks("count", 0));
            }
            return order;
        };
    }

    /** What this site must ask of the dealer, unless both have been sent what they last asked for. */
    private Optional<Wire.Order> lacking() throws IOException, InterruptedException {
        Wire.Order filled = supplies.dealt().getOrder();
        boolean supplied = supplies.order().isFor(filled) && here.tickets().redeem(filled.getTicket());
        PeerWire.Readiness own =
                PeerWire.Readiness.newBuilder().setSupplied(supplied).build();
        return peer.swap("readiness", own).getSupplied() && supplied
                ? Optional.empty()
                : Optional.of(supplies.order().withTicket(here.tickets().issue()));
    }

    /**
     * @param secret a stream that the two sites share and the dealer lacks
     * @throws Declined if two sets share a few rows, or the dealer has cheated
     */
    private void settle(Function<List<Integer>, JointGate.Members> sets, Masks secret)
            throws IOException, InterruptedException {
        SecretCountShape order = supplies.order();
        Bits random = secret.bits(order.callerSets());
        long[] coefficients = new long[order.callerSets()];
        Arrays.setAll(coefficients, row -> random.word(row) >>> (Long.SIZE - COEFFICIENT_BITS));
        List<Integer> own = List.copyOf(peer.calls() ? doubts.callerSets() : doubts.hostSets());
        RingMatrix overlaps = new BlockStream(
                        order.shape(),
                        () -> indicators(sets.apply(own), own.size(), coefficients),
                        supplies::masks,
                        peer,
                        here.throttle())
                .run();
        overlaps.add(supplies.productShare());
        peer.confirm(residueOf(overlaps, coefficients), Refusal.MALFORMED);
        long[] shares = doubts.pairs().stream()
                .mapToLong(pair -> overlaps.get(pair.row(), pair.col()).longValue())
                .toArray();
        Bits few = new Comparison(peer, order, supplies.triples(), secret)
                .fallingShort(shares, doubts.leastRefused(), doubts.leastShared(order));
        peer.confirm(few.toBytes(), doubts.refusal());
    }

    /** The caller has one more column: the sum of its others, each times a coefficient that the dealer does not know. */
    private BlockStream.Source indicators(JointGate.Members reader, int sets, long[] coefficients) {
        long[] members = new long[sets];
        Consumer<RingMatrix> next = block -> {
            for (int index = 0; index < block.rows(); index++) {
                reader.ofNextRow().accept(members);
                long sum = 0;
                for (int col = 0; col < sets; col++) {
                    block.set(index, col, members[col]);
                    sum += peer.calls() ? members[col] * coefficients[col] : 0;
                }
                if (peer.calls()) {
                    block.set(index, sets, sum);
                }
            }
        };
        return new BlockStream.Source("indicators", next, reader.close());
    }

    /**
     * Freivalds's check: the last row of the overlaps is that same sum of the others. A dealer who added to a count would
     * have to guess its coefficient. The host negates its share of the difference, so that the two are equal.
     */
    private byte[] residueOf(RingMatrix overlaps, long[] coefficients) {
        StringBuilder residues = new StringBuilder();
        for (int col = 0; col < overlaps.cols(); col++) {
            BigInteger residue = overlaps.get(coefficients.length, col);
            for (int row = 0; row < coefficients.length; row++) {
                residue = residue.subtract(overlaps.get(row, col).multiply(BigInteger.valueOf(coefficients[row])));
            }
            residues.append((peer.calls() ? residue : residue.negate()).mod(MODULUS))
                    .append(' ');
        }
        return residues.toString().getBytes(StandardCharsets.US_ASCII);
    }
}
