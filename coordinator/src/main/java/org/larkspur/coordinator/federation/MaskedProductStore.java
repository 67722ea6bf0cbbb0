package org.larkspur.coordinator.federation;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.codec.MomentTables;

/**
 * The masked products that have been built, in the ledger and in memory. The register cannot forget a key, so they are
 * kept in numbered places, which those used longest ago give up.
 */
final class MaskedProductStore {
    private static final String PREFIX = "masked/";

    private record Stored(int place, MomentTable table, int bytes) {}

    private final SiteRegister register;
    private final long mostBytes;
    private final LinkedHashMap<Lineage, Stored> products = new LinkedHashMap<>(16, 0.75f, true);
    private final BitSet taken = new BitSet();
    private long bytes;

    MaskedProductStore(SiteRegister register, long mostBytes) {
        this.register = register;
        this.mostBytes = mostBytes;
    }

    /** Takes over what earlier leaders built. */
    synchronized void load() {
        products.clear();
        taken.clear();
        bytes = 0;
        register.withPrefix(PREFIX).forEach((key, value) -> {
            if (value.length > 0) {
                Wire.Product product = Messages.parse(Wire.Product.getDefaultInstance(), ByteString.copyFrom(value));
                int place = Integer.parseInt(key.substring(PREFIX.length()));
                add(
                        Identifiers.decode(product.getName()),
                        new Stored(place, MomentTables.decode(product.getTable()), value.length));
            }
        });
    }

    synchronized Optional<MomentTable> find(Lineage name) {
        return Optional.ofNullable(products.get(name)).map(Stored::table);
    }

    /** The future completes once the product is durable. */
    synchronized CompletableFuture<Void> put(Lineage name, MomentTable table) {
        byte[] value = Wire.Product.newBuilder()
                .setName(Identifiers.encode(name))
                .setTable(MomentTables.encode(table).toByteString())
                .build()
                .toByteArray();
        while (!products.isEmpty() && bytes + value.length > mostBytes) {
            Stored oldest = products.pollFirstEntry().getValue();
            taken.clear(oldest.place);
            bytes -= oldest.bytes;
            var _ = register.put(PREFIX + oldest.place, new byte[0]);
        }
        add(name, new Stored(taken.nextClearBit(0), table, value.length));
        return register.put(PREFIX + products.get(name).place, value);
    }

    private void add(Lineage name, Stored stored) {
        if (products.putIfAbsent(name, stored) == null) {
            taken.set(stored.place);
            bytes += stored.bytes;
        }
    }
}
