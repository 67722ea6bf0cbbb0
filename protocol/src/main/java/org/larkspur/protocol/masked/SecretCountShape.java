package org.larkspur.protocol.masked;

import com.google.protobuf.ByteString;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.Wire;

/**
 * The size of one secret count: how many sets of rows each site brings, and of how many pairs of them the overlap is to
 * be judged. That is all that the dealer learns of it.
 */
public record SecretCountShape(long rows, int callerSets, int hostSets, int pairs) {
    /** Their triples are at most 11 MB. */
    public static final int MOST_PAIRS = 1 << 14;

    public SecretCountShape {
        if (rows < 0 || !fits(callerSets, hostSets, pairs)) {
            throw new IllegalArgumentException("not the size of a secret count");
        }
    }

    public static SecretCountShape of(long rows, Wire.Order order) {
        return new SecretCountShape(rows, order.getCallerSets(), order.getHostSets(), order.getPairs());
    }

    public static boolean fits(int callerSets, int hostSets, int pairs) {
        return callerSets > 0 && MaskedProductShape.fits(callerSets + 1, hostSets) && pairs > 0 && pairs <= MOST_PAIRS;
    }

    public Wire.Order withTicket(ByteString ticket) {
        return Wire.Order.newBuilder()
                .setCallerSets(callerSets)
                .setHostSets(hostSets)
                .setPairs(pairs)
                .setTicket(ticket)
                .build();
    }

    public boolean isFor(Wire.Order order) {
        return withTicket(order.getTicket()).equals(order);
    }

    /** The product of the sets' indicators. The caller's last column checks the others. */
    public MaskedProductShape shape() {
        return new MaskedProductShape(rows, callerSets + 1, hostSets);
    }

    /** An overlap less its bound lies between -rows - 1 and rows, so the bit above these is its sign. */
    public int valueBits() {
        return Long.SIZE - Long.numberOfLeadingZeros(rows);
    }

    /** Each pair is compared with two bounds, at one gate for each bit. */
    public int tripleWords() {
        return 2 * Math.ceilDiv(pairs, Long.SIZE) * valueBits();
    }

    public long correctionBytes() {
        return productBytes() + tripleBytes();
    }

    long productBytes() {
        return (long) (callerSets + 1) * hostSets * RingMatrix.CELL_BYTES;
    }

    long tripleBytes() {
        return (long) Triples.COPIES * tripleWords() * Long.BYTES;
    }
}
