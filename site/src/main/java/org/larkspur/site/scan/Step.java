package org.larkspur.site.scan;

/** One instruction of a {@link RowProgram}, bound to one lane's registers. A register holds a tile's rows, row-major. */
interface Step {
    /** Asks the tile for stacked products, before any step runs. */
    default void prepare(Tile tile) {}

    void run(Tile tile);

    /** The lap is over. Lanes finish one after another. */
    default void finish() {}

    /** A step before it has registers. */
    interface Unbound {
        Step bind(double[][] registers);
    }
}
