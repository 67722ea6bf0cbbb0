package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.store.Table;

/** One thread's work on one block: tile by tile, and within a tile cohort by cohort, while the rows are in its cache. */
final class Sweeper implements AutoCloseable {
    /** With more cohorts than this, nearly every row is wanted by one of them. */
    private static final int FEW_COHORTS = 2;

    private final ScanMeter meter;
    private final TileCache cache = new TileCache();
    private final Tile allRows = new Tile(cache);
    private final List<Tile> tiles = new ArrayList<>();
    private final Carpool carpool = new Carpool(cache);
    private final long[] bits = new long[Tile.WORDS];

    /** The riders of one cohort. */
    private static final class Group {
        final List<Ride.Seat> seats = new ArrayList<>();
        Tile tile;
        long flopsPerRow;
        int rowsSoFar;

        void fail(Throwable cause) {
            seats.forEach(seat -> seat.ride().fail(cause));
        }
    }

    Sweeper(ScanMeter meter) {
        this.meter = meter;
    }

    /** A rider's failure ends its own ride only. */
    void sweep(int block, List<Ride.Seat> seats) {
        long start = System.nanoTime();
        Collection<Group> groups = group(seats);
        Ride any = seats.getFirst().ride();
        long firstRow = (long) block * Table.BLOCK_ROWS;
        int rows = (int) Math.min(Table.BLOCK_ROWS, any.cohort.rows() - firstRow);
        cache.startBlock(block, groups.size() > FEW_COHORTS);
        for (int first = 0; first < rows; first += Tile.ROWS) {
            cache.startTile(first, Math.min(Tile.ROWS, rows - first));
            sweepTile(groups, (int) ((firstRow + first) / Long.SIZE));
        }
        long flops = 0;
        for (Group group : groups) {
            flops += group.flopsPerRow * group.rowsSoFar;
        }
        meter.swept(any.blocks(), flops, System.nanoTime() - start - cache.copyNanos());
        cache.endBlock(meter);
    }

    @Override
    public void close() {
        cache.close();
    }

    private Collection<Group> group(List<Ride.Seat> seats) {
        Map<CohortName, Group> groups = new LinkedHashMap<>();
        for (Ride.Seat seat : seats) {
            try {
                if (seat.ride().goesOn()) {
                    seat.open();
                    Group group = groups.computeIfAbsent(seat.ride().cohort, _ -> new Group());
                    group.seats.add(seat);
                    group.flopsPerRow += seat.ride().flopsPerRow;
                }
            } catch (RuntimeException | Error e) {
                seat.ride().fail(e);
            }
        }
        int index = 0;
        for (Group group : groups.values()) {
            if (index == tiles.size()) {
                tiles.add(new Tile(cache));
            }
            group.tile = tiles.get(index++);
        }
        return groups.values();
    }

    /** A cohort with a tall stack is dealt with at once. The others wait, to share their sweeps. */
    private void sweepTile(Collection<Group> groups, int firstWord) {
        List<Group> waiting = new ArrayList<>();
        for (Group group : groups) {
            try {
                if (!prepare(group, firstWord)) {
                    continue;
                }
            } catch (RuntimeException | Error e) {
                group.fail(e);
                continue;
            }
            if (Carpool.hasRoom(group.tile)) {
                waiting.add(group);
            } else {
                visit(List.of(group));
            }
        }
        waiting.sort(Comparator.comparingInt(group -> -group.tile.count()));
        visit(waiting);
    }

    /** Returns whether the cohort has rows in this tile. */
    private boolean prepare(Group group, int firstWord) {
        if (!findRows(group, firstWord)) {
            return false;
        }
        group.tile.select(bits, group.rowsSoFar);
        group.rowsSoFar += group.tile.count();
        if (group.tile.count() > 0) {
            forEachLane(group, Rider.Lane::prepare);
        }
        return group.tile.count() > 0;
    }

    private void visit(List<Group> groups) {
        List<Tile> theirTiles = new ArrayList<>(groups.size());
        groups.forEach(group -> theirTiles.add(group.tile));
        try {
            carpool.multiply(theirTiles);
            groups.forEach(group -> forEachLane(group, Rider.Lane::visit));
            carpool.accumulate(theirTiles);
            groups.forEach(group -> forEachLane(group, Rider.Lane::complete));
        } catch (RuntimeException | Error e) {
            groups.forEach(group -> group.fail(e));
        }
    }

    /** Sets the bits of the cohort's rows, unless every ride of the group has failed. Each survey must see every tile. */
    private boolean findRows(Group group, int firstWord) {
        boolean found = false;
        for (Ride.Seat seat : group.seats) {
            if (seat.ride().failed()) {
                continue;
            }
            if (seat.surveyor() != null) {
                found |= survey(seat, firstWord);
            } else if (!found) {
                seat.ride().membership.bitsOf(firstWord, cache.length(), bits);
                found = true;
            }
        }
        return found;
    }

    private boolean survey(Ride.Seat seat, int firstWord) {
        try {
            allRows.selectAll();
            seat.surveyor().survey(allRows, firstWord, bits);
            return true;
        } catch (RuntimeException e) {
            seat.ride().fail(e);
            return false;
        }
    }

    private void forEachLane(Group group, BiConsumer<Rider.Lane, Tile> action) {
        for (int i = 0; i < group.seats.size(); i++) {
            Ride.Seat seat = group.seats.get(i);
            try {
                if (!seat.ride().failed()) {
                    action.accept(seat.lane(), group.tile);
                }
            } catch (RuntimeException e) {
                seat.ride().fail(e);
            }
        }
    }
}
