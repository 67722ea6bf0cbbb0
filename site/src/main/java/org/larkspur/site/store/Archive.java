package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.site.disk.Durable;
import org.larkspur.site.disk.JsonFile;

/**
 * The store's part of the mark disk: the list of versions that jobs may still use, the files they came from, and their
 * rows' fingerprints. The list is the one authority on which version is current; rewriting it is the act of publishing.
 */
final class Archive {
    /** @param publications oldest first */
    record Index(List<Publication> publications) {}

    private final Path index;
    private final Path files;

    Archive(Path folder) throws IOException {
        this.index = folder.resolve("publications.json");
        this.files = Durable.createFolder(folder.toAbsolutePath().normalize().resolve("archive"));
    }

    List<Publication> publications() throws IOException {
        return Files.notExists(index)
                ? List.of()
                : JsonFile.read(index, Index.class).publications();
    }

    void record(List<Publication> publications) throws IOException {
        JsonFile.write(index, new Index(publications));
    }

    /** A copy rather than a link, since the owner may overwrite the file with next month's. */
    String retain(Path source) throws IOException {
        String name = UUID.randomUUID() + "-" + source.getFileName();
        Durable.copy(source, files.resolve(name));
        return name;
    }

    Path locate(String source) {
        return files.resolve(source);
    }

    Path fingerprints(TableId table) {
        return files.resolve(table.hex() + ".rows");
    }

    void keepOnly(List<Publication.Part> parts) throws IOException {
        Leftovers.delete(
                files,
                parts.stream()
                        .flatMap(part -> Stream.of(locate(part.source()), fingerprints(part.table())))
                        .collect(Collectors.toSet()));
    }
}
