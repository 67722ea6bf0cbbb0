package org.larkspur.site.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.source.ImportException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's part of the mark disk: the list of versions that jobs may still use, the files they came from, and their
 * rows' fingerprints. The list is the one authority on which version is current; rewriting it is the act of publishing.
 */
final class VersionArchive {
    private static final Logger LOG = LoggerFactory.getLogger(VersionArchive.class);

    /** @param publications oldest first */
    record Index(List<Publication> publications) {}

    /** @param tables the latest first */
    record History(List<Publication.Part> tables) {}

    static final String INDEX = "publications.json";

    /** Each costs 16 bytes a row. */
    private static final int TABLES_REMEMBERED_PER_DATASET = 12;

    private final Path index;
    private final Path history;
    private final Path unconfirmed;
    private final Path files;

    VersionArchive(Path folder) throws IOException {
        this.index = folder.resolve(INDEX);
        this.history = folder.resolve("history.json");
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
                && (!listed.equals(last.version()) || sourcesHeld(remembered) > sourcesHeld(last))) {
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

    private long sourcesHeld(Publication publication) {
        return publication.parts().stream().filter(part -> holds(part.source())).count();
    }

    /** The history is written after the list, so it shows a list that is missing. */
    void requireUnused() throws IOException {
        if (Files.notExists(index) && Files.exists(history)) {
            throw new IOException("%s is lost, so the site does not know which data it last published. To go on, %s"
                    .formatted(index, howToStartAnew()));
        }
    }

    String howToStartAnew() {
        return "set source_dir to all the data that it is to serve and its schemas, move %s away, and make an empty folder in its place"
                .formatted(index.getParent());
    }

    void record(List<Publication> publications) throws IOException {
        JsonFile.write(index, new Index(publications));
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
        JsonFile.write(history, new History(tables));
    }

    /** A copy rather than a link, since the owner may overwrite the file with next month's. */
    String retain(Path source) throws IOException {
        if (!Files.isRegularFile(source) || !Files.isReadable(source)) {
            throw new ImportException("it is not a file that the site can read").in(source);
        }
        String name = UUID.randomUUID() + "-" + source.getFileName();
        Durable.copy(source, files.resolve(name));
        return name;
    }

    /** Earlier releases left the first version's files with their owner. */
    boolean holds(String source) {
        return locate(source).startsWith(files) && Files.isRegularFile(locate(source));
    }

    /** Takes back a copy that no publication names. */
    void release(String source) throws IOException {
        Files.deleteIfExists(locate(source));
        Files.deleteIfExists(schema(source));
    }

    Path locate(String source) {
        return files.resolve(source);
    }

    /** The schema by which a source was read. A source that was imported before there were schemas has none. */
    Path schema(String source) {
        return files.resolve(UUID.nameUUIDFromBytes(source.getBytes(StandardCharsets.UTF_8)) + ".schema");
    }

    Path fingerprints(TableId table) {
        return files.resolve(table.hex() + ".rows");
    }

    void keepOnly(List<Publication.Part> parts) throws IOException {
        Set<Path> wanted = new HashSet<>();
        for (Publication.Part part : parts) {
            wanted.add(locate(part.source()));
            wanted.add(schema(part.source()));
            wanted.add(fingerprints(part.table()));
        }
        history().forEach(part -> wanted.add(fingerprints(part.table())));
        OrphanedFiles.delete(files, wanted);
    }
}
