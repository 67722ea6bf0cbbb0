package org.larkspur.kernels.ring;

import static org.larkspur.kernels.ring.SharedSigmoid.CELL_BITS;
import static org.larkspur.kernels.ring.SharedSigmoid.DROPPED_BITS;
import static org.larkspur.kernels.ring.SharedSigmoid.NODES;
import static org.larkspur.kernels.ring.SharedSigmoid.POINTS;
import static org.larkspur.kernels.ring.SharedSigmoid.SUM_BYTES;
import static org.larkspur.kernels.ring.SharedSigmoid.WEIGHT_BITS;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * One site's shares of what the dealer knows of a block's masks. Any uniform bytes are a partner's, so it draws them from the seed
 * that it has with the dealer. The lender is sent the bytes that complete them, which are uniform too.
 */
public final class SigmoidSupplies {
    /** Those of Lagrange's weights. */
    private static final double[] DENOMINATORS = IntStream.range(0, POINTS)
            .mapToDouble(point -> productOfDistances(NODES[point], point))
            .toArray();

    /** A string of bits for each row. The two sites' differ only at the cell of the score's mask. */
    final long[] strings;

    /** They interpolate at the mask's place in its cell, and carry the sign of the strings' difference. */
    final RingMatrix weights;

    /** The mask of the weighted sum without the bits that are dropped, and its top bit. */
    final RingMatrix upper;

    final RingMatrix top;

    private SigmoidSupplies(int rows, Reach reach) {
        strings = new long[rows * reach.words()];
        weights = new RingMatrix(rows, POINTS);
        upper = new RingMatrix(rows, 1);
        top = new RingMatrix(rows, 1);
    }

    public static int bytes(int rows, Reach reach) {
        return rows * (reach.words() * Long.BYTES + (POINTS + 1) * SUM_BYTES + RingMatrix.CELL_BYTES);
    }

    /** From the first {@link #bytes} bytes. */
    public static SigmoidSupplies of(byte[] bytes, int rows, Reach reach) {
        SigmoidSupplies supplies = new SigmoidSupplies(rows, reach);
        ByteBuffer from = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        from.asLongBuffer().get(supplies.strings);
        from.position(supplies.strings.length * Long.BYTES);
        supplies.weights.read(from, SUM_BYTES);
        supplies.upper.read(from, RingMatrix.CELL_BYTES);
        supplies.top.read(from, SUM_BYTES);
        return supplies;
    }

    /** The dealer's work: the bytes of the lender's supplies. */
    public static byte[] complete(SigmoidSupplies partners, SigmoidMasks lender, SigmoidMasks partner, Reach reach) {
        int rows = partners.upper.rows();
        SigmoidSupplies lenders = new SigmoidSupplies(rows, reach);
        System.arraycopy(partners.strings, 0, lenders.strings, 0, lenders.strings.length);
        for (int row = 0; row < rows; row++) {
            long mask = lender.scores().low[row] + partner.scores().low[row];
            int bit = (reach.cells() / 2 - (int) (mask >>> CELL_BITS)) & (reach.cells() - 1);
            int word = row * reach.words() + bit / Long.SIZE;
            lenders.strings[word] ^= 1L << bit;
            long sign = 1 - 2 * (partners.strings[word] >>> bit & 1);
            double place = SharedSigmoid.placeOf(mask);
            for (int point = 0; point < POINTS; point++) {
                double weight = productOfDistances(place, point) / DENOMINATORS[point];
                lenders.weights.set(row, point, sign * Math.round(weight * (1L << WEIGHT_BITS)));
            }
        }
        RingMatrix masks = lender.values().rowProducts(lenders.weights);
        masks.add(partner.values().rowProducts(lenders.weights));
        masks.add(lender.sums());
        masks.add(partner.sums());
        for (int row = 0; row < rows; row++) {
            lenders.upper.set(row, 0, SharedSigmoid.upperOf(masks, row));
            lenders.top.set(row, 0, SharedSigmoid.upperOf(masks, row) >>> (SUM_BYTES * Byte.SIZE - 1 - DROPPED_BITS));
        }
        lenders.weights.subtract(partners.weights);
        lenders.upper.subtract(partners.upper);
        lenders.top.subtract(partners.top);
        return lenders.toBytes(reach);
    }

    private byte[] toBytes(Reach reach) {
        ByteBuffer to = ByteBuffer.allocate(bytes(upper.rows(), reach)).order(ByteOrder.LITTLE_ENDIAN);
        to.asLongBuffer().put(strings);
        to.position(strings.length * Long.BYTES);
        weights.write(to, SUM_BYTES);
        upper.write(to, RingMatrix.CELL_BYTES);
        top.write(to, SUM_BYTES);
        return to.array();
    }

    private static double productOfDistances(double place, int except) {
        double product = 1;
        for (int other = 0; other < POINTS; other++) {
            product *= other == except ? 1 : place - NODES[other];
        }
        return product;
    }
}
