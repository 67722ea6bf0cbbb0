package org.larkspur.site.store;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;

/** What to do with an append of rows without keys, if the dataset once grew by those very rows. Only ALLOW takes one that repeats some. */
public enum RepeatedRows {
    REFUSE,
    ALLOW,
    SKIP;

    public static final String FLAG = "--allow-repeated-rows";

    public static final String SKIP_FLAG = "--skip-repeated-rows";

    /**
     * The datasets that get their files' rows.
     *
     * @param fresh those whose rows are new beyond doubt
     */
    Set<DatasetName> toAppend(Set<DatasetName> repeated, Set<DatasetName> fresh, Map<DatasetName, Path> files)
            throws ImportException {
        if (this == REFUSE && !repeated.isEmpty()) {
            throw new ImportException(
                            "these very rows were added to %s before, and without a column 'key' nothing tells whether they are new. Nothing was appended now%s. If you are repeating that append, it has succeeded for these rows: add %s to append only the others. If they are new rows with the same values, or were taken back since, add %s"
                                    .formatted(
                                            quoted(repeated),
                                            fresh.isEmpty() ? "" : ", not even the new rows of " + quoted(fresh),
                                            SKIP_FLAG,
                                            FLAG))
                    .in(repeated.stream()
                            .map(dataset -> files.get(dataset).toString())
                            .collect(Collectors.joining(" and ")));
        }
        return this == ALLOW ? Stream.concat(fresh.stream(), repeated.stream()).collect(Collectors.toSet()) : fresh;
    }

    private static String quoted(Set<DatasetName> datasets) {
        return datasets.stream().map("'%s'"::formatted).collect(Collectors.joining(" and "));
    }
}
