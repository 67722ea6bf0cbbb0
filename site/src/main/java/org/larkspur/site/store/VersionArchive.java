package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.RowSource;
import org.larkspur.site.source.SchemaFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's part of the mark disk: the list of versions that jobs may still use, a copy of each of their tables, their
 * schemas and their rows' fingerprints. The list is the one authority on which version is current; rewriting it is the
 * act of publishing.
 */
public final class VersionArchive {
    private static final Logger LOG = LoggerFactory.getLogger(VersionArchive.class);

    /** Of the whole store. The list and the history each state it. */
    public static final int FORMAT = 5;

    /** @param publications oldest first */
    public record Index(int format, List<Publication> publications) {}

    /** @param tables the latest first */
    public record History(int format, List<Publication.Part> tables) {}

    public static final String HISTORY = "history.json";
    public static final String INDEX = "publications.json";

    /** Each costs 16 bytes a row. */
    private static final int TABLES_REMEMBERED_PER_DATASET = 12;

    private final Path index;
    private final Path history;
    private final Path unconfirmed;
    private final Path files;

    public VersionArchive(Path folder) throws IOException {
        this.index = folder.resolve(INDEX);
        this.history = folder.resolve(HISTORY);
        this.unconfirmed = folder.resolve("unconfirmed");
        this.files = Durable.createFolder(folder.toAbsolutePath().normalize().resolve("archive"));
    }

    List<Publication> publications() throws IOException {
        return Files.notExists(index)
                ? List.of()
                : JsonFile.read(index, Index.class).publications();
    }

    /**
     * A version's name is a checksum of its datasets and tables, and the history has a second copy of the current one. So
     * damage to the list is mended from there, and can be told from a new secret, under which both copies still agree.
     */
    List<Publication> verified(List<Publication> recorded, Secret siteSecret) throws IOException {
        Publication last = recorded.getLast();
        Map<DatasetName, Publication.Part> latest = new HashMap<>();
        history().forEach(part -> latest.putIfAbsent(part.dataset(), part));
        Publication remembered = Publication.of(latest.values(), siteSecret);
        DataVersion listed = Publication.of(last.parts(), siteSecret).version();
        if (remembered.version().equals(last.version())
                && (!listed.equals(last.version()) || schemasHeld(remembered) > schemasHeld(last))) {
            LOG.warn("{} is damaged, and is mended from {}", index, history);
            List<Publication> mended = new ArrayList<>(recorded);
            mended.set(mended.size() - 1, remembered);
            return mended;
        } else if (listed.equals(last.version()) || listed.equals(remembered.version())) {
            return recorded;
        }
        throw new IOException("%s is damaged, so the site does not know which data it last published. To go on, %s"
                .formatted(index, howToStartAnew()));
    }

    private long schemasHeld(Publication publication) {
        return publication.parts().stream()
                .filter(part -> Files.isRegularFile(schema(part.schema())))
                .count();
    }

    /** The history is written after the list, so it shows a list that is missing. */
    void requireUnused() throws IOException {
        if (Files.notExists(index) && Files.exists(history)) {
            throw new IOException("%s is lost, so the site does not know which data it last published. To go on, %s"
                    .formatted(index, howToStartAnew()));
        }
    }

    public ImportException cannotRebuild(DataVersion version, ImportException cause) {
        return new ImportException(
                "version %s cannot be rebuilt, and no other will be served in its place: %s. Put the files that were published in source_dir, and start again. If they are gone, %s"
                        .formatted(version, cause.getMessage(), howToStartAnew()));
    }

    private String howToStartAnew() {
        return "set source_dir to all the data that it is to serve and its schemas, move %s away, and make an empty folder in its place"
                .formatted(index.getParent());
    }

    void record(List<Publication> publications) throws IOException {
        JsonFile.write(index, new Index(FORMAT, publications));
    }

    void noteUnconfirmedDatasets() throws IOException {
        Durable.write(unconfirmed, new byte[0]);
    }

    boolean hasUnconfirmedDatasets() {
        return !Files.notExists(unconfirmed);
    }

    void confirmDatasets() throws IOException {
        Files.deleteIfExists(unconfirmed);
    }

    /** The tables that were published lately, served or not. Only their fingerprints are kept. */
    List<Publication.Part> history() throws IOException {
        return Files.notExists(history)
                ? List.of()
                : JsonFile.read(history, History.class).tables();
    }

    void remember(Publication publication) throws IOException {
        List<Publication.Part> tables = new ArrayList<>();
        for (Publication.Part latest : publication.parts()) {
            tables.add(latest);
            history().stream()
                    .filter(old -> old.dataset().equals(latest.dataset())
                            && !old.table().equals(latest.table()))
                    .limit(TABLES_REMEMBERED_PER_DATASET - 1)
                    .forEach(tables::add);
        }
        JsonFile.write(history, new History(FORMAT, tables));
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
        if (!served.needsCopy()
                || (Files.exists(kept) && Sha256.hex(Files.readAllBytes(kept)).equals(served.schema()))) {
            return;
        }
        if (!SchemaFile.isIn(folder, served.dataset().name())) {
            throw new ImportException(
                    "the site's record of how to read '%1$s' is lost or damaged. Put %1$s.schema.json in the folder, with the dataset's other .json files. If it has no schema, write {} in that file"
                            .formatted(served.dataset()));
        }
        Files.deleteIfExists(kept);
    }

    /** Whether the table has a copy here, of which every block passes its checksums. */
    public boolean holds(TableId table) {
        return TableCopy.isSound(copyOf(table), table);
    }

    Path copyOf(TableId table) {
        return files.resolve(table.hex() + ".table");
    }

    /** Returns once the copy is on disk. It is read back before it replaces another, since the original may have rotted. */
    void keepCopy(TableId table, Path original) throws IOException {
        // A copy that filled the disk would stop the site's other writes there, if only for a moment.
        if (Files.getFileStore(files).getUsableSpace() < Files.size(original)) {
            throw new IOException("%s has no room for a table of %d bytes".formatted(files, Files.size(original)));
        }
        Path draft = files.resolve("." + copyOf(table).getFileName() + ".draft");
        try {
            Files.copy(original, draft, StandardCopyOption.REPLACE_EXISTING);
            if (!TableCopy.isSound(draft, table)) {
                throw new IOException("a copy of " + original + " did not read back as it was written");
            }
            Durable.move(draft, copyOf(table));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Writes a table's copy and fingerprints from its rows. False, with nothing changed, if they give another table. */
    public boolean keepRows(TableId table, RowSource rows, Secret keySecret) throws IOException {
        TableDraft draft = new TableDraft(files.resolve("draft"));
        try {
            Files.deleteIfExists(draft.scratch());
            if (!TableWriter.write(rows, draft, keySecret).equals(table)) {
                return false;
            }
            Durable.move(draft.fingerprints(), fingerprints(table));
            Durable.move(draft.table(), copyOf(table));
            return true;
        } finally {
            draft.delete();
        }
    }

    Path fingerprints(TableId table) {
        return files.resolve(table.hex() + ".rows");
    }

    FingerprintSeal sealOf(TableId table) {
        return new FingerprintSeal(fingerprints(table));
    }

    void keepOnly(List<Publication.Part> parts) throws IOException {
        Set<Path> wanted = new HashSet<>();
        for (Publication.Part part : parts) {
            wanted.add(copyOf(part.table()));
            wanted.add(schema(part.schema()));
            wanted.add(fingerprints(part.table()));
        }
        List<Publication.Part> retired = new ArrayList<>(history());
        publications().reversed().stream().findFirst().ifPresent(current -> retired.removeAll(current.parts()));
        retired.forEach(part -> wanted.addAll(sealOf(part.table()).files()));
        OrphanedFiles.delete(files, wanted);
    }
}
