package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;

/** What a refused publication, a crash or a retired version leaves in one of the store's own folders. */
public final class OrphanedFiles {
    private OrphanedFiles() {}

    public static void delete(Path folder, Set<Path> except) throws IOException {
        if (Files.isDirectory(folder)) {
            try (Stream<Path> entries = Files.list(folder)) {
                for (Path entry : entries.filter(path -> !except.contains(path)).toList()) {
                    if (!Files.isSymbolicLink(entry)) {
                        delete(entry, Set.of());
                    }
                    Files.deleteIfExists(entry);
                }
            }
        }
    }
}
