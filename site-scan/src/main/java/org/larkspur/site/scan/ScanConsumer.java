package org.larkspur.site.scan;

import java.util.Optional;

/** Something that looks once at every row of a cohort, on several threads and in no particular order. */
public interface ScanConsumer {
    /** The arithmetic for each of the cohort's rows, which is the service that its job is charged for. */
    long flopsPerRow();

    /** Whether that is exactly what it does, and not only a bound. Only then does it show how fast the site multiplies. */
    default boolean countsFlopsExactly() {
        return false;
    }

    /** The memory that one accumulator holds, by which consumers wait their turn. */
    long bytesPerAccumulator();

    /** The memory that its accumulators have in common. None of it may be allocated before the first of them is. */
    default long sharedBytes() {
        return 0;
    }

    /** What a thread holds outside the heap to show it a tile. Read it only. */
    default BufferNeeds footprint() {
        return new BufferNeeds();
    }

    /** Consumers that name the same table here are taken together on each tile, while its rows are in the cache. */
    default Optional<DerivedTable> derivedTable() {
        return Optional.empty();
    }

    /** Called once by each thread that comes to work for this consumer. */
    Accumulator newAccumulator();

    /** Whether the consumer has seen enough, and may leave before the pass is over. */
    default boolean satisfied() {
        return false;
    }

    /** One thread's share of a pass. */
    interface Accumulator {
        /** States what is to be done on each tile. It is asked again whenever the set of consumers on its thread changes. */
        void join(TileSchedule schedule);

        /** The pass is over. Accumulators finish one after another, so they may merge without a lock. */
        default void finish() {}
    }

    /** An accumulator that stacks nothing with other consumers. */
    interface Visitor extends Accumulator {
        /** Never called with a tile of no rows. */
        void visit(Tile tile);

        @Override
        default void join(TileSchedule schedule) {
            schedule.add(this::visit);
        }
    }
}
