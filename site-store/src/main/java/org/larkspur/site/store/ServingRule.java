package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.gate.PartRules;
import org.larkspur.site.store.Covers.Copies;
import org.larkspur.site.store.Publication.Part;

/**
 * Decides whether a new version serves or waits, and records how it differs from the last. Under approvals each {@link BookTable} that has
 * changed needs cover. A site that admits any script serves at once, since such a script could read the rows that have changed.
 *
 * @param known the parts of earlier versions. A table that is published again gives the answers that it gave before
 */
record ServingRule(
        StoreSettings settings,
        TableDirectory directory,
        TableRestorer restorer,
        SideTables side,
        FillRule fills,
        LendersTerms terms,
        Versions versions,
        List<Part> known) {
    /** @param lack if there is one, the version must wait, and nothing is recorded of it */
    record Ruling(Publication publication, Optional<String> lack) {}

    Publication last() {
        return versions.publications().getLast();
    }

    /** A partner's ranges follow its lenders' versions, so none of its own can wait, and only rows that arrive count. */
    private boolean isPartner(Publication next) {
        return next.parts().stream()
                .anyMatch(part ->
                        part.people().link().isPresent() || settings.isLinked().test(part.dataset()));
    }

    /**
     * A book that lacks cover makes the version wait. If the erasure reaches that book, it is closed instead.
     *
     * @param nearCopies the erased tables that differ in only a few rows from one before the last. Their rows were served before, so
     *     none counts as new
     * @param wasServed the site has served this version before, and has lost the record. It then waits for nothing
     */
    Ruling judge(Publication next, Erasure erasure, List<Part> nearCopies, boolean wasServed) throws IOException {
        Map<DatasetName, Part> recorded = new HashMap<>();
        for (Part part : next.parts()) {
            recorded.put(part.dataset(), hasMoved(part) ? part : asFirst(part));
        }
        Set<DatasetName> withoutArrivals = new HashSet<>();
        Map<BookChange, Optional<String>> changes = new LinkedHashMap<>();
        for (List<Part> parts : booksOf(next)) {
            List<DatasetName> datasets = parts.stream().map(Part::dataset).toList();
            Erasure own = erasure.in(parts);
            BookTable after = BookTable.of(datasets, next, directory).orElseThrow();
            BookTable before = BookTable.of(datasets, last(), directory).orElseThrow();
            if (!wasServed && settings.needsApprovals().getAsBoolean()) {
                for (Part old :
                        parts.stream().flatMap(part -> knownAs(part).stream()).toList()) {
                    fills.check(old);
                }
            }
            Optional<String> narrow = tooFewForColumns(parts.getFirst(), next);
            boolean isSame = parts.stream()
                    .allMatch(part -> part.table().equals(servedAs(part).table()));
            Optional<RowHistory> refresh =
                    isSame || own.isAny() ? Optional.empty() : refreshOf(parts, before, after, next);
            if (refresh.isPresent()) {
                parts.forEach(part -> recorded.put(part.dataset(), part.with(refresh.get())));
            } else if (!needsApprovals(parts.getFirst())) {
                for (Part part : parts) {
                    recorded.put(part.dataset(), part.with(historyAtOnce(part, after.beginsWith(before), own)));
                }
            } else if (!own.isAny() && (isSame ? narrow.isEmpty() : wereServedTogether(parts))) {
                parts.forEach(part -> recorded.put(part.dataset(), asBefore(part)));
            } else {
                boolean keepsClasses = !isPartner(next) && !before.hasDuplicateKey() && !after.hasDuplicateKey();
                BookChange change = new BookChange(
                        this,
                        after,
                        thresholdOf(parts.getFirst(), next),
                        leastPart(parts.getFirst(), next),
                        own,
                        keepsClasses);
                Optional<String> lack = change.keepsItsRows() ? narrow : change.lack();
                if (lack.isPresent() && !own.isAny() && !wasServed) {
                    return new Ruling(next, lack.map(why -> "%s has %s".formatted(namesOf(datasets), why)));
                }
                if (parts.stream().anyMatch(part -> nearCopies.stream().anyMatch(near -> isOfOneTable(part, near)))) {
                    lack = Optional.of("it differs from an earlier version in too few rows");
                    withoutArrivals.addAll(datasets);
                }
                changes.put(change, lack.filter(_ -> own.isAny()));
            }
        }
        for (BookChange change : changes.keySet()) {
            change.recordedIn(next, changes.get(change)).forEach(part -> recorded.put(part.dataset(), part));
        }
        String noArrivals = RowHistory.ofRewrite(List.of()).text();
        withoutArrivals.forEach(
                dataset -> recorded.compute(dataset, (_, part) -> part.with(noArrivals, part.covers())));
        return new Ruling(
                new Publication(
                        next.version(),
                        next.parts().stream()
                                .map(part -> withBeside(recorded.get(part.dataset()), next, erasure))
                                .toList()),
                Optional.empty());
    }

    /** Its record unless the last version has its dataset too. */
    private Part asFirst(Part part) throws IOException {
        boolean isNewRange = part.people().link().isPresent()
                && !part.people().isList()
                && last().part(part.dataset()).isEmpty();
        return isNewRange && needsApprovals(part)
                ? new WithdrawnRanges(settings).recorded(part)
                : part.with(RowHistory.FIRST);
    }

    /** A range and its list of people stand for the same rows. */
    private static boolean isOfOneTable(Part part, Part other) {
        return part.dataset().equals(other.dataset()) || LinkedRange.isListOf(part, other);
    }

    private Part withBeside(Part part, Publication next, Erasure erasure) {
        if (versions.publications().isEmpty() || !mayWait(next)) {
            return part;
        }
        return erasure.reaches(part)
                ? Answering.beside(part, Stream.of())
                : versions.answering().recorded(part, known);
    }

    private boolean needsApprovals(Part part) {
        return settings.needsApprovals().getAsBoolean() || terms.needApprovalsFor(part);
    }

    boolean mayWait(Publication next) {
        return settings.needsApprovals().getAsBoolean() && !isPartner(next);
    }

    /** A range that has gone to another of its {@link RangeSlots} is what it was. */
    private boolean hasMoved(Part part) {
        return part.people().link().filter(link -> link.slot() > 0).isPresent()
                && !part.history().isEmpty();
    }

    private Optional<RowHistory> refreshOf(List<Part> parts, BookTable before, BookTable after, Publication next)
            throws IOException {
        Part part = parts.getFirst();
        if (!needsApprovals(part)
                || !isPartner(next)
                || parts.size() > 1
                || servedAs(part).isClosed()) {
            return Optional.empty();
        }
        int people = Integer.highestOneBit(2 * part.people().rowsPerPerson() - 1);
        int threshold = terms.thresholdOf(part, settings) * people;
        return Refresh.historyOf(
                before.speltAs(after),
                historyOf(servedAs(part), Changes.WHOLE, last()),
                after,
                threshold,
                leastPart(part, next));
    }

    private static String namesOf(List<DatasetName> datasets) {
        return datasets.stream().map(dataset -> "'" + dataset + "'").collect(Collectors.joining(" with "));
    }

    /** Those that the last version has too. Their datasets have the same keys in it, and in the next. */
    private List<List<Part>> booksOf(Publication next) {
        Map<Object, List<Part>> books = new LinkedHashMap<>();
        for (Part part : next.parts()) {
            if (!versions.publications().isEmpty()
                    && last().part(part.dataset()).isPresent()
                    && !hasMoved(part)
                    && !part.people().isList()) {
                SegmentedTable after = directory.table(part.table());
                SegmentedTable before = directory.table(servedAs(part).table());
                boolean isAlone =
                        part.people().link().isPresent() || before.hasDuplicateKey() || after.hasDuplicateKey();
                books.computeIfAbsent(
                                isAlone ? part.dataset() : List.of(before.keys(), after.keys()), _ -> new ArrayList<>())
                        .add(part);
            }
        }
        return List.copyOf(books.values());
    }

    private Part servedAs(Part part) {
        return last().part(part.dataset()).orElseThrow();
    }

    /** The latest record of the same table. */
    private Optional<Part> knownAs(Part part) {
        return Stream.concat(Stream.of(servedAs(part)), known.stream())
                .filter(old ->
                        old.dataset().equals(part.dataset()) && old.table().equals(part.table()))
                .findFirst();
    }

    /** Tables of different versions make a book that was never served. One that an erasure closed comes back closed. */
    private boolean wereServedTogether(List<Part> parts) {
        if (parts.stream().anyMatch(part -> knownAs(part).isEmpty())) {
            return false;
        }
        return parts.size() == 1
                || parts.stream()
                        .noneMatch(part -> part.table().equals(servedAs(part).table()))
                || versions.publications().stream()
                        .anyMatch(version -> parts.stream()
                                .allMatch(part -> version.part(part.dataset())
                                        .filter(old -> old.table().equals(part.table()))
                                        .isPresent()));
    }

    /** The classes are the latest, since nothing that was served meanwhile can be taken back. */
    private Part asBefore(Part part) {
        Part old = knownAs(part).orElseThrow();
        return part.with(
                old.history(),
                new Covers(servedAs(part).covers().classes(), old.covers().views()));
    }

    private RowHistory historyAtOnce(Part part, boolean isAppend, Erasure erasure) throws IOException {
        Optional<Part> same = knownAs(part);
        if (same.isPresent() && !erasure.isAny()) {
            return RowHistory.parse(same.get().history());
        }
        long before = directory.table(servedAs(part).table()).rows();
        return isAppend
                ? historyOf(servedAs(part), Changes.WHOLE, last())
                        .withBatchesFrom(directory.table(part.table()).rows() > before ? List.of(before) : List.of())
                : RowHistory.FIRST;
    }

    RowHistory historyOf(Part part, String view, Publication version) throws IOException {
        String text = part.coverOf(view).history();
        return text.isEmpty()
                ? new UnrecordedBatches(settings, directory, restorer).historyOf(part, version)
                : RowHistory.parse(text);
    }

    /** Further columns, in any dataset with the same keys, raise the number of rows that an earlier change needs. */
    private Optional<String> tooFewForColumns(Part part, Publication next) {
        Part old = servedAs(part);
        long left = old.coverOf(Changes.WHOLE)
                .table(Copies.LEFT)
                .flatMap(table -> SideTables.find(table, directory))
                .map(SegmentedTable::rows)
                .orElse(0L);
        int needed = leastPart(part, next);
        return RowHistory.parse(old.history())
                .latestChanges(directory.table(old.table()).rows(), left)
                .stream()
                .filter(rows -> rows < needed && rows >= leastPart(old, last()))
                .mapToObj(rows -> "%d of the %d new rows that its further columns need".formatted(rows, needed))
                .findAny();
    }

    private int leastPart(Part part, Publication version) {
        return new PartRules(thresholdOf(part, version))
                .leastPart(version.beside(part, directory).stream()
                        .mapToInt(
                                other -> directory.table(other.table()).schema().size())
                        .sum());
    }

    /** As a job's, it grows with the rows of one person. A range's people are counted by the {@link LinkRule}. */
    private int thresholdOf(Part part, Publication version) {
        int most = version.beside(part, directory).stream()
                .filter(other -> other.people().link().isEmpty())
                .mapToInt(other -> other.people().rowsPerPerson())
                .max()
                .orElse(1);
        return terms.thresholdOf(part, settings) * Integer.highestOneBit(2 * most - 1);
    }
}
