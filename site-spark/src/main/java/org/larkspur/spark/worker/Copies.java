package org.larkspur.spark.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.larkspur.spark.wire.Call;
import org.larkspur.spark.wire.Desk;
import org.larkspur.spark.wire.Parcels;
import org.larkspur.spark.wire.TableCard;

/** A worker's disk. Versions that hold the same table share its copy. */
final class Copies {
    private static final String SUFFIX = ".blocks";

    private final Path folder;
    private final Desk gateway;
    private final Map<String, TableCopy> tables = new HashMap<>();
    private final Map<DataVersion, List<TableCopy>> versions = new HashMap<>();

    Copies(Path folder, Desk gateway) {
        this.folder = folder;
        this.gateway = gateway;
    }

    /** A version's tables, with that shard of each on the disk unless the caller gave up. */
    Snapshot stock(DataVersion version, Shard shard, BooleanSupplier abandoned) throws IOException {
        Map<DatasetName, Table> byName = new HashMap<>();
        for (TableCopy table : tablesOf(version)) {
            table.stock(shard, abandoned);
            byName.put(table.holding().dataset(), table);
        }
        return new Snapshot(version, byName);
    }

    /** A lap that still reads a deleted table keeps its mapping. */
    synchronized void keepOnly(Set<String> digests) throws IOException {
        tables.values().removeIf(table -> !digests.contains(table.digest()));
        versions.values().removeIf(copies -> !tables.values().containsAll(copies));
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                if (name.endsWith(SUFFIX) && !digests.contains(name.substring(0, name.length() - SUFFIX.length()))) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }

    private synchronized List<TableCopy> tablesOf(DataVersion version) throws IOException {
        List<TableCopy> known = versions.get(version);
        if (known != null && known.stream().allMatch(TableCopy::inPlace)) {
            return known;
        }
        List<TableCopy> copies = new ArrayList<>();
        for (TableCard card :
                Parcels.unpack(gateway.answer(Parcels.pack(new Call.Describe(version))), TableCard[].class)) {
            // Two datasets can have the same content. They then share a file, but each keeps its name.
            String key = card.digest() + "/" + card.holding().dataset();
            if (!tables.containsKey(key) || !tables.get(key).inPlace()) {
                tables.put(key, new TableCopy(card, folder.resolve(card.digest() + SUFFIX), gateway));
            }
            copies.add(tables.get(key));
        }
        versions.put(version, copies);
        return copies;
    }
}
