package org.larkspur.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Refuses a part whose place says that it may be another version of a part, whose rows could all differ from the original's. */
final class PartNames {
    private PartNames() {}

    /** @param parts relative to the folder */
    static void requireSideBySide(Path folder, List<Path> parts) throws IOException {
        Map<Path, Path> targets = new HashMap<>();
        for (Path part : parts) {
            if (DataFiles.foldersOf(part).anyMatch(StrayFiles::isBackup)) {
                throw new ImportException("by its folder's name it is a copy. Move it away, or rename that").in(part);
            }
            if (part.getNameCount() != parts.getFirst().getNameCount()) {
                throw new ImportException(
                        "%s and %s lie at different depths, so one may be a copy. Move it away, or put them side by side"
                                .formatted(parts.getFirst(), part));
            }
            Path twin = targets.putIfAbsent(folder.resolve(part).toRealPath(), part);
            if (twin != null) {
                throw new ImportException(
                        "%s and %s are one file, through a link. Move the link away".formatted(twin, part));
            }
        }
    }
}
