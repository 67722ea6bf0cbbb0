package org.larkspur.site.scan;

/**
 * A consumer whose pass can be taken shard by shard in other processes. Each makes a shard consumer from its {@link ShardPlan}, and what the
 * shard consumers find is added up here, so that the gate judges the site's total as if this consumer had scanned all the rows.
 *
 * <p>Plans and findings are copied field by field, except for transient fields. They may hold tables, expressions,
 * records, arrays, collections and evidence, but no lambda and no native memory.
 *
 * @param <F> the findings: sums and evidence of some rows, which no gate has seen
 */
public interface Shardable<F> extends ScanConsumer {
    /** What the consumer is to do, as plain data. */
    interface ShardPlan<F> {
        Shardable<F> consumer(Request request);
    }

    /** Asked before the pass. */
    ShardPlan<F> shardPlan();

    /** Asked of a shard consumer after its pass. */
    F findings();

    /** Adds a shard consumer's findings. It is called once for each shard, in order, and in place of the pass. */
    void absorb(F findings);

    /** Whether the consumer is likely to be {@link #satisfied} long before a pass is over. */
    default boolean brief() {
        return false;
    }
}
