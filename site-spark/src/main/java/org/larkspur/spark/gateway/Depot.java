package org.larkspur.spark.gateway;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.StoredTable;
import org.larkspur.spark.wire.Call;
import org.larkspur.spark.wire.Desk;
import org.larkspur.spark.wire.Orders;
import org.larkspur.spark.wire.Parcels;
import org.larkspur.spark.wire.TableCard;

/** Answers the workers' calls. The gateway's store is the master copy, of which their disks are only a cache. */
final class Depot implements Desk {
    private final SiteStore store;
    private final Roster roster;
    private final Guests guests;

    /** The versions that workers may hold. Their blocks may be read only under a pin. */
    private final Map<DataVersion, List<StoredTable>> versions = new ConcurrentHashMap<>();

    private final AtomicLong fetchedBytes = new AtomicLong();

    Depot(SiteStore store, Roster roster, Guests guests) {
        this.store = store;
        this.roster = roster;
        this.guests = guests;
    }

    @Override
    public byte[] answer(byte[] parcel) throws IOException {
        return switch (Parcels.unpack(parcel, Call.class)) {
            case Call.Pulse pulse -> Parcels.pack(ordersFor(pulse));
            case Call.Describe(DataVersion version) -> Parcels.pack(describe(version));
            case Call.Fetch(String digest, int block) -> fetch(digest, block);
        };
    }

    long fetchedBytes() {
        return fetchedBytes.get();
    }

    private Orders ordersFor(Call.Pulse pulse) {
        Snapshot current = store.current();
        remember(current);
        versions.keySet().removeIf(version -> !isHeld(version));
        Set<String> digests = versions.values().stream()
                .flatMap(List::stream)
                .map(StoredTable::digest)
                .collect(Collectors.toSet());
        return new Orders(current.version(), roster.hear(pulse), digests, guests.departedAmong(pulse.guests()));
    }

    private boolean isHeld(DataVersion version) {
        Optional<Pin> pin = store.pin(version);
        pin.ifPresent(Pin::close);
        return pin.isPresent();
    }

    private TableCard[] describe(DataVersion version) throws IOException {
        try (Pin pin = store.pin(version).orElseThrow(() -> new IOException("version " + version + " is gone"))) {
            return remember(pin.snapshot()).stream().map(TableCard::of).toArray(TableCard[]::new);
        }
    }

    private byte[] fetch(String digest, int block) throws IOException {
        for (DataVersion version : versions.keySet()) {
            try (Pin pin = store.pin(version).orElse(null)) {
                for (StoredTable table : pin == null ? List.<StoredTable>of() : remember(pin.snapshot())) {
                    if (table.digest().equals(digest)) {
                        byte[] bytes = table.block(block).toArray(ValueLayout.JAVA_BYTE);
                        fetchedBytes.addAndGet(bytes.length);
                        return bytes;
                    }
                }
            }
        }
        throw new IOException("no version holds that table");
    }

    private List<StoredTable> remember(Snapshot snapshot) {
        List<StoredTable> tables =
                snapshot.tables().values().stream().map(StoredTable.class::cast).toList();
        versions.put(snapshot.version(), tables);
        return tables;
    }
}
