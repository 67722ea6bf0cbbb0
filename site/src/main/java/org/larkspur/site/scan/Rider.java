package org.larkspur.site.scan;

/** Something that looks once at every row of a cohort, on several threads and in no particular order. */
public interface Rider {
    /** The arithmetic for each of the cohort's rows, by which cheap riders board first. */
    long flopsPerRow();

    /** The memory that one lane holds, by which riders wait their turn. */
    long bytesPerLane();

    /** Called once by each thread that comes to work for this rider. */
    Lane newLane();

    /** Whether the rider has seen enough, and may leave before the lap is over. */
    default boolean satisfied() {
        return false;
    }

    /** One thread's share of a lap. For each tile, every lane of a cohort takes one step before any takes the next. */
    interface Lane {
        /** Asks for the products that {@link #visit} will need, so that they are stacked with other riders'. */
        default void prepare(Tile tile) {}

        /** Never called with a tile of no rows. */
        void visit(Tile tile);

        /** The sums that {@link #visit} asked of the tile are ready. */
        default void complete(Tile tile) {}

        /** The lap is over. Lanes finish one after another, so they may merge without a lock. */
        default void finish() {}
    }
}
