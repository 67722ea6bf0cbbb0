package org.larkspur.site.store;

import java.util.List;
import java.util.stream.Collectors;
import org.larkspur.site.source.ImportException;

/** What to do with a publication in which a dataset loses over a tenth of its rows. */
public enum DroppedRows {
    REFUSE,
    ALLOW;

    public static final String FLAG = "--allow-dropped-rows";

    void check(List<DatasetChange> changes) throws ImportException {
        String large = changes.stream()
                .filter(DatasetChange::dropsOverATenth)
                .map(change -> "'%s' (%s)".formatted(change.dataset(), change.counts()))
                .collect(Collectors.joining(" and of "));
        if (this == REFUSE && !large.isEmpty()) {
            throw new ImportException(
                    "this would drop over a tenth of the rows of %s. A file replaces its whole dataset, so it must also hold the rows that are to stay, under the same keys. If they are meant to go, publish again with %s"
                            .formatted(large, FLAG));
        }
    }
}
