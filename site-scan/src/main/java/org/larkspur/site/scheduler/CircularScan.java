package org.larkspur.site.scheduler;

import java.util.ArrayList;
import java.util.List;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.ScanTask;
import org.larkspur.site.scheduler.SharingPolicy.Lane;

/** One reader of a table: its consumers, and the block that they will see next. It is guarded by the scan's lock. */
final class CircularScan {
    /** Consumers share a pass while their footprints together are within this, or are little more than the newcomer's own. */
    private static final long MOST_BYTES_SHARED = 32L << 20;

    private final Lane lane;
    private final List<ScheduledPass> passes = new ArrayList<>();
    /** Of all the passes. Null if one has left since it was worked out. */
    private BufferNeeds footprint;

    private int next;

    /** One block, the passes that are to see it, and a slot of each. */
    record Turn(Lane lane, int block, List<ScheduledPass> passes, List<ScanTask.Slot> slots) {
        long cost() {
            return passes.stream().mapToLong(pass -> pass.place().cost()).sum();
        }
    }

    CircularScan(Lane lane) {
        this.lane = lane;
    }

    Lane lane() {
        return lane;
    }

    int size() {
        return passes.size();
    }

    boolean isEmpty() {
        return passes.isEmpty();
    }

    /** If so, it has only one pass. */
    boolean isCostly() {
        return passes.getFirst().isCostly();
    }

    BufferNeeds footprint() {
        if (footprint == null) {
            footprint = new BufferNeeds();
            passes.forEach(pass -> footprint.addAll(pass.task().footprint));
        }
        return footprint;
    }

    /** @param mostBytes the largest footprint that a thread can hold */
    boolean accepts(ScheduledPass pass, long mostBytes) {
        if (lane != pass.place().lane() || isCostly() || pass.isCostly()) {
            return false;
        }
        BufferNeeds own = pass.task().footprint;
        BufferNeeds together = new BufferNeeds();
        together.addAll(footprint());
        together.addAll(own);
        return together.bytes() <= Math.min(mostBytes, Math.max(MOST_BYTES_SHARED, own.bytes() * 5 / 4));
    }

    void add(ScheduledPass pass) {
        footprint().addAll(pass.task().footprint);
        passes.add(pass);
    }

    boolean hasFreeSlots() {
        for (ScheduledPass pass : passes) {
            if (!pass.task().hasFreeSlot()) {
                return false;
            }
        }
        return true;
    }

    Turn nextTurn(int thread) {
        ScanTask any = passes.getFirst().task();
        List<ScanTask.Slot> slots = new ArrayList<>(passes.size());
        for (ScheduledPass pass : passes) {
            slots.add(pass.task().takeSlot(thread));
        }
        Turn turn = new Turn(lane, any.firstBlock() + next, List.copyOf(passes), slots);
        next = (next + 1) % any.blocks();
        if (passes.removeIf(pass -> !pass.task().hasBlocksToGo())) {
            footprint = null;
        }
        return turn;
    }
}
