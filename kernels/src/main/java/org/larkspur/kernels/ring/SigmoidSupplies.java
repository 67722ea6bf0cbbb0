package org.larkspur.kernels.ring;

import static org.larkspur.kernels.ring.SharedSigmoid.CELL_BITS;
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

    final SharedRescaling rescaling;

    private SigmoidSupplies(ByteBuffer from, int rows, Reach reach) {
        strings = new long[rows * reach.words()];
        weights = new RingMatrix(rows, POINTS);
        from.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(strings);
        from.position(strings.length * Long.BYTES);
        weights.read(from, SUM_BYTES);
        rescaling = SharedRescaling.read(from, rows);
    }

    public static int bytes(int rows, Reach reach) {
        return rows * (reach.words() * Long.BYTES + POINTS * SUM_BYTES) + SharedRescaling.bytes(rows);
    }

    /** From the first {@link #bytes} bytes. */
    public static SigmoidSupplies of(byte[] bytes, int rows, Reach reach) {
        return new SigmoidSupplies(ByteBuffer.wrap(bytes), rows, reach);
    }

    /** The dealer's work: the bytes of the lender's supplies. */
    public static byte[] complete(SigmoidSupplies partners, SigmoidMasks lender, SigmoidMasks partner, Reach reach) {
        int rows = partners.weights.rows();
        long[] strings = partners.strings.clone();
        RingMatrix weights = new RingMatrix(rows, POINTS);
        for (int row = 0; row < rows; row++) {
            long mask = lender.scores().low[row] + partner.scores().low[row];
            int bit = (reach.cells() / 2 - (int) (mask >>> CELL_BITS)) & (reach.cells() - 1);
            int word = row * reach.words() + bit / Long.SIZE;
            strings[word] ^= 1L << bit;
            long sign = 1 - 2 * (partners.strings[word] >>> bit & 1);
            double place = SharedSigmoid.placeOf(mask);
            for (int point = 0; point < POINTS; point++) {
                double weight = productOfDistances(place, point) / DENOMINATORS[point];
                weights.set(row, point, sign * Math.round(weight * (1L << WEIGHT_BITS)));
            }
        }
        RingMatrix masks = lender.values().rowProducts(weights);
        masks.add(partner.values().rowProducts(weights));
        masks.add(lender.sums());
        masks.add(partner.sums());
        weights.subtract(partners.weights);
        ByteBuffer to = ByteBuffer.allocate(bytes(rows, reach)).order(ByteOrder.LITTLE_ENDIAN);
        to.asLongBuffer().put(strings);
        to.position(strings.length * Long.BYTES);
        weights.write(to, SUM_BYTES);
        partners.rescaling.complete(masks, to);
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
