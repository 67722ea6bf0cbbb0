package org.larkspur.protocol.masked;

import com.google.protobuf.ByteString;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.Wire;

/**
 * The size of one secret count: how many sets of rows each site brings, and of how many pairs of them the overlap is to
 * be judged. That is all that the dealer learns of it.
 *
 * @param graded whether a row belongs to a set by some of {@link #GRADES} parts, and not wholly or not at all
 */
public record SecretCountShape(long rows, int callerSets, int hostSets, int pairs, boolean graded) {
    public static final int GRADES = 16;

    /** Their triples are at most 11 MB. */
    public static final int MOST_PAIRS = 1 << 14;

    public SecretCountShape {
        if (rows < 0 || !fits(callerSets, hostSets, pairs)) {
            throw new IllegalArgumentException("not the size of a secret count");
        }
    }

    public static SecretCountShape of(long rows, Wire.Order order) {
        return new SecretCountShape(
                rows, order.getCallerSets(), order.getHostSets(), order.getPairs(), order.getGraded());
    }

    public static boolean fits(int callerSets, int hostSets, int pairs) {
        return callerSets > 0 && MaskedProductShape.fits(callerSets + 1, hostSets) && pairs > 0 && pairs <= MOST_PAIRS;
    }

    public Wire.Order withTicket(ByteString ticket) {
        return Wire.Order.newBuilder()
                .setCallerSets(callerSets)
                .setHostSets(hostSets)
                .setPairs(pairs)
                .setGraded(graded)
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

    /** What a row that is wholly in two sets adds to their overlap. */
    public long wholeRow() {
        return graded ? GRADES * GRADES : 1;
    }

    /** An overlap less its bound is under the overlap of all rows, or one more row below zero. The bit above these is its sign. */
    public int valueBits() {
        return Long.SIZE - Long.numberOfLeadingZeros((rows + 1) * wholeRow() - 1);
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
