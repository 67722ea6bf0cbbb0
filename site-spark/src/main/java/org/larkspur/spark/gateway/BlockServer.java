package org.larkspur.spark.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.StoredTable;
import org.larkspur.spark.wire.GatewayCall;
import org.larkspur.spark.wire.GatewayEndpoint;
import org.larkspur.spark.wire.ObjectCodec;
import org.larkspur.spark.wire.ShardAssignment;
import org.larkspur.spark.wire.TableMetadata;

/** Answers the workers' calls. The gateway's store is the master copy, of which their disks are only a cache. */
final class BlockServer implements GatewayEndpoint {
    private final SiteStore store;
    private final WorkerRegistry registry;
    private final RemoteAttempts registrations;

    /** The versions that workers may hold. Their blocks may be read only under a pin. */
    private final Map<DataVersion, List<StoredTable>> versions = new ConcurrentHashMap<>();

    private final AtomicLong fetchedBytes = new AtomicLong();

    BlockServer(SiteStore store, WorkerRegistry registry, RemoteAttempts registrations) {
        this.store = store;
        this.registry = registry;
        this.registrations = registrations;
    }

    @Override
    public byte[] answer(byte[] payload) throws IOException {
        return switch (ObjectCodec.unpack(payload, GatewayCall.class)) {
            case GatewayCall.Heartbeat heartbeat -> ObjectCodec.pack(assignmentFor(heartbeat));
            case GatewayCall.Describe(DataVersion version) -> ObjectCodec.pack(describe(version));
            case GatewayCall.Fetch(String digest, int block) -> fetch(digest, block);
        };
    }

    long fetchedBytes() {
        return fetchedBytes.get();
    }

    private ShardAssignment assignmentFor(GatewayCall.Heartbeat heartbeat) {
        Snapshot current = store.current();
        remember(current);
        versions.keySet().removeIf(version -> !isHeld(version));
        // A repeat on a version that is merely kept fetches its blocks again.
        Set<String> digests = versions.entrySet().stream()
                .filter(version -> version.getKey().equals(current.version()) || store.isPinned(version.getKey()))
                .flatMap(version -> version.getValue().stream())
                .flatMap(table -> table.segments().stream())
                .map(StoredTable.Run::digest)
                .collect(Collectors.toSet());
        return new ShardAssignment(
                current.version(),
                registry.hear(heartbeat),
                digests,
                registrations.endedAmong(heartbeat.registrations()));
    }

    private boolean isHeld(DataVersion version) {
        Optional<Pin> pin = store.pin(version);
        pin.ifPresent(Pin::close);
        return pin.isPresent();
    }

    private TableMetadata[] describe(DataVersion version) throws IOException {
        try (Pin pin = store.pin(version).orElseThrow(() -> new IOException("version " + version + " is gone"))) {
            return remember(pin.snapshot()).stream()
                    .map(table ->
                            TableMetadata.of(table, pin.snapshot().keyHashes().containsValue(table)))
                    .toArray(TableMetadata[]::new);
        }
    }

    private byte[] fetch(String digest, int block) throws IOException {
        for (DataVersion version : versions.keySet()) {
            try (Pin pin = store.pin(version).orElse(null)) {
                for (StoredTable table : pin == null ? List.<StoredTable>of() : remember(pin.snapshot())) {
                    for (StoredTable.Run segment : table.segments()) {
                        if (segment.digest().equals(digest)) {
                            return bytesOf(table, segment.firstBlock() + block);
                        }
                    }
                }
            }
        }
        throw new IOException("no version holds that segment");
    }

    private byte[] bytesOf(StoredTable table, int block) throws IOException {
        try {
            byte[] bytes = table.block(block).toArray(ValueLayout.JAVA_BYTE);
            fetchedBytes.addAndGet(bytes.length);
            return bytes;
        } catch (UncheckedIOException corrupt) {
            throw corrupt.getCause();
        }
    }

    private List<StoredTable> remember(Snapshot snapshot) {
        List<StoredTable> tables = Stream.concat(
                        snapshot.tables().values().stream(), snapshot.keyHashes().values().stream())
                .map(StoredTable.class::cast)
                .toList();
        versions.put(snapshot.version(), tables);
        return tables;
    }
}
