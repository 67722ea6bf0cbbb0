package org.larkspur.protocol.codec;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.protocol.Wire;

/**
 * One of a site's publications, as those who saw it remember it. The same rows always get the same version, so only the number
 * puts publications in order.
 *
 * @param rows by dataset, for the operator of a site that has lost this publication
 * @param schemas see {@link PublicationState#schemas}
 */
public record NumberedVersion(long number, DataVersion version, Map<String, Long> rows, String schemas) {
    public NumberedVersion {
        schemas = Objects.requireNonNullElse(schemas, "");
        rows = Collections.unmodifiableMap(new TreeMap<>(rows));
    }

    public NumberedVersion(long number, DataVersion version, Map<String, Long> rows) {
        this(number, version, rows, "");
    }

    public static NumberedVersion of(long number, DataVersion version, String schemas, List<Holding> holdings) {
        return new NumberedVersion(
                number,
                version,
                holdings.stream()
                        .collect(Collectors.toMap(holding -> holding.dataset().name(), Holding::rows)),
                schemas);
    }

    public static NumberedVersion decode(Wire.NumberedVersion wire) {
        return new NumberedVersion(
                wire.getNumber(), new DataVersion(wire.getVersion()), wire.getRowsMap(), wire.getSchemas());
    }

    public Wire.NumberedVersion encode() {
        return Wire.NumberedVersion.newBuilder()
                .setNumber(number)
                .setVersion(version.name())
                .putAllRows(rows)
                .setSchemas(schemas)
                .build();
    }

    /** Whether both have the same rows and, as far as is known, read the next file alike. The other may know more: its fills. */
    public boolean hasContentOf(NumberedVersion other) {
        return version.equals(other.version) && (other.schemas.isEmpty() || other.schemas.startsWith(schemas));
    }

    /** Such as "version 5875c33d ('loans': 2,000 rows)". */
    public String describe() {
        return rows.entrySet().stream()
                .map(dataset -> String.format(Locale.ROOT, "'%s': %,d rows", dataset.getKey(), dataset.getValue()))
                .collect(Collectors.joining(", ", "version " + version + " (", ")"));
    }
}
