package org.larkspur.site.policy;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.policy.BinTable.Neighbours;

/** Fills a {@link BinTable} for each part, and looks for thin cuts in it and in each part's new rows. */
final class BinTally implements Division.Tally {
    private final Binning own;
    private final Binning other;
    private final int threshold;
    private final Map<Integer, BitSet> held;
    private final Map<Neighbours, Thin> parted = new LinkedHashMap<>();
    /** The parts in which both have the same gaps. No row links those with another bin. */
    private final BitSet sameGaps = new BitSet();

    private final BitSet open = new BitSet();
    /** By part, and held only while rows are added. */
    private BinTable[] tables;

    private long rows;
    private long nextLook;

    /** Finds which of a variable's ordered bins have rows in each part, since a table can never link the others. */
    static final class Census implements Division.Tally {
        private final Binning own;
        private final Map<Integer, BitSet> held = new HashMap<>();

        Census(Binning own) {
            this.own = own;
        }

        @Override
        public Stream<RowExpr> recipes() {
            return Stream.of(own.value());
        }

        @Override
        public long bytes(int partsHeld) {
            return partsHeld * (128L + own.bins());
        }

        @Override
        public void add(BlockValues block, int[] partOf, long firstRow, int from, int to) {
            int[] bins = block.binsOf(own);
            for (int row = from; row < to; row++) {
                if (bins[row] < own.ordered()) {
                    held.computeIfAbsent(partOf[row], _ -> new BitSet()).set(bins[row]);
                }
            }
        }

        @Override
        public boolean endsAt(long row, int partsHeld) {
            return row == 0
                    || held.values().stream().mapToLong(BitSet::cardinality).sum() == (long) partsHeld * own.ordered();
        }
    }

    BinTally(Census census, Binning other, int threshold) {
        this.own = census.own;
        this.held = census.held;
        this.other = other;
        this.threshold = threshold;
        held.forEach((part, bins) -> open.set(part, bins.cardinality() > 1 && other.bins() > 1));
    }

    Map<Neighbours, Thin> parted() {
        return parted;
    }

    @Override
    public Stream<RowExpr> recipes() {
        return Stream.of(own.value());
    }

    @Override
    public long bytes(int partsHeld) {
        return Integer.BYTES * (open.length() + open.cardinality() * (16 + (long) own.bins() * other.bins()));
    }

    @Override
    public int openPairs() {
        return own.gaps().isPresent() && other.gaps().isPresent() ? 1 : 0;
    }

    @Override
    public void narrow(PairCounts counts) {
        if (openPairs() > 0) {
            open.stream()
                    .filter(part -> counts.areSameIn(
                            part, own.gaps().get(), other.gaps().get()))
                    .forEach(sameGaps::set);
            nextLook = 0;
        }
    }

    @Override
    public void add(BlockValues block, int[] partOf, long firstRow, int from, int to) {
        if (tables == null) {
            tables = new BinTable[open.length()];
            open.stream().forEach(part -> tables[part] = new BinTable(own.bins(), other.bins(), threshold));
        }
        if (open.isEmpty()) {
            return;
        }
        int[] bins = block.binsOf(own);
        int[] others = block.binsOf(other);
        for (int row = from; row < to; row++) {
            if (partOf[row] < tables.length && tables[partOf[row]] != null) {
                tables[partOf[row]].add(bins[row], others[row]);
            }
        }
        rows += to - from;
    }

    @Override
    public void judge(long firstRow) {
        closeLinked();
        open.stream()
                .forEach(part -> tables[part]
                        .partedAmong(binsIn(part))
                        .forEach(pair -> parted.putIfAbsent(
                                pair, new Thin(part, firstRow, firstRow > 0, Thin.Cause.NEAR_COPY))));
    }

    @Override
    public boolean endsAt(long row, int partsHeld) {
        if (row > 0 && rows >= nextLook) {
            closeLinked();
        }
        if (row == 0 || open.isEmpty()) {
            tables = null;
        }
        return tables == null;
    }

    private void closeLinked() {
        nextLook = 2 * rows;
        for (int part : open.stream().toArray()) {
            if (tables[part].links(binsIn(part))) {
                open.clear(part);
                tables[part] = null;
            }
        }
    }

    private BitSet binsIn(int part) {
        return sameGaps.get(part) ? held.get(part).get(0, own.bins() - 1) : held.get(part);
    }
}
