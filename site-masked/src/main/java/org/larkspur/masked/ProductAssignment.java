package org.larkspur.masked;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Variety;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.masked.DealerRandomness;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.protocol.masked.SecretCountShape;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.store.Snapshot;

/**
 * What a coordinator asks of this site in one try at one product.
 *
 * @param stamp the step's own, which its reply must carry
 * @param purpose the same in the name of the job that asked, for the boundary log
 * @param side its left operand, times its weight and on its cohort's rows, is what will be masked
 */
record ProductAssignment(Stamp stamp, Purpose purpose, Wire.Deal deal, Fragment.Moments side) implements Assignment {
    /** Beside those that wait for the log, there are four to mask with and three to multiply. */
    private static final int BLOCKS_HELD = BlockStream.BLOCKS_AHEAD + 7;

    private static final int PRODUCTS_HELD = 4;

    /** A count's triples are twice their correction, and as much again is on its way while they are checked. */
    private static final int SUPPLIES_HELD = 6;

    /** @throws IllegalArgumentException if the step is not one side of a masked product */
    static ProductAssignment of(Purpose step, Wire.Deal deal, Work work) {
        if (work.fragments().size() != 1
                || !(work.fragments().getFirst() instanceof Fragment.Moments side)
                || !side.right().equals(RowExpr.ONE)
                || !RowExpr.inputsFirst(side.roots()).stream().allMatch(ProductAssignment::isRepeatable)
                || deal.getSeed().size() != Masks.SEED_BYTES
                || deal.getFirstRow() < 0
                || deal.getRows() < 0
                || (deal.hasSupplies() && !DealerRandomness.wellFormed(deal))
                || !MaskedProductShape.fits(side.resultRows(), deal.getPeerCols())) {
            throw new IllegalArgumentException("not one side of a masked product");
        }
        return new ProductAssignment(step.stamp(), MaskedExchange.logged(step, deal), deal, side);
    }

    /** Masks cancel only if every pass sees the same bits. A product's sums are taken in no fixed order. */
    private static boolean isRepeatable(RowExpr node) {
        return !(node.op() instanceof RowOp.Keep
                || node.op() instanceof RowOp.Recall
                || node.op().unperturbed() instanceof RowOp.Product);
    }

    /** The coordinator files the product under this threshold, so it binds even if the policy's is lower by now. */
    Rules rules() {
        return new Rules(Math.max(SitePolicy.LEAST_THRESHOLD, deal.getThreshold()));
    }

    @Override
    public Protocol begin(ExchangeContext here, Snapshot snapshot) {
        return new Exchange(here, this, snapshot);
    }

    @Override
    public Lineage lineage() {
        return side.lineage();
    }

    /** A host has two at once. */
    @Override
    public long cursorBytes() {
        return 2 * BufferNeeds.mostBytesOfCursor(side.roots());
    }

    /** Each of the two passes has a tile of rows for every node of the operand, and its factors padded to a panel's width. */
    @Override
    public long bufferBytes() {
        List<RowExpr> nodes = RowExpr.inputsFirst(side.roots());
        long columns = nodes.stream().mapToLong(RowExpr::cols).sum();
        long widest = nodes.stream().mapToLong(RowExpr::cols).max().orElse(0);
        long weights = nodes.stream()
                .filter(node -> node.op().unperturbed() instanceof RowOp.Product)
                .mapToLong(node -> (widest + node.input(0).cols()) * node.cols())
                .sum();
        Rules rules = rules();
        MaskedProductShape shape = shape();
        long cells = (long) BLOCKS_HELD * MaskedProductShape.BLOCK_CELLS
                + (long) PRODUCTS_HELD * shape.callerCols() * shape.hostCols();
        return 2 * (columns * Tile.ROWS + weights) * Double.BYTES
                + Variety.mostBytes(rules) * side.resultRows()
                + cells * RingMatrix.CELL_BYTES
                + PeerInput.MOST_BYTES
                + (long) SUPPLIES_HELD * suppliesBytes();
    }

    @Override
    public Optional<Refusal> objectionUnder(SitePolicy terms) {
        if (!terms.exchangesWith(peer())) {
            return Optional.of(Refusal.NOT_OPTED_IN);
        }
        boolean admitted = terms.admits(purpose.analyst())
                && terms.admits(side.cohort().base())
                && RowExpr.datasetsOf(side.roots()).stream().allMatch(terms::admits)
                && terms.threshold() <= rules().threshold();
        return admitted ? Optional.empty() : Optional.of(Refusal.NOT_ADMITTED);
    }

    @Override
    public SiteId peer() {
        return new SiteId(deal.getPeer());
    }

    boolean calls() {
        return deal.getCalls();
    }

    /** With the column of ones. */
    int cols() {
        return side.resultRows();
    }

    /** The size of the dealer's corrections for a secret count. The caller gets none, but works with as much. */
    private long suppliesBytes() {
        return deal.hasSupplies()
                ? SecretCountShape.of(deal.getRows(), deal.getSupplies().getOrder())
                        .correctionBytes()
                : 0;
    }

    MaskedProductShape shape() {
        return new MaskedProductShape(
                deal.getRows(), calls() ? cols() : deal.getPeerCols(), calls() ? deal.getPeerCols() : cols());
    }
}
