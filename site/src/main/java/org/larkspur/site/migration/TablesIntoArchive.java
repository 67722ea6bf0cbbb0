package org.larkspur.site.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.RowSource;
import org.larkspur.site.store.Publication;
import org.larkspur.site.store.StoreSettings;
import org.larkspur.site.store.TableId;
import org.larkspur.site.store.VersionArchive;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * From formats 1 to 3, whose archive held source files, to format 4, whose archive holds tables. A table's name is a hash
 * of its rows, so whatever gives that name is right, and versions keep their names. The store then fills the state disk
 * from the archive, as after any loss, and deletes the source files.
 */
final class TablesIntoArchive {
    private static final Logger LOG = LoggerFactory.getLogger(TablesIntoArchive.class);
    private static final int FORMAT = 4;

    /** @param source a name in the archive, or the absolute path of an owner's file; empty for rows from a program */
    record Entry(DatasetName dataset, TableId table, String source) {}

    record Version(DataVersion version, List<Entry> parts) {}

    record Index(List<Version> publications) {}

    record History(List<Entry> tables) {}

    private interface Candidate {
        RowSource open() throws ImportException;
    }

    private final StoreSettings settings;
    private final Path sourceDir;
    private final Path files;
    private final VersionArchive archive;

    TablesIntoArchive(StoreSettings settings, Path sourceDir) throws IOException {
        this.settings = settings;
        this.sourceDir = sourceDir;
        this.files = settings.archiveFolder().resolve("archive");
        this.archive = new VersionArchive(settings.archiveFolder());
    }

    /** Until the list is written, the release that wrote the store can still open it. */
    void run() throws IOException {
        Path list = settings.archiveFolder().resolve(VersionArchive.INDEX);
        Path history = list.resolveSibling(VersionArchive.HISTORY);
        List<Entry> remembered =
                isOld(history) ? JsonFile.read(history, History.class).tables() : List.of();
        if (isOld(list)) {
            List<Version> versions = JsonFile.read(list, Index.class).publications();
            JsonFile.write(list, new VersionArchive.Index(FORMAT, migrated(versions, remembered)));
        }
        if (isOld(history)) {
            JsonFile.write(history, new VersionArchive.History(FORMAT, partsOf(remembered, List.of())));
        }
        // This only makes room. The store takes an old file that a kill leaves here for a damaged one.
        for (Entry entry : remembered) {
            if (Files.exists(files.resolve(entry.table().hex() + ".table"))
                    && storedTable(entry).isPresent()) {
                Files.delete(storedPath(entry));
            }
        }
    }

    private static boolean isOld(Path file) throws IOException {
        return !Files.notExists(file) && StoreMigration.formatOf(file) < FORMAT;
    }

    private List<Publication> migrated(List<Version> versions, List<Entry> remembered) throws IOException {
        List<Publication> publications = new ArrayList<>();
        for (Version version : versions) {
            publications.add(new Publication(version.version(), partsOf(version.parts(), remembered)));
        }
        List<Entry> listed = versions.reversed().stream()
                .flatMap(version -> version.parts().stream())
                .toList();
        List<Entry> known =
                Stream.concat(listed.stream(), remembered.stream()).distinct().toList();
        Set<TableId> tried = new HashSet<>();
        for (Entry entry : versions.isEmpty() ? List.<Entry>of() : current(versions.getLast(), remembered)) {
            if (tried.add(entry.table()) && !keep(entry, known)) {
                throw archive.cannotRebuild(
                        versions.getLast().version(),
                        new ImportException("dataset '%s' is not whole in state_dir, and no file gives its rows"
                                .formatted(entry.dataset())));
            }
        }
        for (Entry entry : listed) {
            if (tried.add(entry.table()) && !keep(entry, known)) {
                LOG.warn("An earlier table of '{}' is lost", entry.dataset());
            }
        }
        return publications;
    }

    /** The store will mend a damaged list from the history, and then needs the history's tables. */
    private List<Entry> current(Version last, List<Entry> remembered) throws IOException {
        Set<DatasetName> seen = new HashSet<>();
        List<Entry> latest =
                remembered.stream().filter(entry -> seen.add(entry.dataset())).toList();
        return Publication.of(partsOf(latest, List.of()), settings.siteSecret())
                        .version()
                        .equals(last.version())
                ? latest
                : last.parts();
    }

    /** @param known entries that may name other files of the same table */
    private boolean keep(Entry entry, List<Entry> known) throws IOException {
        if (archive.holds(entry.table())) {
            return true;
        }
        List<Candidate> candidates = new ArrayList<>();
        storedTable(entry).ifPresent(table -> candidates.add(() -> table));
        for (Entry twin : twinsOf(entry, known)) {
            addImports(candidates, files.resolve(twin.source()), () -> OldSchema.read(schemaOf(twin)));
        }
        for (String suffix : List.of(".parquet", ".csv")) {
            Path spare = sourceDir.resolve(entry.dataset() + suffix);
            addImports(candidates, spare, () -> OldSchema.read(schemaOf(entry)));
            addImports(candidates, spare, () -> OldSchema.beside(spare, entry.dataset()));
        }
        for (Candidate candidate : candidates) {
            try {
                if (archive.keepRows(entry.table(), candidate.open(), settings.keyDigestSecret())) {
                    return true;
                }
            } catch (ImportException e) {
                LOG.warn("A source of '{}' is of no use: {}", entry.dataset(), e.getMessage());
            }
        }
        return false;
    }

    private interface SchemaSource {
        OldSchema read() throws ImportException;
    }

    private static void addImports(List<Candidate> candidates, Path file, SchemaSource schema) {
        if (Files.isRegularFile(file)) {
            for (OldRules rules : OldRules.values()) {
                candidates.add(() -> OldSource.open(file, schema.read(), rules));
            }
        }
    }

    private static List<Entry> twinsOf(Entry entry, List<Entry> others) {
        return Stream.concat(Stream.of(entry), others.stream())
                .filter(other ->
                        other.table().equals(entry.table()) && other.dataset().equals(entry.dataset()))
                .distinct()
                .toList();
    }

    private List<Publication.Part> partsOf(List<Entry> entries, List<Entry> others) throws IOException {
        List<Publication.Part> parts = new ArrayList<>();
        for (Entry entry : entries) {
            Optional<Path> schema = twinsOf(entry, others).stream()
                    .map(this::schemaOf)
                    .filter(Files::exists)
                    .findFirst();
            byte[] json = schema.isPresent() ? Files.readAllBytes(schema.get()) : "{}".getBytes(UTF_8);
            parts.add(new Publication.Part(
                    entry.dataset(), entry.table(), entry.source().isEmpty() ? "" : archive.keepSchema(json)));
        }
        return parts;
    }

    /** Format 1 had no schemas, so there may be no such file. */
    private Path schemaOf(Entry entry) {
        return files.resolve(UUID.nameUUIDFromBytes(entry.source().getBytes(UTF_8)) + ".schema");
    }

    private Optional<OldTable> storedTable(Entry entry) {
        return OldTable.at(storedPath(entry), files.resolve(entry.table().hex() + ".rows"));
    }

    private Path storedPath(Entry entry) {
        return settings.folder().resolve("tables").resolve(entry.table().hex() + ".table");
    }
}
