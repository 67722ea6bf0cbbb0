package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.Publication.Part;
import org.larkspur.site.store.ServingRule.Otherwise;

/** Takes tables that have been imported through the checks on a new version, and into the archive. It serves nothing. */
record Publisher(
        StoreSettings settings,
        TableDirectory directory,
        VersionArchive archive,
        TableRestorer restorer,
        TableImporter importer) {
    /**
     * A version that is stored as soon as the list of versions names it.
     *
     * @param lack why it must wait, if it must
     */
    record Ready(Publication publication, List<DatasetChange> changes, Optional<String> lack) {}

    /** Refuses changes that lose more than the owner allows. */
    interface LossCheck {
        void check(List<DatasetChange> changes) throws IOException;
    }

    Ready prepare(Versions versions, List<Part> delivered, Optional<DataVersion> missed, LossCheck drops)
            throws IOException {
        return prepare(versions, delivered, missed, drops, false);
    }

    /**
     * Datasets that were not delivered carry over. A linked one has just the ranges that are delivered, if any are.
     *
     * @param missed the version that the site has published and lacks, if any
     */
    Ready prepare(
            Versions versions, List<Part> delivered, Optional<DataVersion> missed, LossCheck drops, boolean erases)
            throws IOException {
        Optional<Publication> last = versions.publications().stream().reduce((_, newer) -> newer);
        Optional<Publication> stored = last.map(_ -> versions.stored());
        Map<DatasetName, Part> parts = new HashMap<>();
        stored.ifPresent(publication -> publication.parts().forEach(part -> parts.put(part.dataset(), part)));
        delivered.stream()
                .flatMap(part -> part.people().link().stream())
                .forEach(link -> parts.values().removeIf(old -> old.people().isRangeOf(link.dataset())));
        List<Part> known = new ArrayList<>(versions.publications().reversed().stream()
                .flatMap(own -> own.parts().stream())
                .toList());
        known.addAll(archive.history());
        delivered.forEach(part -> parts.put(part.dataset(), part.namedAsIn(known)));
        Publication next = new UnitsRule(settings, directory).versionOf(parts.values(), missed);
        ServingRule rule = new ServingRule(
                settings,
                directory,
                restorer,
                new SideTables(directory, importer),
                new FillRule(archive, directory, next),
                versions,
                known);
        boolean mayWait = settings.needsApprovals().getAsBoolean() && !rule.isPartner(next);
        Optional<String> tooFew = last.isEmpty() || erases
                ? Optional.empty()
                : new VersionRule(archive, directory, restorer, settings).objectionTo(last.get(), next);
        requireNo(tooFew.filter(_ -> !mayWait));
        new CopyRule(settings, directory).check(last, next);
        new CatalogLimit(settings.site(), directory).check(next);
        List<DatasetChange> changes = DatasetChange.between(stored, next, directory, restorer);
        drops.check(changes);
        boolean wasServed = missed.equals(Optional.of(next.version()));
        ServingRule.Ruling ruling =
                rule.judge(next, erases ? Otherwise.CLOSES : wasServed ? Otherwise.SERVES : Otherwise.WAITS);
        Optional<String> lack = ruling.lack().or(() -> tooFew);
        requireNo(lack.filter(_ -> !mayWait));
        Publication ready = lack.isPresent() ? next.withoutCovers() : ruling.publication();
        List<Part> written = new ArrayList<>(delivered);
        written.addAll(ready.sideParts(directory));
        restorer.keepCopies(written, versions.parts(directory));
        return new Ready(ready, changes, lack);
    }

    private static void requireNo(Optional<String> lack) throws ImportException {
        if (lack.isPresent()) {
            throw new ImportException(
                    "TOO_FEW_ROWS: %s. Hold the change back until so many rows are new or changed, and have any partner hold back the same keys"
                            .formatted(lack.get()));
        }
    }
}
