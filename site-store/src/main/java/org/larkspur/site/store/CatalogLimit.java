package org.larkspur.site.store;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.ImportException;
import org.larkspur.protocol.codec.Announcement;

/** Keeps what a site has to announce within what the coordinators keep. */
record CatalogLimit(SiteId site, TableDirectory directory) {
    void check(Publication next) throws IOException {
        Map<DatasetName, Integer> sizes = sizesOf(next);
        long bytes = sizes.values().stream().mapToLong(Integer::longValue).sum();
        if (bytes > Announcement.MAX_BYTES_OF_HOLDINGS) {
            Map.Entry<DatasetName, Integer> largest = Collections.max(sizes.entrySet(), Map.Entry.comparingByValue());
            throw new ImportException(("the names of the columns and levels of all the site's datasets would take %d"
                            + " bytes, and the limit is %d. '%s' takes the most, %d: give it fewer levels, or shorter names")
                    .formatted(bytes, Announcement.MAX_BYTES_OF_HOLDINGS, largest.getKey(), largest.getValue()));
        }
    }

    private Map<DatasetName, Integer> sizesOf(Publication publication) throws IOException {
        Map<DatasetName, Integer> sizes = new HashMap<>();
        for (Publication.Part part : publication.ownParts()) {
            sizes.put(
                    part.dataset(),
                    Announcement.bytesOf(
                            directory.table(part.table()).holding(site, part.dataset(), part.currencies())));
        }
        return sizes;
    }
}
