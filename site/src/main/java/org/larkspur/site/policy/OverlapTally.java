package org.larkspur.site.policy;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.RowExpr;

/** Compares one test with the groups of one other column, in each part and in each part's new rows. */
final class OverlapTally implements Division.Tally {
    private final RowExpr test;
    private final Grouping other;
    private final int threshold;
    private final BitSet open;
    private Optional<Thin> near = Optional.empty();

    /** By part, and held only while rows are added. */
    private Overlap[] overlaps;

    /** @param parts those that have rows on both sides of the test */
    OverlapTally(RowExpr test, Grouping other, BitSet parts, int threshold) {
        this.test = test;
        this.other = other;
        this.threshold = threshold;
        this.open = (BitSet) parts.clone();
    }

    Optional<Thin> near() {
        return near;
    }

    @Override
    public Stream<RowExpr> recipes() {
        return Stream.of(test);
    }

    @Override
    public long bytes(int partsHeld) {
        return (long) Integer.BYTES * open.length() + open.cardinality() * Overlap.bytes(other, threshold);
    }

    @Override
    public int openPairs() {
        return pairOfGaps().isEmpty() ? 0 : 1;
    }

    /** A test that takes exactly another column's gaps is at distance 0 from that column's groups, in any batch of the part. */
    @Override
    public void narrow(PairCounts counts) {
        List<ColumnSet> pair = pairOfGaps();
        if (!pair.isEmpty()) {
            IntStream.of(open.stream().toArray())
                    .filter(part -> counts.areSameIn(part, pair.getFirst(), pair.getLast()))
                    .forEach(open::clear);
        }
    }

    /** Empty unless it compares one stored column's gaps with another stored column. */
    private List<ColumnSet> pairOfGaps() {
        Optional<ColumnSet> tested = ColumnSet.of(test).filter(ColumnSet::isGaps);
        Optional<StoredColumn> column = StoredColumn.of(other.recipe());
        return tested.isPresent()
                        && column.isPresent()
                        && (other instanceof Grouping.Bins || other instanceof Grouping.Levels)
                ? List.of(tested.get(), ColumnSet.gapsOf(column.get()))
                : List.of();
    }

    @Override
    public void add(BlockValues block, int[] partOf, long firstRow, int from, int to) {
        double[] passes = block.cellsOf(test);
        double[] values = block.cellsOf(other.recipe());
        if (overlaps == null) {
            overlaps = new Overlap[open.length()];
            open.stream().forEach(part -> overlaps[part] = new Overlap(other, threshold));
        }
        for (int row = from; row < to && !open.isEmpty(); row++) {
            if (open.get(partOf[row])) {
                Overlap overlap = overlaps[partOf[row]];
                overlap.add(passes[row] != 0, values[row]);
                if (overlap.rows() % threshold == 0 && overlap.isSettled()) {
                    open.clear(partOf[row]);
                    overlaps[partOf[row]] = null;
                }
            }
        }
    }

    @Override
    public void judge(long firstRow) {
        near = open.stream()
                .filter(part -> overlaps[part].isNear())
                .mapToObj(part -> new Thin(part, firstRow, firstRow > 0, Thin.Cause.NEAR_COPY))
                .findFirst();
    }

    @Override
    public boolean endsAt(long row, int partsHeld) {
        if (row == 0 || open.isEmpty() || near.isPresent()) {
            overlaps = null;
        }
        return overlaps == null;
    }
}
