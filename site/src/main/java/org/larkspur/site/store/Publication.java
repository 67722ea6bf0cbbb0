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

/** One version, and how to make it again. */
record Publication(DataVersion version, List<Part> parts) {
    /** @param source a file that gives this table, within the archive, or absolute if an earlier release left it with its owner; empty if there was none */
    record Part(DatasetName dataset, TableId table, String source) {}

    /** The same content always gets the same name. Without the secret, the name says nothing about the content. */
    static Publication of(Collection<Part> parts, Secret siteSecret) throws IOException {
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
