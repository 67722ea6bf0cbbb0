package org.larkspur.site.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.ingest.SourceFiles;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.store.Covers;
import org.larkspur.site.store.Fingerprints;
import org.larkspur.site.store.People;
import org.larkspur.site.store.Publication;
import org.larkspur.site.store.Publication.Part;
import org.larkspur.site.store.SegmentId;
import org.larkspur.site.store.StoreSettings;
import org.larkspur.site.store.TableId;
import org.larkspur.site.store.VersionArchive;
import org.larkspur.site.store.VersionFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * From formats 1 to 4, in which a table is one file, to format 5, in which it is a list of segments. A table's old name is a hash
 * of its rows, so whatever gives that name is right. It stays on as the table's alias, so versions keep their names. The store then
 * fills the state disk from the archive, as after any loss, and deletes the old files.
 */
final class TablesIntoSegments {
    private static final Logger LOG = LoggerFactory.getLogger(TablesIntoSegments.class);
    private static final int FORMAT = 5;

    /**
     * @param part under the table's old name
     * @param source in formats 1 to 3, which name no schema: a name in the archive, or the absolute path of an owner's file
     */
    private record Entry(Part part, String source) {
        static Entry read(JsonNode json) {
            ObjectNode part = json.deepCopy();
            if (json.has("source")) {
                part.put("schema", "");
            }
            return new Entry(Part.read(part), json.path("source").asText());
        }

        DatasetName dataset() {
            return part.dataset();
        }

        String name() {
            return part.table().hex();
        }
    }

    private record Version(DataVersion version, List<Entry> parts) {
        static Version read(JsonNode json) {
            return new Version(
                    new DataVersion(json.requiredAt("/version/name").asText()),
                    json.required("parts").valueStream().map(Entry::read).toList());
        }
    }

    private interface Candidate {
        RowSource open() throws IOException;
    }

    private interface SchemaSource {
        OldSchema read() throws ImportException;
    }

    private final StoreSettings settings;
    private final Path sourceDir;
    private final Path files;
    private final VersionArchive archive;

    TablesIntoSegments(StoreSettings settings, Path sourceDir) throws IOException {
        this.settings = settings;
        this.sourceDir = sourceDir;
        this.files = settings.archiveFolder().resolve("archive");
        this.archive = new VersionArchive(settings);
    }

    /** Until the list is written, the release that wrote the store can still open it. */
    void run() throws IOException {
        Path list = settings.archiveFolder().resolve(VersionFiles.LIST);
        Path history = list.resolveSibling(VersionFiles.HISTORY);
        List<Entry> remembered = isOld(history) ? read(history, "tables", Entry::read) : List.of();
        if (isOld(list)) {
            List<Version> versions = read(list, "publications", Version::read);
            keepTables(versions, remembered);
            List<Publication> publications = new ArrayList<>();
            for (Version version : versions) {
                publications.add(new Publication(version.version(), partsOf(version.parts(), remembered)));
            }
            JsonFile.write(list, new NumberPublications.Index(FORMAT, publications));
        }
        if (isOld(history)) {
            JsonFile.write(history, new NumberPublications.History(FORMAT, partsOf(remembered, List.of())));
        }
        // This only makes room. The store deletes an old file that a kill leaves here.
        for (Entry entry : remembered) {
            if (newNameOf(entry).isPresent()) {
                Files.deleteIfExists(storedPath(entry));
            }
        }
    }

    private static boolean isOld(Path file) throws IOException {
        return !Files.notExists(file) && StoreMigration.formatOf(file) < FORMAT;
    }

    private static <T> List<T> read(Path file, String field, Function<JsonNode, T> reader) throws IOException {
        try {
            return JsonFile.read(file, ObjectNode.class)
                    .required(field)
                    .valueStream()
                    .map(reader)
                    .toList();
        } catch (IllegalArgumentException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
    }

    private void keepTables(List<Version> versions, List<Entry> remembered) throws IOException {
        List<Entry> listed = versions.reversed().stream()
                .flatMap(version -> version.parts().stream())
                .toList();
        List<Entry> known =
                Stream.concat(listed.stream(), remembered.stream()).distinct().toList();
        Set<String> tried = new HashSet<>();
        for (Entry entry : versions.isEmpty() ? List.<Entry>of() : current(versions.getLast(), remembered)) {
            if (tried.add(entry.name()) && !keep(entry, known)) {
                throw archive.cannotRebuild(
                        versions.getLast().version(),
                        new ImportException("dataset '%s' is not whole in state_dir, and no file gives its rows"
                                .formatted(entry.dataset())));
            }
        }
        for (Entry entry : listed) {
            if (tried.add(entry.name()) && !keep(entry, known)) {
                LOG.warn("An earlier table of '{}' is lost", entry.dataset());
            }
        }
    }

    /** The store will mend a damaged list from the history, and then needs the history's tables. */
    private List<Entry> current(Version last, List<Entry> remembered) throws IOException {
        Set<DatasetName> seen = new HashSet<>();
        List<Entry> latest =
                remembered.stream().filter(entry -> seen.add(entry.dataset())).toList();
        return Publication.of(latest.stream().map(Entry::part).toList(), settings.siteSecret())
                        .version()
                        .equals(last.version())
                ? latest
                : last.parts();
    }

    /** @param known entries that may name other files of the same table */
    private boolean keep(Entry entry, List<Entry> known) throws IOException {
        if (newNameOf(entry).filter(archive::holdsAllOf).isPresent()) {
            return true;
        }
        for (Candidate candidate : candidatesFor(entry, known)) {
            try {
                Optional<TableId> table = archive.keepRows(
                        candidate.open(),
                        settings.keyDigestSecret(),
                        rows -> OldName.of(rows).equals(entry.name()));
                if (table.isPresent()) {
                    Durable.write(fileOf(entry, ".migrated"), table.get().hex().getBytes(UTF_8));
                    return true;
                }
            } catch (ImportException e) {
                LOG.warn("A source of '{}' is of no use: {}", entry.dataset(), e.getMessage());
            }
        }
        return false;
    }

    /** A note on the disk says it, so that a migration that was killed goes on from there. */
    private Optional<TableId> newNameOf(Entry entry) throws IOException {
        Path note = fileOf(entry, ".migrated");
        return Files.notExists(note) ? Optional.empty() : Optional.of(new TableId(Files.readString(note)));
    }

    private List<Candidate> candidatesFor(Entry entry, List<Entry> known) {
        List<Candidate> candidates = new ArrayList<>();
        for (Path cells : List.of(storedPath(entry), fileOf(entry, ".table"))) {
            RowMajorTable.at(cells).ifPresent(table -> candidates.add(() -> table));
        }
        OldTable.at(storedPath(entry), fileOf(entry, ".rows")).ifPresent(table -> candidates.add(() -> table));
        if (!entry.part().schema().isEmpty()) {
            candidates.add(() -> SourceFiles.open(
                    SourceFiles.find(sourceDir, entry.dataset())
                            .orElseThrow(() -> new ImportException("source_dir has no file of it")),
                    SchemaFile.read(files.resolve(entry.part().schema() + ".schema"), SchemaFile.NONE)));
        }
        for (Entry twin : twinsOf(entry, known)) {
            addImports(candidates, files.resolve(twin.source()), () -> OldSchema.read(schemaOf(twin)));
        }
        for (String suffix : List.of(".parquet", ".csv")) {
            Path spare = sourceDir.resolve(entry.dataset() + suffix);
            addImports(candidates, spare, () -> OldSchema.read(schemaOf(entry)));
            addImports(candidates, spare, () -> OldSchema.beside(spare, entry.dataset()));
        }
        return candidates;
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
                        other.name().equals(entry.name()) && other.dataset().equals(entry.dataset()))
                .distinct()
                .toList();
    }

    private List<Part> partsOf(List<Entry> entries, List<Entry> others) throws IOException {
        List<Part> parts = new ArrayList<>();
        for (Entry entry : entries) {
            Optional<TableId> migrated = newNameOf(entry);
            parts.add(new Part(
                    entry.dataset(),
                    migrated.isPresent() ? migrated.get() : withoutCells(entry),
                    entry.source().isEmpty() ? entry.part().schema() : keepSchema(entry, others),
                    entry.part().currencies(),
                    entry.name(),
                    "",
                    People.UNCOUNTED,
                    "",
                    Covers.NONE));
        }
        return parts;
    }

    /** Its fingerprints stay where they are. Their checksum moves into its list, and any waiver is renamed. */
    private TableId withoutCells(Entry entry) throws IOException {
        Path fingerprints = fileOf(entry, ".rows");
        int checksum = Fingerprints.checksumOf(fingerprints).orElse(0);
        long bytes = fingerprints.toFile().length();
        if (Files.exists(fileOf(entry, ".rows.sum"))) {
            Matcher seal = Pattern.compile("(\\d{1,10}) (\\d{1,18})\n")
                    .matcher(new String(Files.readAllBytes(fileOf(entry, ".rows.sum")), UTF_8));
            // A damaged checksum vouches for nothing.
            checksum = seal.matches() ? (int) Long.parseLong(seal.group(1)) : ~checksum;
            bytes = seal.matches() ? Long.parseLong(seal.group(2)) : bytes;
        }
        TableId table = archive.keepListOfFingerprints(new SegmentId(entry.name()), bytes / (2 * Long.BYTES), checksum);
        if (Files.exists(fileOf(entry, ".rows.lost"))) {
            Durable.write(archive.waiver(table), new byte[0]);
        }
        return table;
    }

    private String keepSchema(Entry entry, List<Entry> others) throws IOException {
        Optional<Path> schema = twinsOf(entry, others).stream()
                .map(this::schemaOf)
                .filter(Files::exists)
                .findFirst();
        return archive.keepSchema(schema.isPresent() ? Files.readAllBytes(schema.get()) : "{}".getBytes(UTF_8));
    }

    /** Format 1 had no schemas, so there may be no such file. */
    private Path schemaOf(Entry entry) {
        return files.resolve(UUID.nameUUIDFromBytes(entry.source().getBytes(UTF_8)) + ".schema");
    }

    private Path fileOf(Entry entry, String suffix) {
        return files.resolve(entry.name() + suffix);
    }

    private Path storedPath(Entry entry) {
        return settings.folder().resolve("tables").resolve(entry.name() + ".table");
    }
}
