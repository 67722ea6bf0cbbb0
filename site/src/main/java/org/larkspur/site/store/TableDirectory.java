package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.protocol.disk.Durable;

/**
 * The store's part of the state disk: one file for each table, named after its content. Nothing here is trusted until
 * its checksums have been read, and all of it can be rebuilt. Only the methods that change nothing may be called
 * by many threads.
 */
final class TableDirectory implements AutoCloseable {
    /** The scan may still be finishing a block for a job that was cancelled, so a dropped table stays mapped a while. */
    private static final Duration LINGER = Duration.ofMinutes(1);

    private record Dropped(TableFile file, long atNanos) {}

    private final Path tables;
    private final Path drafts;
    private final long secretMark;
    private final Map<TableId, TableFile> mapped = new ConcurrentHashMap<>();
    private final Deque<Dropped> dropped = new ArrayDeque<>();

    TableDirectory(Path folder, Secret keySecret) throws IOException {
        this.tables = folder.resolve("tables");
        this.drafts = folder.resolve("drafts");
        this.secretMark = KeyTally.markOf(keySecret);
    }

    /** Empty unless the table is here, whole. */
    Optional<TableFile> find(TableId id) {
        return Optional.ofNullable(mapped.computeIfAbsent(id, this::mapIfSound));
    }

    /** The table's file, if it can be read and fails its own checks. One that was made under another secret is sound. */
    Optional<Path> damaged(TableId id) {
        return find(id).isPresent() || !TableFile.failsItsChecks(pathOf(id))
                ? Optional.empty()
                : Optional.of(pathOf(id));
    }

    /** Of all the files here that end in a sound one. */
    List<Footer> footers() throws IOException {
        if (!Files.isDirectory(tables)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(tables)) {
            return files.flatMap(file -> TableCopy.at(file).stream())
                    .map(TableCopy::footer)
                    .toList();
        }
    }

    Path draftFolder() throws IOException {
        return Files.createDirectories(drafts);
    }

    /** Syncing is not needed for safety. It is done so that the writing does not hold up the boundary log's syncs later. */
    void install(TableDraft draft, TableId id) throws IOException {
        if (!mapped.containsKey(id)) {
            Files.createDirectories(tables);
            Durable.move(draft.table(), pathOf(id));
            if (find(id).isEmpty()) {
                throw new IOException(pathOf(id) + " did not read back as it was written");
            }
        }
    }

    /** Deletes all else, drafts included. */
    void keepOnly(Set<TableId> wanted) throws IOException {
        for (TableId id : List.copyOf(mapped.keySet())) {
            if (!wanted.contains(id)) {
                dropped.add(new Dropped(mapped.remove(id), System.nanoTime()));
            }
        }
        OrphanedFiles.delete(tables, wanted.stream().map(this::pathOf).collect(Collectors.toSet()));
        OrphanedFiles.delete(drafts, Set.of());
    }

    void unmapDropped() {
        while (!dropped.isEmpty() && System.nanoTime() - dropped.peek().atNanos() > LINGER.toNanos()) {
            dropped.remove().file().close();
        }
    }

    boolean hasCorruptBlock() {
        for (TableFile file : mapped.values()) {
            if (file.corrupt()) {
                return true;
            }
        }
        return false;
    }

    boolean untouched() {
        for (Map.Entry<TableId, TableFile> table : mapped.entrySet()) {
            // A table that was dropped since the loop began is deleted on purpose.
            if (!table.getValue().untouched() && mapped.get(table.getKey()) == table.getValue()) {
                return false;
            }
        }
        return true;
    }

    /** Each table gets a share of the budget by its size, so that all take as long to be checked. */
    void scrub(long budget) {
        double total = mapped.values().stream().mapToLong(TableFile::size).sum();
        mapped.values().forEach(file -> file.scrub((long) Math.ceil(budget * (file.size() / total))));
    }

    @Override
    public void close() {
        dropped.forEach(table -> table.file().close());
        dropped.clear();
        mapped.values().forEach(TableFile::close);
        mapped.clear();
    }

    private TableFile mapIfSound(TableId id) {
        TableFile file = TableFile.map(pathOf(id)).orElse(null);
        if (file == null) {
            return null;
        }
        if (file.footer().id().equals(id) && file.footer().secretMark() == secretMark) {
            file.checkAll();
            if (!file.corrupt()) {
                return file;
            }
        }
        file.close();
        return null;
    }

    Path pathOf(TableId id) {
        return tables.resolve(id.hex() + ".table");
    }
}
