package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.larkspur.site.memory.CohortName;

/** One rider's lap. The counts of blocks and the seats' occupancy are guarded by the scan's lock. */
final class Ride {
    final Request request;
    final CohortName cohort;
    final Membership membership;
    final long flopsPerRow;
    final boolean countsFlopsExactly;
    final CompletableFuture<Lap> done = new CompletableFuture<>();

    private final Rider rider;
    private final Seat[] seats;
    private final long bytesPerLane;
    private int blocksToGo;
    private int occupied;
    private volatile boolean cutShort;
    private volatile Throwable failure;

    /** Where one thread at a time works for the rider. */
    final class Seat {
        private boolean taken;
        private Rider.Lane lane;
        private CohortSurvey.Surveyor surveyor;

        Ride ride() {
            return Ride.this;
        }

        /** Makes the lane on its first use, outside the scan's lock. */
        void open() {
            if (lane == null) {
                surveyor =
                        membership.survey().map(survey -> survey.new Surveyor()).orElse(null);
                lane = rider.newLane();
            }
        }

        Rider.Lane lane() {
            return lane;
        }

        /** Null if the cohort's rows are known. */
        CohortSurvey.Surveyor surveyor() {
            return surveyor;
        }
    }

    Ride(Request request, CohortName cohort, Membership membership, Rider rider, int threads) {
        this.request = request;
        this.cohort = cohort;
        this.membership = membership;
        this.rider = rider;
        Optional<RowProgram> filters = membership.survey().map(CohortSurvey::program);
        flopsPerRow = rider.flopsPerRow() + filters.map(RowProgram::flopsPerRow).orElse(0L);
        countsFlopsExactly = rider.countsFlopsExactly();
        bytesPerLane =
                rider.bytesPerLane() + filters.map(RowProgram::bytesPerFrame).orElse(0L);
        Boarding.checkLimits(flopsPerRow, bytesPerLane);
        seats = new Seat[Boarding.lanesFor(bytesPerLane, threads)];
        Arrays.setAll(seats, _ -> new Seat());
        blocksToGo = blocks();
    }

    int blocks() {
        return cohort.shard().blocks(cohort.rows());
    }

    long bytes() {
        return bytesPerLane * seats.length;
    }

    boolean hasFreeSeat() {
        return occupied < seats.length;
    }

    /** Takes a seat for the next block: the thread's own if it can, whose lane is still in its cache. */
    Seat sit(int thread) {
        int index = thread % seats.length;
        while (seats[index].taken) {
            index = (index + 1) % seats.length;
        }
        seats[index].taken = true;
        occupied++;
        blocksToGo = cutShort ? 0 : blocksToGo - 1;
        return seats[index];
    }

    boolean hasBlocksToGo() {
        return blocksToGo > 0;
    }

    /** Gives a seat up, and returns whether the lap is over. */
    boolean rise(Seat seat) {
        seat.taken = false;
        return --occupied == 0 && blocksToGo == 0;
    }

    /** Whether to work on a further block. Once the answer has been no, it stays no. */
    boolean goesOn() {
        if (request.cancelled()) {
            fail(new CancellationException());
        } else if (rider.satisfied()) {
            cutShort = true;
        }
        return !cutShort;
    }

    boolean failed() {
        return failure != null;
    }

    void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
        cutShort = true;
    }

    /** Merges the lanes and tells the rider's owner. No thread reads the tables for this ride any more. */
    void finish() {
        Lap lap = null;
        try {
            if (failure == null) {
                finishLanes();
                lap = membership.conclude(!cutShort);
            }
        } catch (RuntimeException | Error e) {
            fail(e);
        }
        Arrays.fill(seats, null);
        membership.release();
        if (failure == null) {
            done.complete(lap);
        } else {
            done.completeExceptionally(failure);
        }
    }

    private void finishLanes() {
        for (Seat seat : seats) {
            if (seat.surveyor != null) {
                seat.surveyor.finish();
            }
            if (seat.lane != null) {
                seat.lane.finish();
            }
        }
    }
}
