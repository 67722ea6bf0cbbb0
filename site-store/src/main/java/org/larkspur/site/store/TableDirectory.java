package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.protocol.disk.Durable;

/**
 * The store's part of the state disk: a file for each segment, and each table's list of them and schema, all named after their content. Nothing
 * here is trusted until its checksums have been read, and all of it can be rebuilt. Only one thread may delete or scrub.
 */
final class TableDirectory implements AutoCloseable {
    /** The scan may still be finishing a block for a job that was cancelled, so a dropped segment stays mapped a while. */
    private static final Duration LINGER = Duration.ofMinutes(1);

    private record Dropped(TableFile file, long atNanos) {}

    private final Path tables;
    private final Path lists;
    private final Path drafts;
    private final SparedFiles spared;
    private final long secretMark;
    private final Map<SegmentId, TableFile> mapped = new ConcurrentHashMap<>();
    private final Map<TableId, SegmentList> listed = new ConcurrentHashMap<>();

    private final Deque<Dropped> dropped = new ArrayDeque<>();
    private final FileChecks checks = new FileChecks();

    TableDirectory(Path folder, Secret keySecret) throws IOException {
        this.tables = folder.resolve("tables");
        this.lists = folder.resolve("lists");
        this.drafts = folder.resolve("drafts");
        this.spared = new SparedFiles(folder);
        this.secretMark = KeyTally.markOf(keySecret);
        deleteDrafts(folder);
    }

    /** A site that fails again and again while it starts must not fill its disk. */
    static void deleteDrafts(Path folder) throws IOException {
        OrphanedFiles.delete(folder.resolve("drafts"), Set.of());
    }

    /** Among the lists, where a release that does not keep it up to date deletes it. */
    static Path recordIn(Path folder) {
        return folder.resolve("lists").resolve("versions.json");
    }

    Path schema(String name) {
        return lists.resolve(name + ".schema");
    }

    /** Maps the segment without reading its blocks, if it is here with a sound footer. */
    void mapUnread(SegmentId id) {
        mapped.computeIfAbsent(id, _ -> mapIfSound(id, false));
    }

    /** Empty unless the segment is here, and either whole or {@linkplain #mapUnread not yet read}. */
    Optional<TableFile> find(SegmentId id) {
        return Optional.ofNullable(mapped.computeIfAbsent(id, _ -> mapIfSound(id, true)));
    }

    /** Empty unless all the segments are here, whole. */
    Optional<SegmentedTable> find(SegmentList list) {
        List<TableFile> files = list.segments().stream()
                .map(segment -> find(segment.id()))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
        return files.size() == list.segments().size() ? Optional.of(new SegmentedTable(list, files)) : Optional.empty();
    }

    /** For a table that has been installed or restored. */
    SegmentedTable table(TableId id) {
        return listOf(id).flatMap(this::find).orElseThrow();
    }

    Optional<SegmentList> listOf(TableId id) {
        return Optional.ofNullable(
                listed.computeIfAbsent(id, _ -> SegmentList.read(pathOf(id), id).orElse(null)));
    }

    /** All the sound lists that are here. */
    List<SegmentList> lists() throws IOException {
        if (!Files.isDirectory(lists)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(lists)) {
            return files.map(file -> new TableId(file.getFileName().toString().replace(SegmentList.SUFFIX, "")))
                    .flatMap(id -> listOf(id).stream())
                    .toList();
        }
    }

    /** The segment's file, if it can be read and fails its own checks. One that was made under another secret is sound. */
    Optional<Path> damaged(SegmentId id) {
        return find(id).isPresent() || !TableFile.failsItsChecks(pathOf(id))
                ? Optional.empty()
                : Optional.of(pathOf(id));
    }

    Path draftFolder() throws IOException {
        return Files.createDirectories(drafts);
    }

    TableDraft newDraft() throws IOException {
        return new TableDraft(Files.createTempDirectory(draftFolder(), "table"));
    }

    void install(TableDraft draft, SegmentId id) throws IOException {
        TableFile present = mapped.get(id);
        if (present != null && present.isWhole()) {
            return;
        }
        Durable.createFolder(tables);
        Durable.move(draft.cells(id), pathOf(id));
        if (present != null) {
            throw new IOException(pathOf(id) + " was damaged, and has been replaced. Try again once the site is ready");
        } else if (find(id).isEmpty()) {
            throw new IOException(pathOf(id) + " did not read back as it was written");
        }
    }

    void keep(SegmentList list) throws IOException {
        Durable.createFolder(lists);
        list.keepAt(pathOf(list.id()));
        listed.put(list.id(), list);
    }

    /** Spares every segment and list but those of these tables. */
    void spareAllBut(List<Publication.Part> parts, Function<TableId, Optional<SegmentList>> listOf) throws IOException {
        Set<Path> others = new HashSet<>();
        for (Path folder : List.of(tables, lists)) {
            if (Files.isDirectory(folder)) {
                try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*.{table,segments}")) {
                    files.forEach(others::add);
                }
            }
        }
        for (Publication.Part part : parts) {
            others.remove(pathOf(part.table()));
            others.remove(pathOf(new SegmentId(part.alias())));
            listOf.apply(part.table())
                    .orElse(SegmentList.EMPTY)
                    .segments()
                    .forEach(segment -> others.remove(pathOf(segment.id())));
        }
        spared.add(others);
    }

    SparedFiles spared() {
        return spared;
    }

    /** Deletes all else that is not spared, drafts included. */
    void keepOnly(List<Publication.Part> parts, Collection<SegmentList> wanted) throws IOException {
        Set<SegmentId> segments = new HashSet<>();
        wanted.forEach(list -> list.segments().forEach(segment -> segments.add(segment.id())));
        for (SegmentId id : List.copyOf(mapped.keySet())) {
            if (!segments.contains(id)) {
                TableFile file = mapped.remove(id);
                checks.remove(file);
                dropped.add(new Dropped(file, System.nanoTime()));
            }
        }
        Set<TableId> ids = wanted.stream().map(SegmentList::id).collect(Collectors.toSet());
        listed.keySet().retainAll(ids);
        Set<Path> kept = new HashSet<>(Set.of(recordIn(lists.getParent())));
        ids.forEach(id -> kept.add(pathOf(id)));
        parts.forEach(part -> kept.add(schema(part.schema())));
        segments.forEach(id -> kept.add(pathOf(id)));
        kept.addAll(spared.all());
        OrphanedFiles.delete(lists, kept);
        OrphanedFiles.delete(tables, kept);
        OrphanedFiles.delete(drafts, Set.of());
    }

    void unmapDropped() {
        while (!dropped.isEmpty() && System.nanoTime() - dropped.peek().atNanos() > LINGER.toNanos()) {
            dropped.remove().file().close();
        }
    }

    /** Of all the segments that are in use. */
    FileChecks checks() {
        return checks;
    }

    @Override
    public void close() {
        dropped.forEach(segment -> segment.file().close());
        dropped.clear();
        mapped.values().forEach(checks::remove);
        mapped.values().forEach(TableFile::close);
        mapped.clear();
    }

    private TableFile mapIfSound(SegmentId id, boolean readingAll) {
        TableFile file = TableFile.map(pathOf(id)).orElse(null);
        if (file == null) {
            return null;
        }
        if (file.footer().id().equals(id)
                && file.footer().secretMark() == secretMark
                && (!readingAll || file.isWhole())) {
            checks.add(file);
            return file;
        }
        file.close();
        return null;
    }

    Path pathOf(SegmentId id) {
        return segmentIn(tables.getParent(), id);
    }

    private Path pathOf(TableId id) {
        return listIn(lists.getParent(), id);
    }

    static Path segmentIn(Path folder, SegmentId id) {
        return folder.resolve("tables").resolve(id.hex() + ".table");
    }

    static Path listIn(Path folder, TableId id) {
        return folder.resolve("lists").resolve(id.hex() + SegmentList.SUFFIX);
    }
}
