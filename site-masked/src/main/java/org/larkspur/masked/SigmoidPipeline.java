package org.larkspur.masked;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.larkspur.gate.joint.ScoreReader;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.SharedSigmoid;
import org.larkspur.kernels.ring.SigmoidSupplies;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.TicketMasks;

/**
 * The rows' traffic of a {@link JoinedPass}. Each block takes four swaps with the peer: the three of its {@link SharedSigmoid},
 * and that of the {@link Ending}. To keep the link full, a turn's
 * message holds a swap of each of four blocks, and is answered {@link #LAG} turns later.
 */
final class SigmoidPipeline {
    /** So many messages are on their way: 1.6 MB each way, which fills 300 Mbps at a round trip of 80 ms. */
    private static final int LAG = 3;

    /** A block's ending comes just after the supplies for the sigmoids of the block so many later. */
    static final int BLOCKS_TO_THE_ENDING = 3 * LAG;

    /** For each row under way: its share of the blocks in all stages, and of the messages that wait for the log. */
    private static final int BYTES_OF_A_ROW = 750;

    /** A table's block, and one block's widest supplies as they come and as they are used. */
    private static final long FIXED_BYTES = 6 << 20;

    /** The columns of a block's message in one swap, and the bytes of each cell. */
    private record Swap(int cols, int cellBytes) {}

    /** What is made of the shares of the sigmoids. The blocks come in order. */
    interface Ending {
        /** Those of the message in its swap. */
        int cols();

        /** @param events the labels at the lender, and all false at the partner */
        Halves split(RingMatrix sigmoids, boolean[] events);

        /** @param whole what this site has kept, plus what its peer has sent */
        void add(RingMatrix whole) throws IOException, InterruptedException;
    }

    record Halves(RingMatrix kept, RingMatrix sent) {}

    private static final class Block {
        final long firstTurn;
        final int rows;
        SharedSigmoid sigmoid;
        SigmoidSupplies supplies;
        boolean[] events;
        RingMatrix kept;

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
    private final Ending ending;
    private final List<Swap> swaps;

    /** The oldest first. */
    private final Deque<Block> blocks = new ArrayDeque<>();

    /** @param dealer only the lender has one */
    SigmoidPipeline(
            PeerSession peer,
            Optional<DealtSupplies> dealer,
            TicketMasks.Pass masks,
            Reach reach,
            CpuThrottle throttle,
            Ending ending) {
        this.peer = peer;
        this.dealer = dealer;
        this.masks = masks;
        this.reach = reach;
        this.throttle = throttle;
        this.ending = ending;
        this.swaps = List.of(
                new Swap(1, SharedSigmoid.SCORE_BYTES),
                new Swap(SharedSigmoid.POINTS, SharedSigmoid.SUM_BYTES),
                new Swap(1, SharedSigmoid.SUM_BYTES),
                new Swap(ending.cols(), RingMatrix.CELL_BYTES));
    }

    static long mostBytes(long rows) {
        return FIXED_BYTES + BYTES_OF_A_ROW * Math.min(rows, LAG * TicketMasks.PASS_ROWS);
    }

    void run(long rows, ScoreReader scores) throws IOException, InterruptedException {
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
                if (blocks.element().stageAt(turn) == swaps.size()) {
                    ending.add(blocks.remove().kept);
                }
                post(outbox, turn);
            }
            outbox.flush();
        }
    }

    private void hear(Block block, int stage) throws IOException, InterruptedException {
        if (stage > 0) {
            Swap swap = swaps.get(stage - 1);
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
                Halves halves = ending.split(block.sigmoid.shares(block.message), block.events);
                block.sigmoid = null;
                block.kept = halves.kept;
                block.message = halves.sent;
            }
            default -> block.kept.add(block.message);
        }
    }

    private void begin(Block block, ScoreReader reader) {
        double[] scores = new double[block.rows];
        block.events = new boolean[block.rows];
        for (int row = 0; row < block.rows; row++) {
            scores[row] = reader.next();
            block.events[row] = reader.label() == 1;
        }
        block.sigmoid = new SharedSigmoid(peer.calls(), reach);
        block.message = block.sigmoid.maskedScores(scores, masks.scores(block.rows));
    }

    private void post(MaskedOutbox outbox, long turn) throws IOException, InterruptedException {
        List<Block> due =
                blocks.stream().filter(block -> block.stageAt(turn) >= 0).toList();
        long cells = 0;
        int bytes = 0;
        for (Block block : due) {
            Swap swap = swaps.get(block.stageAt(turn));
            cells += (long) block.rows * swap.cols;
            bytes += block.rows * swap.cols * swap.cellBytes;
        }
        ByteBuffer message = ByteBuffer.allocate(bytes);
        due.forEach(block -> block.message.write(message, swaps.get(block.stageAt(turn)).cellBytes));
        if (bytes > 0) {
            outbox.post("scores", cells, message.array());
        }
    }
}
