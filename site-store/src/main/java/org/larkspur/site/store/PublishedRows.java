package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.RowSource;

/** One dataset of the version that a site serves, for the owner's own process. It changes no file, so the site may be running. */
public final class PublishedRows implements AutoCloseable {
    private final DataVersion version;
    private final List<TableFile> files = new ArrayList<>();

    /** @param store the folder {@code store} of the site's {@code state_dir} */
    public PublishedRows(Path store, DatasetName dataset) throws IOException {
        Publication latest = CheckedJson.read(TableDirectory.recordIn(store), VersionRecord.class)
                .filter(record -> !record.publications().isEmpty())
                .orElseThrow(() -> new IOException(store + " holds no publication; start the site first"))
                .publications()
                .getLast();
        version = latest.version();
        TableId table = latest.part(dataset)
                .orElseThrow(() -> new IOException("the site has no dataset '%s'; it has %s"
                        .formatted(
                                dataset,
                                latest.ownParts().stream()
                                        .map(Publication.Part::dataset)
                                        .toList())))
                .table();
        try {
            for (Segment segment : SegmentList.read(TableDirectory.listIn(store, table), table)
                    .orElseThrow(PublishedRows::unreadable)
                    .segments()) {
                files.add(TableFile.map(TableDirectory.segmentIn(store, segment.id()))
                        .orElseThrow(PublishedRows::unreadable));
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    public DataVersion version() {
        return version;
    }

    /** In the order of their keys. Every cell has passed its checksum. */
    public RowSource rows() {
        return new StoredRows(files);
    }

    @Override
    public void close() {
        files.forEach(TableFile::close);
    }

    private static IOException unreadable() {
        return new IOException("a table is missing or damaged. Try again once the site is ready");
    }
}
