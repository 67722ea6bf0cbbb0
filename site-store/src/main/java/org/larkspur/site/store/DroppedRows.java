package org.larkspur.site.store;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.larkspur.ingest.ImportException;

/** What to do with a publication in which a dataset loses a row, a column, or a column's values. */
public enum DroppedRows {
    REFUSE,
    ALLOW;

    public static final String FLAG = "--allow-dropped-rows";

    void check(List<DatasetChange> changes, Path folder) throws ImportException {
        String losses =
                changes.stream().flatMap(change -> change.loss().stream()).collect(Collectors.joining(" and of "));
        if (this == REFUSE && !losses.isEmpty()) {
            throw new ImportException(
                            "this would drop rows or columns of %s. A file replaces its whole dataset, so it must also hold all that is to stay, under the same keys and names. If they are meant to go, publish again with %s"
                                    .formatted(losses, FLAG))
                    .in(folder);
        }
    }
}
