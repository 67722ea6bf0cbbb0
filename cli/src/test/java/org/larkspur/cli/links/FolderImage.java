package org.larkspur.cli.links;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.larkspur.site.store.OrphanedFiles;

/** All the files under a folder at one moment, as a snapshot of its disk would keep them. */
record FolderImage(SortedSet<Path> folders, SortedMap<Path, byte[]> files) {
    static FolderImage of(Path root) throws IOException {
        FolderImage image = new FolderImage(new TreeSet<>(), new TreeMap<>());
        try (Stream<Path> all = Files.walk(root)) {
            for (Path path : all.toList()) {
                if (Files.isDirectory(path)) {
                    image.folders.add(path);
                } else {
                    image.files.put(path, Files.readAllBytes(path));
                }
            }
        }
        return image;
    }

    static void delete(Path fileOrFolder) throws IOException {
        OrphanedFiles.delete(fileOrFolder, Set.of());
        Files.deleteIfExists(fileOrFolder);
    }

    /** Makes that file or folder what it was. */
    void restore(Path part) throws IOException {
        delete(part);
        for (Path folder : folders) {
            if (folder.startsWith(part)) {
                Files.createDirectories(folder);
            }
        }
        for (Map.Entry<Path, byte[]> file : files.entrySet()) {
            if (file.getKey().startsWith(part)) {
                Files.write(file.getKey(), file.getValue());
            }
        }
    }
}
