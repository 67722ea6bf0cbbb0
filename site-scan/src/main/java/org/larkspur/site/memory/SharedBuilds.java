package org.larkspur.site.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** A cache in which the first to ask for a missing value builds it, and all who ask meanwhile wait for that build. */
public final class SharedBuilds<K, V> {
    private record Build<V>(CompletableFuture<V> value, Queue<BooleanSupplier> askers) {
        int wanted() {
            return (int) askers.stream()
                    .filter(cancelled -> !cancelled.getAsBoolean())
                    .count();
        }
    }

    private final Quota budget;
    private final ToIntFunction<V> bytes;
    private final BooleanSupplier yielding;
    private final Cache<K, V> built;
    private final Map<K, Build<V>> underWay = new ConcurrentHashMap<>();

    public SharedBuilds(Quota budget, ToIntFunction<V> bytes) {
        this(budget, budget.limit(), bytes, () -> false);
    }

    /** @param yielding drops something less useful that has the same budget, and says whether there was any */
    public SharedBuilds(Quota budget, long mostBytes, ToIntFunction<V> bytes, BooleanSupplier yielding) {
        this.yielding = yielding;
        this.budget = budget;
        this.bytes = bytes;
        this.built = Caffeine.newBuilder()
                .maximumWeight(mostBytes)
                .<K, V>weigher((_, value) -> bytes.applyAsInt(value))
                .removalListener((_, value, _) -> budget.giveBack(bytes.applyAsInt(value)))
                .executor(Runnable::run)
                .build();
        budget.onErasure(this::forgetAll);
    }

    /** A build that is under way still reaches those who wait for it, but is not kept. */
    private synchronized void forgetAll() {
        underWay.clear();
        built.invalidateAll();
    }

    public Optional<V> ready(K key) {
        return Optional.ofNullable(built.getIfPresent(key));
    }

    public void forget(K key) {
        built.invalidate(key);
    }

    /**
     * Blocks until the value is there. A failure reaches all who waited, and is not kept. If a build is cancelled, one
     * who still wants the value begins it again.
     *
     * @param builder can ask at any time how many of those who wait have not been cancelled
     */
    public V get(K key, BooleanSupplier cancelled, Function<IntSupplier, V> builder) {
        while (true) {
            Build<V> mine = new Build<>(new CompletableFuture<>(), new ConcurrentLinkedQueue<>(List.of(cancelled)));
            Build<V> other = underWay.putIfAbsent(key, mine);
            if (other == null) {
                return build(key, mine, builder);
            }
            other.askers().add(cancelled);
            try {
                return other.value().join();
            } catch (CancellationException e) {
                if (cancelled.getAsBoolean()) {
                    throw e;
                }
            }
        }
    }

    /** The least wanted values make room. If other work holds it all, the value only goes to those who wait now. */
    public synchronized void keep(K key, V value) {
        int size = bytes.applyAsInt(value);
        while (!budget.tryTake(size)) {
            if (!yielding.getAsBoolean() && !dropsColdest()) {
                return;
            }
        }
        built.put(key, value);
    }

    /** Says whether there was one of those. */
    public boolean dropsOne(Predicate<K> unwanted) {
        Optional<K> key = built.asMap().keySet().stream().filter(unwanted).findAny();
        key.ifPresent(built::invalidate);
        return key.isPresent();
    }

    public boolean dropsColdest() {
        Set<K> coldest = built.policy().eviction().orElseThrow().coldest(1).keySet();
        built.invalidateAll(coldest);
        return !coldest.isEmpty();
    }

    private synchronized void keepUnlessForgotten(K key, Build<V> build, V value) {
        if (build.equals(underWay.get(key))) {
            keep(key, value);
        }
    }

    private V build(K key, Build<V> build, Function<IntSupplier, V> builder) {
        try {
            V value = built.getIfPresent(key);
            if (value == null) {
                value = builder.apply(build::wanted);
                keepUnlessForgotten(key, build, value);
            }
            underWay.remove(key, build);
            build.value().complete(value);
            return value;
        } catch (RuntimeException | Error e) {
            underWay.remove(key, build);
            build.value().completeExceptionally(e);
            throw e;
        }
    }
}
