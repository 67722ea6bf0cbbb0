package org.larkspur.coordinator.ledger;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.metrics.LongCounter;
import org.apache.ratis.metrics.MetricRegistries;
import org.apache.ratis.metrics.MetricRegistryInfo;
import org.apache.ratis.metrics.RatisMetricRegistry;
import org.apache.ratis.metrics.Timekeeper;
import org.apache.ratis.util.TimeDuration;

/** Ratis's metrics, as Micrometer meters named {@code ratis.*}. Ratis finds this class as a service. */
public final class RatisMeters extends MetricRegistries {
    private final Map<MetricRegistryInfo, Component> components = new ConcurrentHashMap<>();

    @Override
    public RatisMetricRegistry create(MetricRegistryInfo info) {
        return components.computeIfAbsent(info, _ -> new Component(info, new ConcurrentHashMap<>()));
    }

    @Override
    public boolean remove(MetricRegistryInfo info) {
        Component removed = components.remove(info);
        if (removed != null) {
            removed.meters().keySet().forEach(removed::remove);
        }
        return removed != null;
    }

    @Override
    public void clear() {
        components.keySet().forEach(this::remove);
    }

    @Override
    public Optional<RatisMetricRegistry> get(MetricRegistryInfo info) {
        return Optional.ofNullable(components.get(info));
    }

    @Override
    public Set<MetricRegistryInfo> getMetricRegistryInfos() {
        return Set.copyOf(components.keySet());
    }

    @Override
    public Collection<RatisMetricRegistry> getMetricRegistries() {
        return List.copyOf(components.values());
    }

    @Override
    public void addReporterRegistration(Consumer<RatisMetricRegistry> start, Consumer<RatisMetricRegistry> stop) {}

    @Override
    public void enableJmxReporter() {}

    @Override
    public void enableConsoleReporter(TimeDuration period) {}

    private record Component(MetricRegistryInfo info, Map<String, Meter> meters) implements RatisMetricRegistry {
        @Override
        public Timekeeper timer(String name) {
            Timer timer = (Timer) meters.computeIfAbsent(name, _ -> Metrics.timer(fullName(name), tags()));
            return () -> {
                Timer.Sample sample = Timer.start();
                return () -> sample.stop(timer);
            };
        }

        @Override
        public LongCounter counter(String name) {
            AtomicLong count = new AtomicLong();
            gauge(name, () -> count::get);
            return new Count(count);
        }

        @Override
        public <T> void gauge(String name, Supplier<Supplier<T>> source) {
            meters.computeIfAbsent(name, _ -> {
                Supplier<T> value = source.get();
                return Gauge.builder(fullName(name), () -> value.get() instanceof Number number ? number : null)
                        .tags(tags())
                        .register(Metrics.globalRegistry);
            });
        }

        @Override
        public boolean remove(String name) {
            Meter removed = meters.remove(name);
            return removed != null && Metrics.globalRegistry.remove(removed) != null;
        }

        @Override
        public MetricRegistryInfo getMetricRegistryInfo() {
            return info;
        }

        private String fullName(String name) {
            return "ratis." + info.getMetricsComponentName() + "." + name;
        }

        private Tags tags() {
            return Tags.of("member", info.getPrefix());
        }
    }

    private record Count(AtomicLong count) implements LongCounter {
        @Override
        public void inc(long amount) {
            count.addAndGet(amount);
        }

        @Override
        public void dec(long amount) {
            count.addAndGet(-amount);
        }

        @Override
        public long getCount() {
            return count.get();
        }
    }
}
