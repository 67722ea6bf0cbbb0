package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.larkspur.kernels.scan.PanelRows;
import org.larkspur.kernels.scan.RowNoise;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.Table;

/** One thread's panels for the stretch of rows that it is on. A row is copied in when a cohort first needs it. */
final class TileCache implements AutoCloseable {
    /**
     * The stored cells, a logarithm and its eight perturbed forms, and two to spare. One step may ask for most of those in turn, and
     * with fewer panels every job would compute them again.
     */
    static final int DERIVED_PANELS = 12;

    /** A cursor serves one job. */
    static final int DERIVED_PANELS_OF_A_CURSOR = 4;

    private final DiskWatch disks;
    private final List<TileRows> slots = new ArrayList<>();
    /** The most recently used first. */
    private final List<DerivedPanel> derived = new ArrayList<>();

    private final PreparedPanel prepared = new PreparedPanel();
    private final RowPanel scratch = new RowPanel(Tile.ROWS);
    private final PanelRows firstRows = new PanelRows(Tile.ROWS);
    private final RowNoise noise = new RowNoise();
    private Map<Table, BitSet> expected = Map.of();
    private int inUse;
    private int block;
    private int first;
    private int length;

    TileCache(DiskWatch disks, int derivedPanels) {
        Stream.generate(DerivedPanel::new).limit(derivedPanels).forEach(derived::add);
        this.disks = disks;
    }

    /** Between blocks: frees enough of what it holds beyond the footprint that the two together stay within the limit. */
    void fit(BufferNeeds needed, long limit) {
        long spare = limit - needed.bytes();
        List<Integer> widths = new ArrayList<>(needed.widths());
        for (Iterator<TileRows> each = slots.iterator(); each.hasNext(); ) {
            TileRows slot = each.next();
            if (!widths.remove((Integer) slot.cols)) {
                spare = keepOrFree(BufferNeeds.blockBytes(slot.cols) + slot.panel.bytes(), spare, () -> {
                    slot.close();
                    each.remove();
                });
            } else if (!needed.hasPanel(slot.cols)) {
                spare = keepOrFree(slot.panel.bytes(), spare, slot.panel::close);
            }
        }
        for (int i = 0; i < derived.size(); i++) {
            long paid = i < needed.derivedPanels() ? needed.bytesOfADerivedPanel() : 0;
            spare = keepOrFree(derived.get(i).bytes() - paid, spare, derived.get(i)::close);
        }
        spare = keepOrFree(prepared.bytes() - needed.preparedBytes(), spare, prepared::close);
        keepOrFree(scratch.bytes() - needed.scratchBytes(), spare, scratch::close);
    }

    /** Returns what is then spare. */
    private static long keepOrFree(long surplus, long spare, Runnable free) {
        if (surplus > spare) {
            free.run();
            return spare;
        }
        return spare - Math.max(0, surplus);
    }

    /** The most that it holds outside the heap. */
    long bytes() {
        return slots.stream()
                        .mapToLong(slot -> BufferNeeds.blockBytes(slot.cols) + slot.panel.bytes())
                        .sum()
                + derived.stream().mapToLong(DerivedPanel::bytes).sum()
                + prepared.bytes()
                + scratch.bytes();
    }

    /** @param columns of each table, those that the blocks after this one will probably be asked for */
    void startBlock(int index, Map<Table, BitSet> columns) {
        block = index;
        expected = columns;
    }

    void startTile(int firstRow, int rows) {
        first = firstRow;
        length = rows;
        derived.forEach(DerivedPanel::clear);
        prepared.letGo();
        for (int i = 0; i < inUse; i++) {
            slots.get(i).startTile(firstRow, rows);
        }
    }

    /** Lets go of the block, reports what was read of it, and returns the columns of each table that were asked for. */
    Map<Table, BitSet> endBlock(ScanMeter meter) {
        long bytes = 0;
        long cells = 0;
        Map<Table, BitSet> wanted = new HashMap<>();
        for (TileRows slot : slots.subList(0, inUse)) {
            bytes += slot.bytesRead();
            cells += slot.cellsRead();
            wanted.put(slot.table(), slot.columnsWanted());
            slot.endBlock();
        }
        derived.forEach(DerivedPanel::letGo);
        prepared.letGo();
        meter.read(bytes, cells, copyNanos());
        inUse = 0;
        expected = Map.of();
        return wanted;
    }

    long copyNanos() {
        return slots.subList(0, inUse).stream().mapToLong(TileRows::nanos).sum();
    }

    int block() {
        return block;
    }

    int first() {
        return first;
    }

    int length() {
        return length;
    }

    RowNoise noise() {
        return noise;
    }

    RowPanel scratch() {
        return scratch;
    }

    PanelRows firstRows(int count) {
        if (firstRows.count() != count) {
            firstRows.selectFirst(count);
        }
        return firstRows;
    }

    /** With at least some columns of the rows whose bits are set. It lasts until another source is asked for. */
    RowPanel panel(PanelSource source, long[] members, BitSet columns) {
        return switch (source) {
            case PanelSource.Stored(Table table) -> rows(table).panel(columns, members);
            case PreparedTable table -> prepared(table, members);
        };
    }

    RowPanel prepared(PreparedTable table, long[] members) {
        return prepared.panel(table, this, members);
    }

    /** With at least the rows whose bits are set. It lasts until another table is asked for. */
    RowPanel curves(DerivedTable table, long[] members) {
        return derived(table).panel(this, members);
    }

    private DerivedPanel derived(DerivedTable table) {
        if (derived.getFirst().holds(table)) {
            return derived.getFirst();
        }
        int index = 0;
        while (index < derived.size() - 1
                && !derived.get(index).holds(table)
                && !derived.get(index).isFree()) {
            index++;
        }
        DerivedPanel panel = derived.remove(index);
        derived.addFirst(panel);
        if (!panel.holds(table)) {
            panel.hold(table);
        }
        return panel;
    }

    /** Lists the members that are not yet loaded, marks them as loaded, and returns how many they are. */
    static int claim(long[] members, long[] loaded, int[] missing) {
        int count = 0;
        for (int word = 0; word < Tile.WORDS; word++) {
            for (long rest = members[word] & ~loaded[word]; rest != 0; rest &= rest - 1) {
                missing[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
            }
            loaded[word] |= members[word];
        }
        return count;
    }

    /** It may be used again. */
    @Override
    public void close() {
        slots.forEach(TileRows::close);
        slots.clear();
        derived.forEach(DerivedPanel::close);
        prepared.close();
        scratch.close();
    }

    TileRows rows(Table table) {
        for (int i = 0; i < inUse; i++) {
            if (slots.get(i).table() == table) {
                return slots.get(i);
            }
        }
        int free = inUse;
        while (free < slots.size() && slots.get(free).cols != table.cols()) {
            free++;
        }
        TileRows slot = free < slots.size() ? slots.remove(free) : new TileRows(table.cols(), disks);
        slots.add(inUse, slot);
        slot.startBlock(table, block, expected.getOrDefault(table, new BitSet()));
        slot.startTile(first, length);
        inUse++;
        return slot;
    }
}
