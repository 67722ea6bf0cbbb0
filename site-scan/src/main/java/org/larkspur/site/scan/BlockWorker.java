package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.Table;

/**
 * One thread's work on one block, tile by tile. While a tile is in the cache, all the consumers' products are taken, then
 * their steps run, and then their sums are taken.
 */
public final class BlockWorker implements AutoCloseable {

    /** Any more are paid for by their consumers, and must not outlast them. */
    private static final int TILES_KEPT = 32;

    private final ScanMeter meter;
    private final TileCache cache;
    private final Tile allRows;
    private final List<Tile> tiles = new ArrayList<>();
    private final List<Section> sections = new ArrayList<>();
    private List<ScanTask.Slot> arranged = List.of();

    private boolean showsRate;

    /** The consumers that have the same {@link ScanConsumer#derivedTable}, or none, by cohort. */
    private record Section(List<Group> groups, List<TableStacks> stacks, List<Runnable> jointSteps) {}

    public BlockWorker(ScanMeter meter, DiskWatch disks) {
        this.cache = new TileCache(disks, TileCache.DERIVED_PANELS);
        this.allRows = new Tile(cache);
        this.meter = meter;
    }

    /** Returns the nanoseconds that went on reading, with any wait for the disk. */
    public long sweep(int block, List<ScanTask.Slot> slots) {
        long start = System.nanoTime();
        ScanTask any = slots.getFirst().task();
        List<ScanTask.Slot> active = open(slots);
        cache.startBlock(block, any.columnsLastRead);
        try {
            if (!active.equals(arranged)) {
                arrange(active);
            }
            long flops = sweepTiles((long) block * Table.BLOCK_ROWS, any.cohort.rows());
            meter.swept(any.blocks(), showsRate ? flops : 0, System.nanoTime() - start - cache.copyNanos());

        } catch (RuntimeException | Error e) {
            active.forEach(slot -> slot.task().fail(e));
            forgetConsumers();
        }
        long reading = cache.copyNanos();
        Map<Table, BitSet> read = cache.endBlock(meter);
        slots.forEach(slot -> slot.task().columnsLastRead = read);
        return reading;
    }

    /** Lets go of the last consumers, whose memory is given back when their passes end. */
    public void forgetConsumers() {
        sections.clear();
        tiles.subList(Math.min(tiles.size(), TILES_KEPT), tiles.size()).clear();
        arranged = List.of();
    }

    /** See {@link TileCache#fit}. */
    public void fit(BufferNeeds needed, long limit) {
        cache.fit(needed, limit);
    }

    /** Frees its buffers, until it next needs them. */
    @Override
    public void close() {
        cache.close();
    }

    /** The slots of the tasks that want this block, each with its accumulator. */
    private static List<ScanTask.Slot> open(List<ScanTask.Slot> slots) {
        List<ScanTask.Slot> active = new ArrayList<>(slots.size());
        for (ScanTask.Slot slot : slots) {
            try {
                if (slot.task().goesOn()) {
                    slot.open();
                    active.add(slot);
                }
            } catch (RuntimeException | Error e) {
                slot.task().fail(e);
            }
        }
        return active;
    }

    private void arrange(List<ScanTask.Slot> slots) {
        forgetConsumers();
        int tilesInUse = 0;
        for (List<ScanTask.Slot> ofSection : groupedBy(slots, slot -> slot.task().derivedTable)) {
            List<Group> groups = new ArrayList<>();
            Map<PanelSource, TableStacks> stacks = new LinkedHashMap<>();
            Map<Class<?>, Runnable> jointSteps = new LinkedHashMap<>();
            for (List<ScanTask.Slot> ofCohort : groupedBy(ofSection, slot -> slot.task().cohort)) {
                if (tilesInUse == tiles.size()) {
                    tiles.add(new Tile(cache));
                }
                groups.add(new Group(ofCohort, tiles.get(tilesInUse++), stacks, jointSteps));
            }
            sections.add(new Section(groups, List.copyOf(stacks.values()), List.copyOf(jointSteps.values())));
        }
        arranged = slots;
        showsRate = slots.stream().anyMatch(slot -> slot.task().countsFlopsExactly);
    }

    private static Collection<List<ScanTask.Slot>> groupedBy(
            List<ScanTask.Slot> slots, Function<ScanTask.Slot, ?> key) {
        return slots.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    /** Returns the arithmetic that it took. */
    private long sweepTiles(long firstRow, long tableRows) {
        int rows = (int) Math.min(Table.BLOCK_ROWS, tableRows - firstRow);
        sections.forEach(section -> section.groups.forEach(Group::startBlock));
        for (int first = 0; first < rows; first += Tile.ROWS) {
            cache.startTile(first, Math.min(Tile.ROWS, rows - first));
            for (Section section : sections) {
                sweepTile(section, (int) ((firstRow + first) / Long.SIZE));
            }
        }
        for (Section section : sections) {
            for (Runnable step : section.jointSteps) {
                if (step instanceof TileSchedule.BlockStep holding) {
                    holding.endBlock();
                }
            }
        }
        return sections.stream()
                .flatMap(section -> section.groups.stream())
                .mapToLong(Group::flops)
                .sum();
    }

    private void sweepTile(Section section, int firstWord) {
        for (Group group : section.groups) {
            group.findRows(allRows, firstWord, cache.length());
        }
        for (TableStacks ofTable : section.stacks) {
            ofTable.multiply(cache);
        }
        for (Group group : section.groups) {
            group.runSteps();
        }
        section.jointSteps.forEach(Runnable::run);
        for (TableStacks ofTable : section.stacks) {
            ofTable.accumulate(cache);
        }
    }
}
