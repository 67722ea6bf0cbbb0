package org.larkspur.site.store;

import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;

/** One version: the table of each dataset. */
public record Publication(DataVersion version, List<Part> parts) {
    /** @param schema the archive's name for the schema by which it was imported; empty for rows from a program */
    public record Part(DatasetName dataset, TableId table, String schema) {
        /** A program can give its rows again, and they may be too many to hold twice. */
        boolean needsCopy() {
            return !schema.isEmpty();
        }
    }

    /** The same content always gets the same name. Without the secret, the name says nothing about the content. */
    public static Publication of(Collection<Part> parts, Secret siteSecret) throws IOException {
        List<Part> sorted =
                parts.stream().sorted(Comparator.comparing(Part::dataset)).toList();
        String content = sorted.stream()
                .map(part -> part.dataset() + "=" + part.table().hex())
                .collect(Collectors.joining(" ", "version ", ""));
        return new Publication(new DataVersion(HexFormat.of().formatHex(siteSecret.derive(content), 0, 12)), sorted);
    }

    Optional<Part> part(DatasetName dataset) {
        return parts.stream().filter(part -> part.dataset().equals(dataset)).findAny();
    }
}
