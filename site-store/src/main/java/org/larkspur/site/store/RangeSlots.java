package org.larkspur.site.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.site.store.Publication.Part;

/**
 * The ranges that one dataset has for one lender. Slot 0 has the latest, with which the next is compared. An earlier one moves to a free
 * slot for as long as the lender answers some view from its version.
 *
 * @param parts the ranges and their lists
 * @param mayHaveMissedOne whether the lender may have made an erasure that its versions do not count: see {@link LendersTerms#UNHEARD}
 */
record RangeSlots(List<Part> parts, boolean mayHaveMissedOne) {
    static RangeSlots of(Publication publication, DatasetName dataset, SiteId lender, LendersTerms terms) {
        return new RangeSlots(
                publication.parts().stream()
                        .filter(part -> part.people()
                                .link()
                                .filter(link -> link.dataset().equals(dataset)
                                        && link.lender().equals(lender))
                                .isPresent())
                        .toList(),
                terms.isUnheard(lender));
    }

    /**
     * The versions that are still to be linked, oldest first. One that was passed over stays so, since ranges only go forward: the rows
     * that came after it would count as new a second time.
     *
     * @param wasWithdrawn whether the partner has once deleted this lender's ranges
     */
    List<DataVersion> lacking(DatasetName follows, LenderVersions versions, boolean wasWithdrawn) {
        boolean mayHaveHadLater = parts.isEmpty() ? wasWithdrawn : hasErasedRows(versions);
        List<DataVersion> lacking = new ArrayList<>();
        boolean hasLater = false;
        for (DataVersion version : versions.served().reversed()) {
            Optional<People.Link> range = rangeFor(version, versions)
                    .filter(link -> link.lent().follows().equals(follows));
            if (range.map(People.Link::isStale).orElse(!hasLater)) {
                lacking.addFirst(version);
            }
            hasLater |= range.isPresent() || mayHaveHadLater;
        }
        return lacking;
    }

    Optional<Part> latest() {
        return parts.stream()
                .filter(part -> slotOf(part) == 0 && !part.people().isList())
                .findAny();
    }

    /** Where the range for that version belongs. */
    int slotFor(DataVersion version, LenderVersions versions) {
        return rangeFor(version, versions).map(People.Link::slot).orElse(0);
    }

    /** @param made a range and its list, in their slot */
    RangeSlots with(List<Part> made, LenderVersions versions) {
        People.Link fresh = linkOf(made.getFirst());
        List<Part> all = new ArrayList<>(made);
        List<Part> others = parts.stream()
                .filter(part -> !versionOf(part).equals(fresh.lent().version()))
                .filter(part -> isNeeded(part, versions) || (fresh.slot() > 0 && slotOf(part) == 0))
                .toList();
        int free = IntStream.iterate(1, slot -> slot + 1)
                .filter(slot -> others.stream().noneMatch(part -> slotOf(part) == slot))
                .findFirst()
                .orElseThrow();
        others.forEach(part -> all.add(slotOf(part) == fresh.slot() ? LinkedRange.movedTo(free, part) : part));
        return new RangeSlots(all, mayHaveMissedOne);
    }

    /** Without the ranges that no job can use any more. The latest stays, but after an erasure no job sees it. */
    RangeSlots following(LenderVersions versions) {
        return new RangeSlots(
                renamed(versions).stream()
                        .filter(part -> slotOf(part) == 0 || isNeeded(part, versions))
                        .map(part -> isErased(part, versions)
                                ? part.with(part.people().stale())
                                : part)
                        .toList(),
                mayHaveMissedOne);
    }

    /** An erasure gives all of a lender's versions new names. A range of rows that it has not changed goes on under the new one. */
    private List<Part> renamed(LenderVersions versions) {
        List<DataVersion> free = new ArrayList<>(versions.served().reversed());
        Map<Integer, People.Lent> bySlot = new HashMap<>();
        for (Part range : parts.stream()
                .filter(part -> !part.people().isList())
                .sorted(Comparator.comparingInt(RangeSlots::slotOf))
                .toList()) {
            People.Lent lent = linkOf(range).lent();
            Optional<DataVersion> same = free.stream()
                    .filter(version -> isErased(range, versions)
                            ? !lent.table().isEmpty() && lent.table().equals(versions.tableOf(version, lent.follows()))
                            : version.equals(lent.version()))
                    .findFirst();
            same.ifPresent(free::remove);
            bySlot.put(
                    slotOf(range),
                    same.map(version -> lent.in(version, versions)).orElse(lent));
        }
        return parts.stream()
                .map(part -> part.with(part.people().with(bySlot.get(slotOf(part)))))
                .toList();
    }

    boolean hasErasedRows(LenderVersions versions) {
        return parts.stream().anyMatch(part -> isErased(part, versions));
    }

    private boolean isErased(Part part, LenderVersions versions) {
        return versionOf(part).erasures() < versions.current().erasures()
                || (mayHaveMissedOne && !versions.served().contains(versionOf(part)));
    }

    private boolean isNeeded(Part part, LenderVersions versions) {
        return versions.served().contains(versionOf(part)) && !isErased(part, versions);
    }

    private Optional<People.Link> rangeFor(DataVersion version, LenderVersions versions) {
        return links().filter(link -> link.lent().version().equals(version)
                        && (link.slot() == 0 || !versions.current().equals(version)))
                .findAny();
    }

    private Stream<People.Link> links() {
        return parts.stream().map(RangeSlots::linkOf);
    }

    private static People.Link linkOf(Part part) {
        return part.people().link().orElseThrow();
    }

    private static DataVersion versionOf(Part part) {
        return linkOf(part).lent().version();
    }

    private static int slotOf(Part part) {
        return linkOf(part).slot();
    }
}
