package org.larkspur.site.store;

import java.util.List;
import java.util.Set;

/** A table on the state disk that no list of versions names. */
public record UnlistedTable(SegmentList list, Set<String> columns) {
    /** For one that is a single file, which the store cannot read. */
    public static UnlistedTable inOneFile(SegmentId name, long rows, List<String> columns) {
        return new UnlistedTable(SegmentList.ofOneFile(name, rows, 0), Set.copyOf(columns));
    }
}
