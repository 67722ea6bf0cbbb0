package org.larkspur.site.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.Publication.Part;

/**
 * Finds the version that answers a new job. Each published table records which earlier tables of its dataset may answer beside it.
 * Going back to that table brings its record back, so the tables that came after it answer nothing more.
 *
 * @param held oldest first. The last is the current one
 */
record Answering(List<Publication> held) {
    /** Without the versions that have a withdrawn table of one of these datasets. */
    Answering on(Collection<DatasetName> datasets) {
        List<Part> current = held.getLast().parts().stream()
                .filter(part -> datasets.contains(part.dataset()))
                .toList();
        return new Answering(held.stream()
                .filter(version -> current.stream()
                        .allMatch(part -> version.part(part.dataset()).stream()
                                .allMatch(old -> part.covers().allowBeside(old.table()))))
                .toList());
    }

    /** The newest that serves every segment of a view. */
    Optional<Publication> newestFor(String view) {
        return newestFor(Set.of(WantedView.allOf(view)));
    }

    Optional<Publication> newestFor(Set<WantedView> demands) {
        return held.reversed().stream()
                .filter(version -> demands.stream().allMatch(demand -> demand.isMetBy(version)))
                .findFirst();
    }

    /** The current one, and each older one that some view needs. Oldest first. */
    List<Publication> inService() {
        Set<Publication> needed = new HashSet<>(Set.of(held.getLast()));
        held.getLast().ownParts().stream()
                .filter(part -> !part.covers().waiting().isEmpty())
                .forEach(part -> needed.addAll(on(List.of(part.dataset())).needed()));
        return held.stream().filter(needed::contains).toList();
    }

    /**
     * Each that answers some cohorts which no newer one answers together. While a view is closed, the oldest stays too, since the view's
     * changed rows are counted from it.
     */
    private List<Publication> needed() {
        List<Publication> needed = new ArrayList<>();
        for (Publication version : held.reversed()) {
            if (needed.stream().noneMatch(newer -> newer.answersAllOf(version))) {
                needed.add(version);
            }
        }
        if (held.getLast().waitingViews().stream()
                .anyMatch(view -> newestFor(view).isEmpty())) {
            needed.add(held.getFirst());
        }
        return needed;
    }

    /**
     * Gives a table that follows these versions its record. One that is published again gets its own back. If it had none, the tables
     * that came before it may answer.
     *
     * @param known the parts of the held versions and then those that the site remembers, in each case the latest first
     */
    Part recorded(Part part, List<Part> known) {
        List<Part> own = known.stream()
                .filter(old -> old.dataset().equals(part.dataset()))
                .toList();
        List<TableId> tables = own.stream().map(Part::table).toList();
        int latest = tables.indexOf(part.table());
        if (latest < 0) {
            List<Publication> allowed = on(List.of(part.dataset())).held;
            return beside(
                    part,
                    inService().stream()
                            .filter(allowed::contains)
                            .flatMap(version -> version.part(part.dataset()).stream()));
        }
        List<String> before = own.get(latest).covers().beside();
        return latest == 0 || !before.isEmpty()
                ? part.withBeside(before)
                : beside(part, own.stream().skip(tables.lastIndexOf(part.table())));
    }

    static Part beside(Part part, Stream<Part> earlier) {
        return part.withBeside(Stream.concat(earlier, Stream.of(part))
                .map(own -> own.table().hex())
                .distinct()
                .toList());
    }
}
