package org.larkspur.site.store;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.site.store.Publication.Part;

/**
 * The datasets of whose earlier rows a publication may leave no trace. All others keep their history, their copies and the versions that
 * answer their views. The version's name counts the erasures, so the one write that publishes it also records this.
 *
 * @param lender if there is one, it reaches only that lender's ranges of these datasets
 */
record Erasure(Set<DatasetName> datasets, Optional<SiteId> lender) {
    static final Erasure NONE = new Erasure(Set.of(), Optional.empty());

    static Erasure of(Collection<Part> parts) {
        return new Erasure(parts.stream().map(Part::dataset).collect(Collectors.toSet()), Optional.empty());
    }

    static Erasure ofRanges(DatasetName dataset, SiteId lender) {
        return new Erasure(Set.of(dataset), Optional.of(lender));
    }

    boolean isAny() {
        return !datasets.isEmpty();
    }

    boolean reaches(Part part) {
        return part.people()
                .link()
                .map(link ->
                        datasets.contains(link.dataset()) && lender.stream().allMatch(link.lender()::equals))
                .orElseGet(() -> lender.isEmpty() && datasets.contains(part.dataset()));
    }

    /** As one book sees it. */
    Erasure in(List<Part> book) {
        return book.stream().anyMatch(this::reaches) ? this : NONE;
    }

    /** Datasets with the same keys have the same rows, and share what the site remembers of them. */
    Erasure withBooksIn(Publication next, TableDirectory directory) {
        Set<DatasetName> all = new HashSet<>(datasets);
        next.ownParts().stream()
                .filter(this::reaches)
                .flatMap(part -> next.beside(part, directory).stream())
                .forEach(part -> all.add(part.dataset()));
        return new Erasure(all, lender);
    }
}
