package org.larkspur.algebra.catalog;

import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * Where one site's rows lie among those of a host, which holds further columns for them. They are always one range of the host's rows,
 * in the same order, so row meets row.
 */
public sealed interface RowAlignment {
    SiteId caller();

    /** From 0, among the host's rows. */
    long firstRow();

    long rows();

    /** Names the host's cells in this range, given its version. With the caller's version, that names all the joined rows. */
    String contentAt(DataVersion host);

    /** The host has exactly its callers' keys, and theirs do not interleave. It checks that before it serves the range. */
    record ByKeys(SiteId caller, long firstRow, long rows) implements RowAlignment {
        @Override
        public String contentAt(DataVersion host) {
            return host.name();
        }
    }

    /**
     * The host has stored a row for each of the caller's, from that lender's list of borrowers.
     *
     * @param follows the caller's dataset
     * @param keys those of the caller's rows
     * @param version the caller's, when it gave that list
     * @param content stays the same while other lenders' ranges change
     */
    record Linked(
            SiteId caller,
            long firstRow,
            long rows,
            DatasetName follows,
            KeyDigest keys,
            DataVersion version,
            String content)
            implements RowAlignment {
        @Override
        public String contentAt(DataVersion host) {
            return content;
        }
    }
}
