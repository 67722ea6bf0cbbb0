package org.larkspur.site.scan;

/** One instruction of a {@link RowProgram}, bound to one accumulator's registers. A register holds a tile's rows, row-major. */
interface Step {
    void run(Tile tile);

    /** Has the step run on every tile, sharing with other consumers what it can. */
    default void join(TileSchedule schedule) {
        schedule.add(this);
    }

    /** The pass is over. Accumulators finish one after another. */
    default void finish() {}

    /** A step before it has registers. */
    interface Unbound {
        Step bind(double[][] registers);
    }
}
