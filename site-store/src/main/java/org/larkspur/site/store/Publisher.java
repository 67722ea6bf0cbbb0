package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.Publication.Part;
import org.larkspur.site.store.VersionRecord.Waiting;

/** Takes tables that have been imported through the checks on a new version, and into the archive. It serves nothing. */
record Publisher(
        StoreSettings settings,
        TableDirectory directory,
        VersionArchive archive,
        TableRestorer restorer,
        TableImporter importer,
        LendersTerms terms) {
    /**
     * A version that is stored as soon as the list of versions names it.
     *
     * @param lack why it must wait, if it must
     * @param held all the versions that are served afterwards, oldest first
     */
    record Ready(
            Publication publication,
            List<DatasetChange> changes,
            Optional<String> lack,
            Erasure erasure,
            List<Publication> held) {
        List<Waiting> waiting() {
            return lack.stream().map(why -> new Waiting(publication, why)).toList();
        }
    }

    /** Refuses changes that lose more than the owner allows. */
    interface LossCheck {
        void check(List<DatasetChange> changes) throws IOException;
    }

    /**
     * Datasets that were not delivered carry over. A linked one has just the ranges that are delivered, if any are, or if a lender's
     * are erased.
     *
     * @param missed the version that the site has published and lacks, if any. If that followed an erasure which the site lacks too,
     *     the same rows are that erasure again
     */
    Ready prepare(Versions versions, List<Part> delivered, Optional<DataVersion> missed, LossCheck drops, Erasure asked)
            throws IOException {
        Optional<Publication> last = versions.publications().stream().reduce((_, newer) -> newer);
        Optional<Publication> stored = last.map(_ -> versions.stored());
        List<Part> known = new ArrayList<>(versions.publications().reversed().stream()
                .flatMap(own -> own.parts().stream())
                .toList());
        known.addAll(archive.history());
        Publication rows =
                new UnitsRule(settings, directory).versionOf(partsOf(stored, delivered, known, asked), missed);
        long made = last.map(own -> own.version().erasures()).orElse(0L);
        long seen = missed.map(DataVersion::erasures).orElse(0L);
        boolean wasServed = missed.equals(Optional.of(rows.version().afterErasures(Math.max(made, seen))));
        Erasure erasure = wasServed && seen > made ? Erasure.of(rows.ownParts()) : asked.withBooksIn(rows, directory);
        Publication next = rows.afterErasures(erasure.isAny() ? Math.max(made + 1, seen) : made);

        ServingRule rule = new ServingRule(
                settings,
                directory,
                restorer,
                new SideTables(directory, importer),
                new FillRule(archive, directory, next),
                terms,
                versions,
                known);
        VersionRule history = new VersionRule(archive, directory, restorer, settings, terms);
        Optional<String> tooFew = last.isEmpty() ? Optional.empty() : history.objectionTo(last.get(), next, erasure);
        List<Part> nearCopies = last.isEmpty() ? List.of() : history.nearCopiesIn(last.get(), next, erasure);
        requireNo(tooFew.filter(_ -> !rule.mayWait(next)));
        new CopyRule(settings, directory).check(last, next);
        new CatalogLimit(settings.site(), directory).check(next);
        List<DatasetChange> changes = DatasetChange.between(stored, next, directory, restorer);
        drops.check(changes);
        ServingRule.Ruling ruling = rule.judge(next, erasure, nearCopies, wasServed);
        Optional<String> lack = ruling.lack().or(() -> tooFew);
        requireNo(lack.filter(_ -> !rule.mayWait(next)));

        List<Publication> held = new ArrayList<>(versions.publications());
        if (lack.isEmpty()) {
            held.removeIf(old -> old.version().equals(next.version()));
            held.add(ruling.publication());
        } else if (erasure.isAny()) {
            // Only other datasets can lack anything, and they go on waiting.
            held.add(rule.judge(erased(last.orElseThrow(), next, erasure), erasure, nearCopies, true)
                    .publication());
        }
        List<Part> written = new ArrayList<>(delivered);
        written.addAll(lack.isEmpty() || erasure.isAny() ? held.getLast().sideParts(directory) : List.of());
        restorer.keepCopies(written, versions.parts(directory));
        return new Ready(
                lack.isPresent() ? next.withoutCovers() : ruling.publication(),
                changes,
                lack,
                erasure,
                erasure.isAny() && last.isPresent() ? outlasting(versions, held.getLast(), erasure) : held);
    }

    private static Collection<Part> partsOf(
            Optional<Publication> stored, List<Part> delivered, List<Part> known, Erasure erasure) {
        Map<DatasetName, Part> parts = new HashMap<>();
        stored.ifPresent(publication -> publication.parts().forEach(part -> parts.put(part.dataset(), part)));
        delivered.stream()
                .flatMap(part -> part.people().link().stream())
                .forEach(link -> parts.values().removeIf(old -> old.people().isRangeOf(link.dataset())));
        parts.values().removeIf(old -> erasure.lender().isPresent() && erasure.reaches(old));
        delivered.forEach(part -> parts.put(part.dataset(), part.namedAsIn(known)));
        return parts.values();
    }

    /** The other datasets' views still need their earlier tables, so those versions go on, without the erased rows. */
    private List<Publication> outlasting(Versions versions, Publication current, Erasure erasure) throws IOException {
        SequencedMap<DataVersion, Publication> all = new LinkedHashMap<>();
        for (Publication old : versions.answering().inService()) {
            Publication clean = erased(old, current, erasure);
            all.putLast(clean.version(), clean);
        }
        all.putLast(current.version(), current);
        return new Answering(List.copyOf(all.values())).inService();
    }

    /** An earlier version, with the later one's tables wherever the erasure reaches, and with its ranges. */
    private Publication erased(Publication earlier, Publication later, Erasure erasure) throws IOException {
        Predicate<Part> isReplaced =
                part -> erasure.reaches(part) || part.people().link().isPresent();
        List<Part> parts = Stream.concat(
                        earlier.parts().stream().filter(isReplaced.negate()),
                        later.parts().stream().filter(isReplaced))
                .toList();
        return Publication.of(parts, settings.siteSecret())
                .afterErasures(later.version().erasures());
    }

    private static void requireNo(Optional<String> lack) throws ImportException {
        if (lack.isPresent()) {
            throw new ImportException(
                    "TOO_FEW_ROWS: %s. Hold the change back until so many rows are new or changed, and have any partner hold back the same keys"
                            .formatted(lack.get()));
        }
    }
}
