package org.larkspur.site.moments;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;

/** A cache in which the first to ask for a missing value builds it, and all who ask meanwhile wait for that build. */
final class SharedBuilds<K, V> {
    private record Build<V>(CompletableFuture<V> value, AtomicInteger askers) {}

    private final Cache<K, V> built;
    private final Map<K, Build<V>> underWay = new ConcurrentHashMap<>();

    SharedBuilds(long budgetBytes, ToIntFunction<V> bytes) {
        this.built = Caffeine.newBuilder()
                .maximumWeight(budgetBytes)
                .<K, V>weigher((_, value) -> bytes.applyAsInt(value))
                .executor(Runnable::run)
                .build();
    }

    Optional<V> ready(K key) {
        return Optional.ofNullable(built.getIfPresent(key));
    }

    void forget(K key) {
        built.invalidate(key);
    }

    /**
     * Blocks until the value is there. A failure reaches all who waited, and is not kept.
     *
     * @param builder is told, whenever it likes, how many are waiting
     */
    V get(K key, Function<IntSupplier, V> builder) {
        Build<V> mine = new Build<>(new CompletableFuture<>(), new AtomicInteger(1));
        Build<V> other = underWay.putIfAbsent(key, mine);
        if (other != null) {
            other.askers().incrementAndGet();
            return other.value().join();
        }
        try {
            V value = built.getIfPresent(key);
            if (value == null) {
                value = builder.apply(mine.askers()::get);
                built.put(key, value);
            }
            mine.value().complete(value);
            return value;
        } catch (RuntimeException | Error e) {
            mine.value().completeExceptionally(e);
            throw e;
        } finally {
            underWay.remove(key);
        }
    }
}
