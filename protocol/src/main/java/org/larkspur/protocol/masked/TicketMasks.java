package org.larkspur.protocol.masked;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.SharedRescaling;
import org.larkspur.kernels.ring.SharedSigmoid;
import org.larkspur.kernels.ring.SharedWaves;
import org.larkspur.kernels.ring.SharedWeighing;
import org.larkspur.kernels.ring.SigmoidMasks;
import org.larkspur.kernels.ring.SigmoidSupplies;

/**
 * All that a site and the dealer draw from their seed for joined sums. A <i>ticket</i> is the number of one pass, and enters the
 * key of each of its masks, so it must serve once.
 */
public record TicketMasks(SharedSeed seed) {
    /** Each costs the stream a multiplication for every cell, at the dealer and at a site. */
    public static final int TICKETS = 64;

    /** The rows of a block of supplies for waves: at most half a megabyte. */
    public static final int WAVE_ROWS = 256;

    /** One pass's draws, block after block. For one thread. */
    public static final class Pass {
        private final Masks scores;
        private final Masks values;
        private final Masks sums;
        private final Masks supplies;
        private final List<Masks> residuals;
        private final Map<PassShape.Side, Weighing> weighings = new EnumMap<>(PassShape.Side.class);
        private final Masks openings;
        private final Masks waves;

        private Pass(SharedSeed seed, int ticket, int count) {
            scores = seed.masks("scores", ticket);
            values = seed.masks("values", ticket);
            sums = seed.masks("sums", ticket);
            supplies = seed.masks("supplies", ticket);
            residuals = IntStream.range(ticket, ticket + count)
                    .mapToObj(own -> residualMasks(seed, own))
                    .toList();
            for (PassShape.Side owner : PassShape.Side.values()) {
                weighings.put(owner, new Weighing(seed, "weighing by " + owner, ticket));
            }
            openings = seed.masks("openings", ticket);
            waves = seed.masks("waves", ticket);
        }

        /** The dealer draws a block's three together, and the site each as it needs it. */
        public SigmoidMasks sigmoid(int rows) {
            return new SigmoidMasks(scores(rows), values(rows), sums(rows));
        }

        public RingMatrix scores(int rows) {
            return drawn(scores, rows, 1);
        }

        public RingMatrix values(int rows) {
            return drawn(values, rows, SharedSigmoid.POINTS);
        }

        public RingMatrix sums(int rows) {
            return drawn(sums, rows, 1);
        }

        /** Only the partner's are drawn. */
        public SigmoidSupplies supplies(int rows, Reach reach) {
            return SigmoidSupplies.of(supplies.next(SigmoidSupplies.bytes(rows, reach)), rows, reach);
        }

        /** For {@link SharedWaves}, as {@link #waves} is. */
        public RingMatrix openings(int rows) {
            return drawn(openings, rows, SharedWaves.OPENED);
        }

        /** Only the partner's are drawn. */
        public RingMatrix waves(int rows, int harmonics) {
            return drawn(waves, rows, SharedWaves.supplies(harmonics));
        }

        /** For the factors of that site. */
        public Weighing weighing(PassShape.Side owner) {
            return weighings.get(owner);
        }

        /** What the site takes off its shares of the residuals, before its peer multiplies them. One ticket's follow another's. */
        public RingMatrix residuals(int rows) {
            RingMatrix masks = new RingMatrix(rows, residuals.size());
            IntStream.range(0, masks.cols()).forEach(col -> residuals.get(col).fillColumn(masks, col));
            return RingMatrix.stacked(List.of(masks));
        }
    }

    /** One pass's draws for a {@link SharedWeighing}. */
    public static final class Weighing {
        private final Masks operands;
        private final Masks products;
        private final Masks supplies;

        private Weighing(SharedSeed seed, String name, int ticket) {
            operands = seed.masks(name + ": operands", ticket);
            products = seed.masks(name + ": products", ticket);
            supplies = seed.masks(name + ": supplies", ticket);
        }

        public RingMatrix operands(int cells) {
            return drawn(operands, cells, 1);
        }

        public RingMatrix products(int cells) {
            return drawn(products, cells, 1);
        }

        /** The dealer draws the two together. */
        public SharedWeighing.Masks both(int cells) {
            return new SharedWeighing.Masks(operands(cells), products(cells));
        }

        /** Only the partner's are drawn. */
        public SharedRescaling supplies(int cells) {
            return SharedRescaling.read(ByteBuffer.wrap(supplies.next(SharedRescaling.bytes(cells))), cells);
        }
    }

    /** The residuals' masks of all the tickets, a column each, which the stream multiplies with the peer's columns. */
    public static final class Ahead {
        private final List<Masks> tickets;

        private Ahead(SharedSeed seed) {
            tickets = IntStream.range(0, TICKETS)
                    .mapToObj(ticket -> residualMasks(seed, ticket))
                    .toList();
        }

        public void fill(RingMatrix block) {
            for (int ticket = 0; ticket < TICKETS; ticket++) {
                tickets.get(ticket).fillColumn(block, ticket);
            }
        }
    }

    /** The rows of the stream's block that starts at this row, for a table of so many columns. */
    public static int streamRows(long rows, int cols, long first) {
        return new MaskedProductShape(rows, cols, TICKETS).blockRowsFrom(first);
    }

    public Pass pass(PassShape shape) {
        return new Pass(seed, shape.step().getTicket(), shape.columns());
    }

    public Ahead ahead() {
        return new Ahead(seed);
    }

    /** What the dealer adds to its term before it sends that to the site's peer, and the site takes off its own. */
    public RingMatrix padOfTerm(int peersCols) {
        return drawn(seed.masks("term", 0), peersCols, TICKETS);
    }

    private static RingMatrix drawn(Masks stream, int rows, int cols) {
        RingMatrix masks = new RingMatrix(rows, cols);
        stream.fill(masks);
        return masks;
    }

    private static Masks residualMasks(SharedSeed seed, int ticket) {
        return seed.masks("residuals", ticket);
    }
}
