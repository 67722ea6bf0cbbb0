package org.larkspur.site.scan;

/**
 * A rider whose lap can be taken shard by shard in other processes. Each makes a deputy from its errand, and what the
 * deputies find is added up here, so that the gate judges the site's total as if this rider had ridden itself.
 *
 * <p>Errands and findings are copied field by field, except for transient fields. They may hold tables, expressions,
 * records, arrays, collections and evidence, but no lambda and no native memory.
 *
 * @param <F> the findings: sums and evidence of some rows, which no gate has seen
 */
public interface Divisible<F> extends Rider {
    /** What the rider is to do, as plain data. */
    interface Errand<F> {
        Divisible<F> rider(Request request);
    }

    /** Asked before the lap. */
    Errand<F> errand();

    /** Asked of a deputy after its lap. */
    F findings();

    /** Adds a deputy's findings. It is called once for each shard, in order, and in place of the lap. */
    void absorb(F findings);

    /** Whether the rider is likely to be {@link #satisfied} long before a lap is over. */
    default boolean brief() {
        return false;
    }
}
