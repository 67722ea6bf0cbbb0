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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.Table;
import org.larkspur.spark.wire.GatewayCall;
import org.larkspur.spark.wire.GatewayEndpoint;
import org.larkspur.spark.wire.ObjectCodec;
import org.larkspur.spark.wire.TableMetadata;

/** A worker's disk. Versions that hold the same segment share its copy. */
final class BlockCache implements AutoCloseable {
    private static final String SUFFIX = ".blocks";

    private final Path folder;
    private final GatewayEndpoint gateway;
    private final DiskWatch disk;
    private final Map<String, BlockFile> files = new HashMap<>();
    private final Map<DataVersion, List<TableCopy>> versions = new HashMap<>();

    private final Map<DataVersion, List<TableMetadata>> keyHashes = new HashMap<>();

    BlockCache(Path folder, GatewayEndpoint gateway, DiskWatch disk) {
        this.disk = disk;
        this.folder = folder;
        this.gateway = gateway;
    }

    /** A version's tables, with that shard of each on the disk unless the caller gave up. */
    List<TableCopy> prefetch(DataVersion version, Shard shard, BooleanSupplier abandoned) throws IOException {
        List<TableCopy> tables = tablesOf(version);
        for (TableCopy table : tables) {
            table.prefetch(shard, abandoned);
        }
        return tables;
    }

    /** For a version that has been stocked. */
    synchronized Map<KeyDigest, Table> keyHashes(DataVersion version, Shard shard) {
        return keyHashes.getOrDefault(version, List.of()).stream()
                .collect(Collectors.toMap(
                        metadata -> metadata.holding().keys(), metadata -> new KeyHashCopy(metadata, this, shard)));
    }

    synchronized void keepOnly(Set<String> digests) throws IOException {
        for (String digest : List.copyOf(files.keySet())) {
            if (!digests.contains(digest)) {
                files.remove(digest).unmap();
            }
        }
        versions.values()
                .removeIf(tables -> !tables.stream()
                        .flatMap(table -> table.files().stream())
                        .allMatch(this::isKept));
        keyHashes.keySet().retainAll(versions.keySet());
        try (var _ = disk.begin();
                Stream<Path> listed = Files.list(Files.createDirectories(folder))) {
            for (Path file : listed.toList()) {
                String name = file.getFileName().toString();
                if (name.endsWith(SUFFIX) && !digests.contains(name.substring(0, name.length() - SUFFIX.length()))) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }

    private synchronized List<TableCopy> tablesOf(DataVersion version) throws IOException {
        List<TableCopy> known = versions.get(version);
        if (known != null && known.stream().allMatch(this::isCurrent)) {
            return known;
        }
        List<TableCopy> copies = new ArrayList<>();
        List<TableMetadata> hashes = new ArrayList<>();
        for (TableMetadata metadata : ObjectCodec.unpack(
                gateway.answer(ObjectCodec.pack(new GatewayCall.Describe(version))), TableMetadata[].class)) {
            if (metadata.holdsKeyHashes()) {
                hashes.add(metadata);
            } else {
                copies.add(copyOf(metadata));
            }
        }
        keyHashes.put(version, hashes);
        versions.put(version, copies);
        return copies;
    }

    private boolean isCurrent(TableCopy table) {
        return table.files().stream().allMatch(file -> isKept(file) && file.isOnDisk());
    }

    private boolean isKept(BlockFile file) {
        return files.get(file.digest()) == file;
    }

    synchronized TableCopy copyOf(TableMetadata table) throws IOException {
        List<BlockFile> ofTable = new ArrayList<>();
        for (TableMetadata.SegmentMetadata segment : table.segments()) {
            ofTable.add(fileFor(segment, table.holding().schema().size()));
        }
        return new TableCopy(table, ofTable);
    }

    private BlockFile fileFor(TableMetadata.SegmentMetadata metadata, int cols) throws IOException {
        BlockFile known = files.get(metadata.digest());
        if (known != null && known.isOnDisk()) {
            return known;
        } else if (known != null) {
            files.remove(metadata.digest()).unmap();
        }
        files.put(
                metadata.digest(),
                new BlockFile(metadata, cols, folder.resolve(metadata.digest() + SUFFIX), gateway, disk));
        return files.get(metadata.digest());
    }

    @Override
    public synchronized void close() {
        files.values().forEach(BlockFile::close);
    }
}
