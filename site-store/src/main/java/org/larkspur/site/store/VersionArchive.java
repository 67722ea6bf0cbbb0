package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.protocol.disk.Durable;

/** The store's part of the mark disk: for the versions that jobs may still use, a copy of each segment, their schemas and their rows' fingerprints. */
public final class VersionArchive {
    private final Path folder;
    private final Path files;
    private final VersionFiles versions;

    public VersionArchive(StoreSettings settings) throws IOException {
        this(settings.archiveFolder(), new VersionFiles(settings));
    }

    VersionArchive(Path folder, VersionFiles versions) throws IOException {
        this.folder = folder;
        this.files = Durable.createFolder(folder.toAbsolutePath().normalize().resolve("archive"));
        this.versions = versions;
    }

    List<Publication> publications() {
        return versions.record().publications();
    }

    Optional<Publication> stored() {
        return versions.record().stored();
    }

    /** The site's count of erasures as of the last that reached the dataset. */
    long erasuresOf(DatasetName dataset) {
        return versions.record().erased().getOrDefault(dataset.name(), 0L);
    }

    /** The tables that were published lately, served or not. Only their fingerprints are kept. */
    List<Publication.Part> history() {
        return versions.record().tables();
    }

    /** How many of the publication's schemas and lists of segments are here. */
    public long filesHeld(Publication publication) {
        return publication.parts().stream()
                .flatMap(part -> Stream.of(schema(part.schema()), list(part.table())))
                .filter(Files::isRegularFile)
                .count();
    }

    /** For a site that has published, and has no sound record of what. */
    public IOException noSoundList() {
        Path list = folder.resolve(VersionFiles.LIST);
        return new IOException(
                "%s is %s and has no sound copy, so the site does not know which data it last published. To go on, %s"
                        .formatted(list, Files.exists(list) ? "damaged" : "lost", howToStartAnew()));
    }

    public ImportException cannotRebuild(DataVersion version, ImportException cause) {
        return new ImportException(
                "version %s cannot be rebuilt, and no other will be served in its place: %s. Put the files that were published in source_dir, and start again. If they are gone, %s"
                        .formatted(version, cause.getMessage(), howToStartAnew()));
    }

    private String howToStartAnew() {
        return "set source_dir to all the data that it is to serve and its schemas, move %s away, and make an empty folder in its place"
                .formatted(folder);
    }

    /** @return its name, which is a hash of its content */
    public String keepSchema(byte[] json) throws IOException {
        String name = Sha256.hex(json);
        Durable.write(schema(name), json);
        return name;
    }

    Path schema(String name) {
        return files.resolve(name + ".schema");
    }

    /** Leaves out what the site works out or forgets by itself, so that one full export gives the hash of many appends. Empty if a schema is lost. */
    String hashOfSchemas(Publication publication, List<DataVersion> waiting, Secret siteSecret) throws IOException {
        StringBuilder text = new StringBuilder("schemas");
        StringBuilder fills = new StringBuilder();
        waiting.forEach(text::append);
        for (Publication.Part part : publication.ownParts()) {
            if (part.needsCopy() && !isSchema(schema(part.schema()), part.schema())) {
                return "";
            }
            SchemaFile kept = SchemaFile.read(schema(part.schema()), SchemaFile.NONE);
            Map<String, Set<String>> rare = kept.withoutRare(kept.rare()).rare();
            text.append(Sha256.hex(new SchemaFile(kept.columns(), kept.skip(), rare, List.of())
                    .withFormat(kept.format().withoutRows())
                    .withBorrower(kept.borrower())
                    .json()));
            if (!kept.fills().isEmpty()) {
                fills.append(part.dataset()).append(kept.fills());
            }
        }
        // The fills have a hash of their own at the end, since records exist that do not know of them.
        return HexFormat.of().formatHex(siteSecret.derive(text.toString()), 0, 8)
                + (fills.isEmpty() ? "" : HexFormat.of().formatHex(siteSecret.derive("fills " + fills), 0, 8));
    }

    /** A schema holds for the dataset's next file too. Without it, the columns that it skips would be served. */
    void requireSchemas(Publication served, Set<DatasetName> delivered, Path folder) throws IOException {
        for (Publication.Part part : served.parts()) {
            if (delivered.contains(part.dataset())) {
                requireSchema(part, folder);
            }
        }
    }

    private void requireSchema(Publication.Part served, Path folder) throws IOException {
        Path kept = schema(served.schema());
        if (!served.needsCopy() || isSchema(kept, served.schema())) {
            return;
        }
        if (!SchemaFile.isIn(folder, served.dataset().name())) {
            throw new ImportException(
                    "the site's record of how to read '%1$s' is lost or damaged. Put %1$s.schema.json in the folder, with the dataset's other .json files. If it has no schema, write {} in that file"
                            .formatted(served.dataset()));
        }
        Files.deleteIfExists(kept);
    }

    /** Makes whichever of a schema's two files is lost or damaged again from the other. */
    void mendSchema(String name, Path copy) throws IOException {
        boolean here = isSchema(schema(name), name);
        if (here != isSchema(copy, name)) {
            Durable.copy(here ? schema(name) : copy, here ? copy : schema(name));
        }
    }

    private static boolean isSchema(Path file, String name) {
        try {
            return Sha256.hex(Files.readAllBytes(file)).equals(name);
        } catch (IOException _) {
            return false;
        }
    }

    /** Whether the segment has a copy here, of which every block passes its checksums. */
    boolean holds(SegmentId segment) {
        return TableCopy.isSound(copyOf(segment), segment);
    }

    Path copyOf(SegmentId segment) {
        return files.resolve(segment.hex() + ".table");
    }

    /** The copy is on disk after the next {@link #sync}. */
    void keepCopy(SegmentId segment, Path original) throws IOException {
        requireRoom(Files.size(original));
        copy(original, copyOf(segment), copy -> TableCopy.isSound(copy, segment));
    }

    /** Copies that filled the disk would stop the site's other writes there, if only for a moment. */
    void requireRoom(long bytes) throws IOException {
        if (files.toFile().getUsableSpace() < bytes) {
            throw new IOException("%s has no room for a table of %d bytes".formatted(files, bytes));
        }
    }

    /** A copy is read back before it replaces another, since the original may have rotted. */
    private void copy(Path original, Path target, Predicate<Path> isSound) throws IOException {
        Path draft = files.resolve("." + target.getFileName() + ".draft");
        try {
            Files.copy(original, draft, StandardCopyOption.REPLACE_EXISTING);
            if (!isSound.test(draft)) {
                throw new IOException("a copy of " + original + " did not read back as it was written");
            }
            Durable.sync(draft);
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** One sync of the folder serves for all the copies that were made since the last. */
    void sync() throws IOException {
        Durable.sync(files);
    }

    /** A test of a table's rows, which come in key order. */
    public interface RowCheck {
        boolean passes(RowSource rows) throws IOException;
    }

    /** Writes a table's segments, fingerprints and list from its rows. Empty, with nothing changed, if they fail the check. */
    public Optional<TableId> keepRows(RowSource rows, Secret keySecret, RowCheck check) throws IOException {
        TableDraft draft = new TableDraft(files.resolve("draft"));
        List<TableFile> written = new ArrayList<>();
        try {
            draft.delete();
            SegmentList list = draft.listOf(TableWriter.write(rows, draft, keySecret));
            for (Segment segment : list.segments()) {
                Path cells = draft.cells(segment.id());
                written.add(TableFile.map(cells).orElseThrow(() -> new IOException(cells + " did not read back")));
            }
            if (!check.passes(new StoredRows(written))) {
                return Optional.empty();
            }
            InParallel.each(Set.copyOf(list.segments()), segment -> {
                Durable.move(draft.fingerprints(segment.id()), fingerprints(segment.id()));
                Durable.move(draft.cells(segment.id()), copyOf(segment.id()));
            });
            keep(list);
            return Optional.of(list.id());
        } finally {
            written.forEach(TableFile::close);
            draft.delete();
        }
    }

    /** Lists a table of which nothing is left but one file of fingerprints, so that rule 7 can compare with it. */
    public TableId keepListOfFingerprints(SegmentId name, long rows, int checksum) throws IOException {
        SegmentList list = SegmentList.ofOneFile(name, rows, checksum);
        keep(list);
        return list.id();
    }

    Path list(TableId table) {
        return files.resolve(table.hex() + SegmentList.SUFFIX);
    }

    Optional<SegmentList> listOf(TableId table) {
        return SegmentList.read(list(table), table);
    }

    /** Whether the table's list and all its segments are here, and sound. */
    public boolean holdsAllOf(TableId table) {
        return listOf(table)
                .filter(list -> list.segments().stream().allMatch(segment -> holds(segment.id())))
                .isPresent();
    }

    void keep(SegmentList list) throws IOException {
        list.keepAt(list(list.id()));
    }

    /** The empty file by which an owner says that rule 7 is to do without a table whose fingerprints are lost. */
    public Path waiver(TableId table) {
        return Path.of(list(table) + ".lost");
    }

    Path fingerprints(SegmentId segment) {
        return files.resolve(segment.hex() + ".rows");
    }

    List<Path> fingerprints(List<Segment> segments) {
        return segments.stream().map(segment -> fingerprints(segment.id())).toList();
    }

    boolean holdsFingerprints(Segment segment) {
        return areFingerprintsOf(segment, fingerprints(segment.id()));
    }

    /** They are on disk after the next {@link #sync}. */
    void keepFingerprints(Segment segment, Path original) throws IOException {
        if (!holdsFingerprints(segment)) {
            copy(original, fingerprints(segment.id()), copy -> areFingerprintsOf(segment, copy));
        }
    }

    static boolean areFingerprintsOf(Segment segment, Path file) {
        return Fingerprints.checksumOf(file).equals(OptionalInt.of(segment.fingerprintSum()));
    }

    /** While the list of a remembered table is lost, nothing says which fingerprints are its own, so all of them stay. */
    void keepOnly(List<Publication.Part> parts, List<SegmentList> theirLists) throws IOException {
        Set<Path> wanted = new HashSet<>();
        parts.forEach(part -> wanted.add(schema(part.schema())));
        for (SegmentList list : theirLists) {
            wanted.add(list(list.id()));
            wanted.addAll(fingerprints(list.segments()));
            list.segments().forEach(segment -> wanted.add(copyOf(segment.id())));
        }
        List<Publication.Part> retired = new ArrayList<>(history());
        publications().reversed().stream().findFirst().ifPresent(current -> retired.removeAll(current.parts()));
        for (Publication.Part part : retired) {
            wanted.addAll(List.of(list(part.table()), waiver(part.table())));
            Optional<SegmentList> list = listOf(part.table());
            if (list.isPresent()) {
                wanted.addAll(fingerprints(list.get().segments()));
            } else if (!Files.exists(waiver(part.table()))) {
                try (DirectoryStream<Path> all = Files.newDirectoryStream(files, "*.rows")) {
                    all.forEach(wanted::add);
                }
            }
        }
        OrphanedFiles.delete(files, wanted);
    }
}
