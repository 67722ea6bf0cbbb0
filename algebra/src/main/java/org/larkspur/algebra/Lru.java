package org.larkspur.algebra;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * A cache that forgets what was used longest ago. Unlike Caffeine it does so at once and in a known order, which a seed
 * needs to replay the bytes on a link. The newest entry always stays, however heavy. Not for several threads.
 */
public final class Lru<K, V> {
    private final LinkedHashMap<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);
    private final long mostWeight;
    private final ToLongFunction<V> weigher;
    private long weight;

    /** @param weigher must say the same of a value for as long as it is held */
    public Lru(long mostWeight, ToLongFunction<V> weigher) {
        this.mostWeight = mostWeight;
        this.weigher = weigher;
    }

    public Lru(int mostEntries) {
        this(mostEntries, _ -> 1);
    }

    /** Finding an entry counts as using it. */
    public Optional<V> find(K key) {
        return Optional.ofNullable(entries.get(key));
    }

    /** Returns the value. */
    public V keep(K key, V value) {
        V replaced = entries.put(key, value);
        weight += weigher.applyAsLong(value) - (replaced == null ? 0 : weigher.applyAsLong(replaced));
        while (weight > mostWeight && entries.size() > 1) {
            weight -= weigher.applyAsLong(entries.pollFirstEntry().getValue());
        }
        return value;
    }
}
