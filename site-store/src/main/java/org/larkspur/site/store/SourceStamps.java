package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.SourceFiles;
import org.larkspur.protocol.disk.FileStamp;

/**
 * An owner's files as they were when the command came. An import goes on after its command is interrupted, and must not take a
 * file that is being exported again for a whole one.
 */
record SourceStamps(Path folder, Map<Path, Optional<FileStamp>> stamps) {
    static SourceStamps of(Path folder) throws IOException {
        Set<Path> files = new HashSet<>();
        for (Path source : SourceFiles.in(folder).values()) {
            files.addAll(SourceFiles.filesOf(source));
        }
        try (DirectoryStream<Path> beside = Files.newDirectoryStream(folder, "*.*.json")) {
            beside.forEach(files::add);
        }
        return new SourceStamps(folder, files.stream().collect(Collectors.toMap(file -> file, FileStamp::of)));
    }

    /** @return the same parts, which were read from these files */
    List<Publication.Part> requireUnchanged(List<Publication.Part> read) throws IOException {
        if (!equals(of(folder))) {
            throw new ImportException(
                            "its files changed while they were read, so nothing was published. Run the command again once the export has finished")
                    .in(folder);
        }
        return read;
    }
}
