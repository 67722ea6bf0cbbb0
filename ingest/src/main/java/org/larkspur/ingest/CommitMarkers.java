package org.larkspur.ingest;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Databricks leaves the parts of failed and overwritten exports in place, and records beside them which ones count. */
final class CommitMarkers {
    private static final String COMMITTED = "_committed_";
    private static final Pattern TRANSACTION = Pattern.compile("-tid-(\\d+)-");

    private CommitMarkers() {}

    /** @param files all those of the folder, with the markers */
    static void requireCurrent(Path folder, List<Path> files) throws IOException {
        Set<Path> present = Set.copyOf(files);
        Map<Path, Path> added = new LinkedHashMap<>();
        Set<Path> removed = new HashSet<>();
        for (Path file : files) {
            Matcher transaction = TRANSACTION.matcher(DataFiles.name(file));
            if (transaction.find()
                    && present.contains(file.resolveSibling("_started_" + transaction.group(1)))
                    && !present.contains(file.resolveSibling(COMMITTED + transaction.group(1)))) {
                throw new ImportException("its export was started, but not committed. Wait for that, or move it away")
                        .in(folder.relativize(file));
            }
            if (DataFiles.name(file).startsWith(COMMITTED)) {
                JsonNode commit = read(file);
                commit.path("added").forEach(name -> added.put(file.resolveSibling(name.asText()), file));
                for (JsonNode name : commit.path("removed")) {
                    Path stale = file.resolveSibling(name.asText());
                    removed.add(stale);
                    if (present.contains(stale)) {
                        throw new ImportException(DataFiles.name(file) + " says that it was replaced. Move it away")
                                .in(folder.relativize(stale));
                    }
                }
            }
        }
        for (Map.Entry<Path, Path> part : added.entrySet()) {
            if (!present.contains(part.getKey()) && !removed.contains(part.getKey())) {
                throw new ImportException(
                                "it lists %s, which is absent. Copy that part".formatted(DataFiles.name(part.getKey())))
                        .in(folder.relativize(part.getValue()));
            }
        }
    }

    private static JsonNode read(Path marker) throws IOException {
        try {
            return new ObjectMapper().readTree(marker.toFile());
        } catch (JsonProcessingException _) {
            throw new ImportException(DataFiles.name(marker)
                    + " is damaged, so not all the parts may be current. Export to an empty folder");
        }
    }
}
