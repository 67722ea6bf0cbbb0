package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.Publication.Part;

/** Takes tables that have been imported through the checks on a new version, and into the archive. It serves nothing. */
record Publisher(StoreSettings settings, TableDirectory directory, VersionArchive archive, TableRestorer restorer) {
    /** A version that may be served as soon as the list of versions names it. */
    record Ready(Publication publication, List<DatasetChange> changes) {}

    /** Refuses changes that lose more than the owner allows. */
    interface LossCheck {
        void check(List<DatasetChange> changes) throws IOException;
    }

    /**
     * Datasets that were not delivered carry over. A linked one has just the ranges that are delivered, if any are.
     *
     * @param missed the version that the site has published and lacks, if any
     */
    Ready prepare(Versions versions, List<Part> delivered, Optional<DataVersion> missed, LossCheck drops)
            throws IOException {
        Optional<Publication> last = versions.publications().stream().reduce((_, newer) -> newer);
        Map<DatasetName, Part> parts = new HashMap<>();
        last.ifPresent(publication -> publication.parts().forEach(part -> parts.put(part.dataset(), part)));
        delivered.stream()
                .flatMap(part -> part.people().link().stream())
                .forEach(link -> parts.values().removeIf(old -> old.people().isRangeOf(link.dataset())));
        List<Part> known = new ArrayList<>(versions.parts());
        known.addAll(archive.history());
        delivered.forEach(part -> parts.put(part.dataset(), part.namedAsIn(known)));
        Publication next = new UnitsRule(settings, directory).versionOf(parts.values(), missed);
        if (last.isPresent()) {
            new VersionRule(archive, directory, restorer, settings).check(last.get(), next);
        }
        new CopyRule(settings, directory).check(last, next);
        new CatalogLimit(settings.site(), directory).check(next);
        List<DatasetChange> changes = DatasetChange.between(last, next, directory, restorer);
        drops.check(changes);
        next = new BatchRule(settings, directory, restorer).withHistories(next, last, known);
        restorer.keepCopies(delivered, versions.parts());
        return new Ready(next, changes);
    }
}
