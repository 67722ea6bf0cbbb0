package org.larkspur.site.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.protocol.disk.Durable;

/**
 * Files that no version names, found on a state disk that had no list of versions. They may be the last copy of a publication that the
 * mark disk is too old to know of, so they stay until the ledger has confirmed the site's version.
 */
record SparedFiles(Path folder) {
    List<Path> all() throws IOException {
        return Files.notExists(note())
                ? List.of()
                : Files.readAllLines(note(), StandardCharsets.ISO_8859_1).stream()
                        .filter(name -> name.matches("[\\w/.]+"))
                        .map(folder::resolve)
                        .toList();
    }

    void add(Set<Path> files) throws IOException {
        if (!files.isEmpty()) {
            Durable.write(
                    note(),
                    Stream.concat(all().stream(), files.stream())
                            .map(file -> folder.relativize(file) + "\n")
                            .distinct()
                            .collect(Collectors.joining())
                            .getBytes(StandardCharsets.ISO_8859_1));
        }
    }

    /** @return whether there were any */
    boolean release() {
        return note().toFile().delete();
    }

    /** The same, if they must go. */
    void forget() throws IOException {
        Files.deleteIfExists(note());
    }

    private Path note() {
        return folder.resolve("spared");
    }
}
