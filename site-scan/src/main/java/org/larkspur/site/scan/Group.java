package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** The consumers of one cohort, on one thread. A consumer's failure ends its own task only. */
final class Group {
    private static final Step DROPPED = _ -> {};

    private final Tile tile;
    private final Step[] steps;
    private final ScanTask[] owners;
    private final List<ScanTask.Slot> surveying;

    /** Null if every consumer still has to find the cohort's rows. */
    private final Membership known;

    private final long[] bits = new long[Tile.WORDS];
    private final long flopsPerRow;
    private int rowsSoFar;

    Group(
            List<ScanTask.Slot> slots,
            Tile tile,
            Map<PanelSource, TableStacks> stacks,
            Map<Class<?>, Runnable> jointSteps) {
        this.tile = tile;
        TileSchedule schedule = new TileSchedule(tile, stacks, jointSteps);
        List<ScanTask> ownerOfStep = new ArrayList<>();
        for (ScanTask.Slot slot : slots) {
            slot.accumulator().join(schedule);
            ownerOfStep.addAll(Collections.nCopies(schedule.steps().size() - ownerOfStep.size(), slot.task()));
        }
        steps = schedule.steps().toArray(Step[]::new);
        owners = ownerOfStep.toArray(ScanTask[]::new);
        surveying = slots.stream().filter(slot -> slot.surveyor() != null).toList();
        known = slots.stream()
                .filter(slot -> slot.surveyor() == null)
                .map(slot -> slot.task().membership)
                .findFirst()
                .orElse(null);
        flopsPerRow = slots.stream().mapToLong(slot -> slot.task().flopsPerRow).sum();
    }

    void startBlock() {
        rowsSoFar = 0;
    }

    /** The arithmetic done since the block began. */
    long flops() {
        return flopsPerRow * rowsSoFar;
    }

    /** Gives the tile the cohort's rows. Each survey must see every tile. */
    void findRows(Tile allRows, int firstWord, int length) {
        Arrays.fill(bits, 0);
        for (int i = 0; i < surveying.size(); i++) {
            survey(surveying.get(i), allRows, firstWord);
        }
        if (known != null) {
            known.bitsOf(firstWord, length, bits);
        }
        tile.select(bits, rowsSoFar);
        rowsSoFar += tile.count();
    }

    /** A survey sets the bits only once nothing can fail any more. */
    private void survey(ScanTask.Slot slot, Tile allRows, int firstWord) {
        try {
            if (!slot.task().failed()) {
                allRows.selectAll();
                allRows.showTo(slot.task());
                slot.surveyor().survey(allRows, firstWord, bits);
            }
        } catch (RuntimeException | Error e) {
            drop(slot.task(), e);
        }
        allRows.showTo(null);
    }

    void runSteps() {
        if (tile.count() == 0) {
            return;
        }
        for (int i = 0; i < steps.length; i++) {
            try {
                if (steps[i] != DROPPED) {
                    tile.showTo(owners[i]);
                    tile.checkCancelled();
                    steps[i].run(tile);
                }
            } catch (RuntimeException | Error e) {
                drop(owners[i], e);
            }
        }
        tile.showTo(null);
    }

    /** Its products and sums go on until the block ends, in arrays that nobody will read. */
    private void drop(ScanTask task, Throwable cause) {
        task.fail(cause);
        for (int i = 0; i < steps.length; i++) {
            if (owners[i] == task) {
                steps[i] = DROPPED;
            }
        }
    }
}
