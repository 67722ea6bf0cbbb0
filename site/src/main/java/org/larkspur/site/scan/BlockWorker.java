package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.store.Table;

/**
 * One thread's work on one block, tile by tile. While a tile is in the cache, all the consumers' products are taken, then
 * their steps run, and then their sums are taken.
 */
final class BlockWorker implements AutoCloseable {
    /** Which cohorts share their products depends on their rows, and those may change along the table. */
    private static final int BLOCKS_PER_ARRANGEMENT = 32;

    private final ScanMeter meter;
    private final TileCache cache = new TileCache();
    private final Tile allRows = new Tile(cache);
    private final List<Tile> tiles = new ArrayList<>();
    private final List<Group> groups = new ArrayList<>();
    private List<TableStacks> stacks = List.of();
    private List<ScanTask.Slot> arranged = List.of();
    private int blocksSinceArranged;
    private boolean showsRate;

    BlockWorker(ScanMeter meter) {
        this.meter = meter;
    }

    void sweep(int block, List<ScanTask.Slot> slots) {
        long start = System.nanoTime();
        ScanTask any = slots.getFirst().task();
        List<ScanTask.Slot> active = open(slots);
        cache.startBlock(block);
        try {
            if (++blocksSinceArranged == BLOCKS_PER_ARRANGEMENT || !active.equals(arranged)) {
                arrange(active);
            }
            long flops = sweepTiles((long) block * Table.BLOCK_ROWS, any.cohort.rows());
            meter.swept(any.blocks(), showsRate ? flops : 0, System.nanoTime() - start - cache.copyNanos());

        } catch (RuntimeException | Error e) {
            active.forEach(slot -> slot.task().fail(e));
            forgetConsumers();
        }
        cache.endBlock(meter);
    }

    /** Lets go of the last consumers, whose memory is given back when their passes end. */
    void forgetConsumers() {
        groups.clear();
        stacks = List.of();
        arranged = List.of();
        blocksSinceArranged = 0;
    }

    @Override
    public void close() {
        cache.close();
    }

    /** The slots of the tasks that want this block, each with its lane. */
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
        Map<CohortName, List<ScanTask.Slot>> byCohort = new LinkedHashMap<>();
        for (ScanTask.Slot slot : slots) {
            byCohort.computeIfAbsent(slot.task().cohort, _ -> new ArrayList<>()).add(slot);
        }
        Map<Table, TableStacks> byTable = new IdentityHashMap<>(4);
        for (List<ScanTask.Slot> ofCohort : byCohort.values()) {
            if (groups.size() == tiles.size()) {
                tiles.add(new Tile(cache));
            }
            groups.add(new Group(ofCohort, tiles.get(groups.size()), byTable));
        }
        stacks = List.copyOf(byTable.values());
        arranged = slots;
        showsRate = slots.stream().anyMatch(slot -> slot.task().countsFlopsExactly);
    }

    /** Returns the arithmetic that it took. */
    private long sweepTiles(long firstRow, long tableRows) {
        int rows = (int) Math.min(Table.BLOCK_ROWS, tableRows - firstRow);
        groups.forEach(Group::startBlock);
        for (int first = 0; first < rows; first += Tile.ROWS) {
            cache.startTile(first, Math.min(Tile.ROWS, rows - first));
            sweepTile((int) ((firstRow + first) / Long.SIZE));
        }
        return groups.stream().mapToLong(Group::flops).sum();
    }

    private void sweepTile(int firstWord) {
        for (Group group : groups) {
            group.findRows(allRows, firstWord, cache.length());
        }
        for (TableStacks ofTable : stacks) {
            ofTable.multiply(cache);
        }
        for (Group group : groups) {
            group.runSteps();
        }
        for (TableStacks ofTable : stacks) {
            ofTable.accumulate();
        }
    }
}
