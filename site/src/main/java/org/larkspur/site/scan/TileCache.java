package org.larkspur.site.scan;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.kernels.scan.PanelRows;
import org.larkspur.kernels.scan.RowNoise;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.BlockReader;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.Table;

/** One thread's panels for the stretch of rows that it is on. A row is copied in when a cohort first needs it. */
final class TileCache implements AutoCloseable {
    /** A job and two perturbed runs may each have a table, and one is for a fallback. */
    static final int DERIVED_PANELS = 4;

    /** Asking for more columns means copying the tile again, so the range grows in steps. */
    private static final int COLUMN_STEP = 40;

    private final DiskWatch disks;
    private final List<Slot> slots = new ArrayList<>();
    /** The most recently used first. */
    private final List<DerivedPanel> derived = new ArrayList<>(
            Stream.generate(DerivedPanel::new).limit(DERIVED_PANELS).toList());

    private final RowPanel scratch = new RowPanel(Tile.ROWS);
    private final int[] missing = new int[Tile.ROWS];
    private final PanelRows firstRows = new PanelRows(Tile.ROWS);
    private final RowNoise noise = new RowNoise();
    private boolean checksLater;
    private int inUse;
    private int block;
    private int first;
    private int length;

    private long copyNanos;

    /** For tables of one width, so that it is never larger than they need. */
    private static final class Slot {
        final int cols;
        final RowPanel panel = new RowPanel(Tile.ROWS);
        final long[] loaded = new long[Tile.WORDS];
        final BlockBuffer buffer = new BlockBuffer();
        Table table;
        BlockReader reader;
        /** The tile's rows, or null until they are wanted. */
        MemorySegment cells;
        /** Whether those were read straight into the panel. */
        boolean inPanel;

        PanelLayout layout;

        /** The columns that are copied: all that anyone has asked for in this block. */
        int firstCol;

        int endCol;

        Slot(int cols) {
            this.cols = cols;
        }

        PanelLayout layout() {
            layout = layout == null ? PanelLayout.of(table) : layout;
            return layout;
        }

        void close() {
            panel.close();
            buffer.close();
        }
    }

    TileCache(DiskWatch disks) {
        this.disks = disks;
    }

    /** Between blocks: frees enough of what it holds beyond the footprint that the two together stay within the limit. */
    void fit(BufferNeeds needed, long limit) {
        long spare = limit - needed.bytes();
        List<Integer> widths = new ArrayList<>(needed.widths());
        for (Iterator<Slot> each = slots.iterator(); each.hasNext(); ) {
            Slot slot = each.next();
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
                + scratch.bytes();
    }

    /** Its rows have passed their checksum before any is shown. */
    void startBlock(int index) {
        block = index;
        checksLater = false;
    }

    /** Each tile is copied only when its turn comes. Nothing that comes of them holds until {@link #checkBlock} returns. */
    void startUncheckedBlock(int index) {
        block = index;
        checksLater = true;
    }

    /** @throws java.io.UncheckedIOException if any table's block is corrupt */
    void checkBlock() {
        long start = System.nanoTime();
        try (var _ = disks.begin()) {
            slots.subList(0, inUse).forEach(slot -> slot.reader.check());
        }
        copyNanos += System.nanoTime() - start;
    }

    void startTile(int firstRow, int rows) {
        first = firstRow;
        length = rows;
        derived.forEach(DerivedPanel::clear);
        for (int i = 0; i < inUse; i++) {
            Arrays.fill(slots.get(i).loaded, 0);
            slots.get(i).cells = null;
        }
    }

    /** Lets go of the block, and reports what was read of it. */
    void endBlock(ScanMeter meter) {
        long bytes = 0;
        for (Slot slot : slots.subList(0, inUse)) {
            bytes += slot.reader.bytes();
            slot.reader = null;
            slot.table = null;
            slot.cells = null;
            slot.layout = null;
        }
        derived.forEach(DerivedPanel::letGo);
        meter.read(bytes, copyNanos);

        inUse = 0;
        copyNanos = 0;
    }

    long copyNanos() {
        return copyNanos;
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

    MemorySegment cells(Table table) {
        return slotOf(table).cells;
    }

    /** With at least some columns of the rows whose bits are set. It lasts until another source is asked for. */
    RowPanel panel(PanelSource source, long[] members, int firstCol, int endCol) {
        return switch (source) {
            case PanelSource.Stored(Table table) -> panel(table, members, firstCol, endCol);
            case DerivedTable table -> derived(table).panel(this, members);
        };
    }

    DerivedPanel derived(DerivedTable table) {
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

    /** The cells of the columns that are not asked for are finite. */
    private RowPanel panel(Table table, long[] members, int firstCol, int endCol) {
        Slot slot = slotOf(table);
        if (slot.inPanel) {
            return slot.panel;
        }
        slot.panel.reshape(table.cols());
        if (firstCol < slot.firstCol || endCol > slot.endCol) {
            slot.firstCol = Math.min(slot.firstCol, firstCol - firstCol % COLUMN_STEP);
            slot.endCol =
                    Math.max(slot.endCol, Math.min(table.cols(), Math.ceilDiv(endCol, COLUMN_STEP) * COLUMN_STEP));
            Arrays.fill(slot.loaded, 0);
        }
        int count = claim(members, slot.loaded, missing);
        if (count > 0) {
            load(slot, count);
        }
        return slot.panel;
    }

    /** It may be used again. */
    @Override
    public void close() {
        slots.forEach(Slot::close);
        slots.clear();
        derived.forEach(DerivedPanel::close);
        scratch.close();
    }

    private void load(Slot slot, int count) {
        long start = System.nanoTime();
        slot.panel.copy(slot.cells, missing, count, slot.firstCol, slot.endCol);
        slot.layout().apply(slot.panel, missing, count, slot.firstCol, slot.endCol);

        copyNanos += System.nanoTime() - start;
    }

    /** With the tile's rows. */
    private Slot slotOf(Table table) {
        Slot slot = opened(table);
        if (slot.cells == null) {
            MemorySegment room = slot.panel.roomForRowsOf(slot.cols);
            room = room.byteSize() > 0 && slot.layout().changesNothing() ? room : MemorySegment.NULL;
            long start = System.nanoTime();
            try (var _ = disks.begin()) {
                slot.cells = slot.reader.rows(first, length, room);
            }
            copyNanos += System.nanoTime() - start;
            slot.inPanel = room.byteSize() > 0 && slot.cells.isNative() && slot.cells.address() == room.address();
        }
        return slot;
    }

    private Slot opened(Table table) {
        for (int i = 0; i < inUse; i++) {
            if (slots.get(i).table == table) {
                return slots.get(i);
            }
        }
        int free = inUse;
        while (free < slots.size() && slots.get(free).cols != table.cols()) {
            free++;
        }
        Slot slot = free < slots.size() ? slots.remove(free) : new Slot(table.cols());
        slots.add(inUse, slot);
        long start = System.nanoTime();
        try (var _ = disks.begin()) {
            slot.reader = checksLater
                    ? table.open(block, slot.buffer)
                    : new BlockReader.Checked(table.read(block, slot.buffer), table.cols());
        }
        copyNanos += System.nanoTime() - start;
        slot.table = table;
        slot.firstCol = table.cols();
        slot.endCol = 0;
        Arrays.fill(slot.loaded, 0);
        inUse++;
        return slot;
    }
}
