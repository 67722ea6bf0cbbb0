package org.larkspur.masked;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.larkspur.gate.joint.ScoreReader;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.RingProduct;
import org.larkspur.kernels.ring.SharedSigmoid;
import org.larkspur.kernels.ring.SigmoidSupplies;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.TicketMasks;

/**
 * The rows' traffic of a {@link JoinedPass}. Each block takes four swaps with the peer: the three of its {@link SharedSigmoid},
 * and one in which each site gives the other its shares of the residuals, less the ticket's masks. To keep the link full, a turn's
 * message holds a swap of each of four blocks, and is answered {@link #LAG} turns later.
 */
final class ResidualPipeline {
    /** So many messages are on their way: 1.6 MB each way, which fills 300 Mbps at a round trip of 80 ms. */
    private static final int LAG = 3;

    /** For each row under way: its share of the blocks in all stages, and of the messages that wait for the log. */
    private static final int BYTES_OF_A_ROW = 750;

    /** A table's block, and one block's widest supplies as they come and as they are used. */
    private static final long FIXED_BYTES = 6 << 20;

    /** The columns of a block's message in one swap, and the bytes of each cell. */
    private record Swap(int cols, int cellBytes) {}

    private static final List<Swap> SWAPS = List.of(
            new Swap(1, SharedSigmoid.SCORE_BYTES),
            new Swap(SharedSigmoid.POINTS, SharedSigmoid.SUM_BYTES),
            new Swap(1, SharedSigmoid.SUM_BYTES),
            new Swap(1, RingMatrix.CELL_BYTES));

    private static final class Block {
        final long firstTurn;
        final int rows;
        SharedSigmoid sigmoid;
        SigmoidSupplies supplies;
        RingMatrix labels;
        RingMatrix residuals;

        /** The peer's message of the last swap, and then this site's of the next. */
        RingMatrix message;

        Block(long firstTurn, int rows) {
            this.firstTurn = firstTurn;
            this.rows = rows;
        }

        /** How many swaps are done, if the turn is one of this block's, and otherwise -1. */
        int stageAt(long turn) {
            return (turn - firstTurn) % LAG == 0 ? (int) ((turn - firstTurn) / LAG) : -1;
        }
    }

    private final PeerSession peer;
    private final Optional<DealtSupplies> dealer;
    private final TicketMasks.Pass masks;
    private final Reach reach;
    private final CpuThrottle throttle;

    /** The oldest first. */
    private final Deque<Block> blocks = new ArrayDeque<>();

    /** @param dealer only the lender has one */
    ResidualPipeline(
            PeerSession peer,
            Optional<DealtSupplies> dealer,
            TicketMasks.Pass masks,
            Reach reach,
            CpuThrottle throttle) {
        this.peer = peer;
        this.dealer = dealer;
        this.masks = masks;
        this.reach = reach;
        this.throttle = throttle;
    }

    static long mostBytes(long rows) {
        return FIXED_BYTES + BYTES_OF_A_ROW * Math.min(rows, LAG * TicketMasks.PASS_ROWS);
    }

    /**
     * Returns t(T) (r - q), for this site's table T and the masks q that its peer has put on the residuals r.
     *
     * @param table fills a block with the next rows of T
     */
    RingMatrix run(long rows, ScoreReader scores, Consumer<RingMatrix> table, int cols)
            throws IOException, InterruptedException {
        RingMatrix product = new RingMatrix(cols, 1);
        RingMatrix cells = new RingMatrix(Math.min(TicketMasks.PASS_ROWS, MaskedProductShape.BLOCK_CELLS / cols), cols);
        // The peer has heard what was posted two lags ago, so no post waits for a peer that is itself waiting to post.
        try (MaskedOutbox outbox = new MaskedOutbox(peer, 2 * LAG)) {
            for (long turn = 0; turn * TicketMasks.PASS_ROWS < rows || !blocks.isEmpty(); turn++) {
                if (turn * TicketMasks.PASS_ROWS < rows) {
                    blocks.add(new Block(turn, TicketMasks.passRows(rows, turn * TicketMasks.PASS_ROWS)));
                }
                for (Block block : blocks) {
                    int stage = block.stageAt(turn);
                    if (stage >= 0) {
                        hear(block, stage);
                        throttle.work(() -> advance(block, stage, scores));
                    }
                }
                if (blocks.element().stageAt(turn) == SWAPS.size()) {
                    multiply(blocks.remove().residuals, table, cells, product);
                }
                post(outbox, turn);
            }
            outbox.flush();
        }
        return product;
    }

    private void hear(Block block, int stage) throws IOException, InterruptedException {
        if (stage > 0) {
            Swap swap = SWAPS.get(stage - 1);
            byte[] bytes = new byte[block.rows * swap.cols * swap.cellBytes];
            peer.hear(bytes, bytes.length);
            block.message = new RingMatrix(block.rows, swap.cols);
            block.message.read(ByteBuffer.wrap(bytes), swap.cellBytes);
        }
        if (stage == 1) {
            block.supplies =
                    dealer.isPresent() ? dealer.get().next(block.rows, reach) : masks.supplies(block.rows, reach);
        }
    }

    private void advance(Block block, int stage, ScoreReader scores) {
        switch (stage) {
            case 0 -> begin(block, scores);
            case 1 -> {
                block.message = block.sigmoid.maskedValues(block.message, block.supplies, masks.values(block.rows));
                block.supplies = null;
            }
            case 2 -> block.message = block.sigmoid.maskedSums(block.message, masks.sums(block.rows));
            case 3 -> {
                block.residuals = block.sigmoid.shares(block.message);
                block.sigmoid = null;
                block.residuals.subtract(block.labels);
                block.message = masks.residuals(block.rows);
                block.message.negate();
                block.message.add(block.residuals);
            }
            default -> block.residuals.add(block.message);
        }
    }

    private void begin(Block block, ScoreReader reader) {
        double[] scores = new double[block.rows];
        block.labels = new RingMatrix(block.rows, 1);
        for (int row = 0; row < block.rows; row++) {
            scores[row] = reader.next();
            block.labels.set(row, 0, (long) reader.label() << SharedSigmoid.BITS);
        }
        block.sigmoid = new SharedSigmoid(peer.calls(), reach);
        block.message = block.sigmoid.maskedScores(scores, masks.scores(block.rows));
    }

    private void multiply(RingMatrix residuals, Consumer<RingMatrix> table, RingMatrix cells, RingMatrix product)
            throws InterruptedException {
        int most = Math.min(TicketMasks.PASS_ROWS, MaskedProductShape.BLOCK_CELLS / cells.cols());
        for (int first = 0; first < residuals.rows(); first += most) {
            RingMatrix some = residuals.part(first, Math.min(most, residuals.rows() - first), 0);
            cells.reshape(some.rows());
            throttle.work(() -> {
                table.accept(cells);
                RingProduct.addCross(cells, some, product);
            });
        }
    }

    private void post(MaskedOutbox outbox, long turn) throws IOException, InterruptedException {
        List<Block> due =
                blocks.stream().filter(block -> block.stageAt(turn) >= 0).toList();
        long cells = 0;
        int bytes = 0;
        for (Block block : due) {
            Swap swap = SWAPS.get(block.stageAt(turn));
            cells += (long) block.rows * swap.cols;
            bytes += block.rows * swap.cols * swap.cellBytes;
        }
        ByteBuffer message = ByteBuffer.allocate(bytes);
        due.forEach(block -> block.message.write(message, SWAPS.get(block.stageAt(turn)).cellBytes));
        if (bytes > 0) {
            outbox.post("scores", cells, message.array());
        }
    }
}
