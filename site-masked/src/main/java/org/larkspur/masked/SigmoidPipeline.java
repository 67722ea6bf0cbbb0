package org.larkspur.masked;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.larkspur.gate.joint.JoinedColumns;
import org.larkspur.gate.joint.ScoreReader;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.SharedRescaling;
import org.larkspur.kernels.ring.SharedSigmoid;
import org.larkspur.kernels.ring.SharedWeighing;
import org.larkspur.kernels.ring.SigmoidSupplies;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.PassShape;
import org.larkspur.protocol.masked.TicketMasks;

/**
 * The rows' traffic of a {@link JoinedPass}. Each block swaps messages with the peer: three for its {@link SharedSigmoid}, two for
 * each {@link SharedWeighing}, and one for the {@link Ending}. To keep the link full, a turn's message holds a swap of each of as many
 * blocks, and is answered {@link #LAG} turns later.
 */
final class SigmoidPipeline {
    /** So many messages are on their way. With blocks of 4,096 rows they fill 300 Mbps at a round trip of 80 ms. */
    private static final int LAG = 3;

    /** A block's ending comes just after the supplies for the sigmoids of the block so many later. */
    static final int BLOCKS_TO_THE_ENDING = 3 * LAG;

    /** For each row under way: its share of the blocks in all stages, and of the messages that wait for the log. */
    private static final int BYTES_OF_A_ROW = 750;

    /** The same for each cell of a weighing. */
    private static final int BYTES_OF_A_WEIGHED_CELL = 350;

    private static final int SWAPS_OF_A_SIGMOID = 3;

    private static final long BYTES_OF_A_TABLES_BLOCK = (long) MaskedProductShape.BLOCK_CELLS * RingMatrix.CELL_BYTES;

    /** A block's message in one swap has so many cells for each row, one under another, in each of its columns. */
    private record Swap(int cellsOfARow, int cols, int cellBytes) {
        int cells(Block block) {
            return block.rows * cellsOfARow * cols;
        }
    }

    /** What is made of the shares of the sigmoids. The blocks come in order. */
    interface Ending {
        /** Those of the message in its swap. */
        int cols();

        /** @param labels each times its weight, in the curves' fixed point. All are 0 at the partner, and for a Hessian */
        Halves split(RingMatrix curves, long[] labels);

        /** @param whole what this site has kept, plus what its peer has sent */
        void add(RingMatrix whole) throws IOException, InterruptedException;
    }

    record Halves(RingMatrix kept, RingMatrix sent) {}

    private static final class Block {
        final long firstTurn;
        final int rows;
        SharedSigmoid sigmoid;
        SigmoidSupplies supplies;
        long[] labels;

        /** This site's, for one column after another. */
        RingMatrix factors;

        /** Those that have yet to end. */
        final Deque<SharedWeighing> weighings = new ArrayDeque<>();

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
    private final PassShape pass;
    private final JoinedColumns table;
    private final PassShape.Side side;
    private final List<PassShape.Side> weighers;
    private final List<Swap> swaps = new ArrayList<>();

    /** The factors round up as often as their fraction says, or equal ones would all err alike. */
    private final SplittableRandom dithers = new SplittableRandom(0);

    /** The oldest first. */
    private final Deque<Block> blocks = new ArrayDeque<>();

    /** @param dealer only the lender has one */
    SigmoidPipeline(
            PassShape pass,
            JoinedColumns table,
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
        this.pass = pass;
        this.table = table;
        this.side = PassShape.Side.of(peer.calls());
        this.weighers = pass.weighers();
        swaps.add(new Swap(1, 1, SharedSigmoid.SCORE_BYTES));
        swaps.add(new Swap(1, SharedSigmoid.POINTS, SharedSigmoid.SUM_BYTES));
        swaps.add(new Swap(1, 1, SharedSigmoid.SUM_BYTES));
        swaps.addAll(Collections.nCopies(2 * weighers.size(), new Swap(pass.columns(), 1, SharedSigmoid.SUM_BYTES)));
        swaps.add(new Swap(pass.columns(), ending.cols(), RingMatrix.CELL_BYTES));
    }

    static long mostBytes(PassShape pass) {
        long row = BYTES_OF_A_ROW
                + (long) BYTES_OF_A_WEIGHED_CELL
                        * pass.columns()
                        * pass.weighers().size();
        // One block's supplies are held as they come and as they are used.
        return BYTES_OF_A_TABLES_BLOCK
                + 2L * SigmoidSupplies.bytes(pass.blockRows(), Reach.WIDEST)
                + row * Math.min(pass.rows(), (long) LAG * pass.blockRows());
    }

    void run(ScoreReader scores) throws IOException, InterruptedException {
        // The peer has heard what was posted two lags ago, so no post waits for a peer that is itself waiting to post.
        try (MaskedOutbox outbox = new MaskedOutbox(peer, 2 * LAG)) {
            for (long turn = 0; turn * pass.blockRows() < pass.rows() || !blocks.isEmpty(); turn++) {
                if (turn * pass.blockRows() < pass.rows()) {
                    blocks.add(new Block(turn, pass.blockRowsFrom(turn * pass.blockRows())));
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
            byte[] bytes = new byte[swap.cells(block) * swap.cellBytes];
            peer.hear(bytes, bytes.length);
            block.message = new RingMatrix(block.rows * swap.cellsOfARow, swap.cols);
            block.message.read(ByteBuffer.wrap(bytes), swap.cellBytes);
        }
        if (stage == 1) {
            takeSupplies(block);
        }
    }

    private void takeSupplies(Block block) throws IOException, InterruptedException {
        int cells = block.rows * pass.columns();
        if (dealer.isEmpty()) {
            block.supplies = masks.supplies(block.rows, reach);
            weighers.forEach(owner -> block.weighings.add(
                    new SharedWeighing(false, masks.weighing(owner).supplies(cells))));
            return;
        }
        byte[] dealt = dealer.get().next(pass, block.rows, reach);
        block.supplies = SigmoidSupplies.of(dealt, block.rows, reach);
        ByteBuffer rest = ByteBuffer.wrap(dealt).position(SigmoidSupplies.bytes(block.rows, reach));
        weighers.forEach(_ -> block.weighings.add(new SharedWeighing(true, SharedRescaling.read(rest, cells))));
    }

    private void advance(Block block, int stage, ScoreReader scores) {
        int weighed = (stage - SWAPS_OF_A_SIGMOID) / 2;
        if (stage == 0) {
            begin(block, scores);
        } else if (stage == 1) {
            block.message = block.sigmoid.maskedValues(block.message, block.supplies, masks.values(block.rows));
            block.supplies = null;
        } else if (stage == 2) {
            block.message = block.sigmoid.maskedSums(block.message, masks.sums(block.rows));
        } else if (stage == SWAPS_OF_A_SIGMOID) {
            RingMatrix curve = block.sigmoid.shares(block.message);
            block.sigmoid = null;
            passOn(block, RingMatrix.stacked(Collections.nCopies(pass.columns(), curve)), weighed);
        } else if (stage == swaps.size()) {
            block.kept.add(block.message);
        } else if ((stage - SWAPS_OF_A_SIGMOID) % 2 == 1) {
            RingMatrix products = masks.weighing(weighers.get(weighed)).products(block.message.rows());
            block.message = block.weighings.element().maskedProducts(block.message, products);
        } else {
            passOn(block, block.weighings.remove().shares(block.message), weighed);
        }
    }

    /** To the next weighing, or else to the ending. */
    private void passOn(Block block, RingMatrix shares, int weighed) {
        if (weighed == weighers.size()) {
            Halves halves = ending.split(shares, block.labels);
            block.factors = null;
            block.kept = halves.kept;
            block.message = halves.sent;
            return;
        }
        RingMatrix operands = masks.weighing(weighers.get(weighed)).operands(shares.rows());
        block.message = weighers.get(weighed) == side
                ? block.weighings.element().maskedFactors(block.factors, shares, operands)
                : block.weighings.element().maskedShares(shares, operands);
    }

    private void begin(Block block, ScoreReader reader) {
        double[] scores = new double[block.rows];
        int first = pass.firstColumnAt(side);
        int columns = weighers.contains(side) ? pass.columns() : 0;
        block.labels = new long[block.rows];
        block.factors = new RingMatrix(block.rows * columns, 1);
        for (int row = 0; row < block.rows; row++) {
            scores[row] = reader.next();
            long factor = 1L << SharedWeighing.BITS;
            for (int col = 0; col < columns; col++) {
                double exact = Math.scalb(table.factorAt(reader, first < 0 ? -1 : first + col), SharedWeighing.BITS);
                factor = (long) Math.floor(exact + dithers.nextDouble());
                block.factors.set(col * block.rows + row, 0, factor);
            }
            boolean hasLabel = reader.label() == 1 && !pass.givesHessian();
            block.labels[row] = hasLabel ? factor << (SharedSigmoid.BITS - SharedWeighing.BITS) : 0;
        }
        block.sigmoid = new SharedSigmoid(peer.calls(), reach, pass.givesHessian());
        block.message = block.sigmoid.maskedScores(scores, masks.scores(block.rows));
    }

    private void post(MaskedOutbox outbox, long turn) throws IOException, InterruptedException {
        List<Block> due =
                blocks.stream().filter(block -> block.stageAt(turn) >= 0).toList();
        long cells = 0;
        int bytes = 0;
        for (Block block : due) {
            Swap swap = swaps.get(block.stageAt(turn));
            cells += swap.cells(block);
            bytes += swap.cells(block) * swap.cellBytes;
        }
        ByteBuffer message = ByteBuffer.allocate(bytes);
        due.forEach(block -> block.message.write(message, swaps.get(block.stageAt(turn)).cellBytes));
        if (bytes > 0) {
            outbox.post("scores", cells, message.array());
        }
    }
}
