package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ControlTotal;
import org.larkspur.ingest.Format;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.SchemaFile;

/**
 * A site that is no trial takes an export only with a {@link ControlTotal}. The import then holds the rows against it.
 *
 * @param remembered by dataset, the rows that a site which has lost its store last served. That count stands in for a stated one
 */
record TotalsRule(StoreSettings settings, Map<String, Long> remembered) {
    /** Before any file is read, which may take an hour. */
    void requireStated(Map<DatasetName, Path> sources) throws IOException {
        List<Path> lacking = new ArrayList<>();
        for (Map.Entry<DatasetName, Path> source : sources.entrySet()) {
            if (!remembered.containsKey(source.getKey().name()) && lacksTotal(source.getKey(), source.getValue())) {
                lacking.add(source.getValue());
            }
        }
        refuse(lacking);
    }

    /** @param read the tables of those sources */
    void requireRemembered(Map<DatasetName, Path> sources, List<Publication.Part> read, TableDirectory directory)
            throws IOException {
        List<Path> lacking = new ArrayList<>();
        for (Publication.Part part : read) {
            Path source = sources.get(part.dataset());
            if (directory.table(part.table()).rows()
                            != remembered.getOrDefault(part.dataset().name(), -1L)
                    && lacksTotal(part.dataset(), source)) {
                lacking.add(source);
            }
        }
        refuse(lacking);
    }

    private boolean lacksTotal(DatasetName dataset, Path source) throws IOException {
        if (settings.trial()) {
            return false;
        }
        Format format = SchemaFile.in(source.getParent(), dataset.name(), SchemaFile.NONE)
                .format();
        try {
            return ControlTotal.of(source, format).isEmpty();
        } catch (ImportException e) {
            throw e.in(source);
        }
    }

    private static void refuse(List<Path> lacking) throws ImportException {
        if (!lacking.isEmpty()) {
            throw ControlTotal.missing(lacking).in(lacking.getFirst().getParent());
        }
    }
}
