package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.ClassTable.Partition;
import org.larkspur.site.store.Covers.Copies;
import org.larkspur.site.store.Covers.Cover;
import org.larkspur.site.store.Publication.Part;
import org.larkspur.site.store.Turnover.Kind;

/** One book's step from the version that serves to a new one: whether it has cover, and which of its views can follow. */
final class BookChange {
    /** A version that a view has served, and how the new one differs from it. */
    private record Step(Publication from, BookTable before, Turnover turnover) {}

    private final ServingRule site;
    private final List<DatasetName> datasets;
    private final BookGroups groups;
    private final Needs needs;
    private final boolean erases;
    private final boolean keepsClasses;
    private final Step whole;
    private final LongPredicate isNew;
    private ClassTable classes;
    private ClassTable.Census census;

    /** @param keepsClasses if not, only the rows that arrive count, and the book has no views */
    BookChange(ServingRule site, BookTable after, int threshold, int leastPart, boolean erases, boolean keepsClasses)
            throws IOException {
        this.site = site;
        this.datasets = after.datasets();
        this.erases = erases;
        this.keepsClasses = keepsClasses;
        Declarations declared = site.settings().declared().get();
        this.groups = keepsClasses ? new BookGroups(after, declared) : new BookGroups(after);
        this.needs = new Needs(groups, threshold, leastPart, declared.bins(), !erases && isServedIn(site.last()));
        this.whole = stepFrom(site.last(), Changes.WHOLE);
        long[] arrived = whole.turnover.arrived().stream()
                .mapToLong(RowSample.Row::position)
                .toArray();
        this.isNew = row -> Arrays.binarySearch(arrived, row) >= 0;
    }

    boolean keepsItsRows() {
        return whole.turnover.kind() == Kind.NONE;
    }

    /** Why the whole book cannot be answered from the new version. */
    Optional<String> lack() throws IOException {
        if (keepsItsRows() || whole.turnover.kind() == Kind.ALL_NEW) {
            return Optional.empty();
        }
        Optional<String> unmet = unmetIn(0, whole, List.of());
        return unmet.isPresent() || !keepsClasses ? unmet : shortCoverOf(0, List.of());
    }

    /**
     * The datasets' parts with their covers, once the new version is to be current.
     *
     * @param lack if there is one, the book is closed
     */
    List<Part> recordedIn(Publication next, Optional<String> lack) throws IOException {
        List<Part> parts = partsIn(next);
        if (whole.turnover.kind() == Kind.ALL_NEW) {
            return parts.stream().map(part -> part.with(RowHistory.FIRST)).toList();
        }
        Map<String, List<Cover>> covers = new HashMap<>();
        List<Integer> served = new ArrayList<>();
        if (lack.isPresent()) {
            groups.views()
                    .forEach(view -> covers.put(view.name(), forEach(Cover.lacking("it waits with the whole book"))));
            covers.put(Changes.WHOLE, forEach(new Cover(rewriteIn(whole).text(), Map.of(), lack.get())));
        } else if (keepsItsRows()) {
            for (Part old : partsIn(site.last())) {
                for (String view : old.covers().views().keySet()) {
                    covers.put(view, coversOf(view, whole));
                }
            }
            covers.put(Changes.WHOLE, coversOf(Changes.WHOLE, whole));
        } else {
            covers.put(Changes.WHOLE, coversOf(Changes.WHOLE, whole));
            served.addAll(advanceViews(covers));
        }
        String table = classesAfter(served, next.version());
        return IntStream.range(0, parts.size())
                .mapToObj(at -> parts.get(at)
                        .withCovers(
                                table,
                                covers.keySet().stream()
                                        .collect(Collectors.toMap(
                                                view -> view,
                                                view -> covers.get(view).get(at)))))
                .toList();
    }

    /** @return the views that the new version serves. The whole book is the first */
    private List<Integer> advanceViews(Map<String, List<Cover>> covers) throws IOException {
        List<Integer> served = new ArrayList<>(List.of(0));
        Step step = whole;
        for (int view = 1; view < groups.views().size(); view++) {
            String name = groups.views().get(view).name();
            Publication from = versionOf(name).orElse(site.last());
            step = from.equals(site.last()) ? whole : from.equals(step.from) ? step : stepFrom(from, name);
            List<String> untouched = versionOf(name).isPresent() ? untouchedIn(view, step) : List.of();
            Optional<String> lack = unmetIn(view, step, untouched);
            lack = lack.isPresent() ? lack : shortCoverOf(view, served);
            if (lack.isPresent()) {
                covers.put(name, forEach(Cover.lacking(lack.get())));
            } else {
                served.add(view);
                boolean isAsWhole = step == whole
                        && (whole.turnover.kind() == Kind.REWRITE
                                || versionOf(name).isEmpty());
                boolean keepsList = step.turnover.kind() == Kind.APPEND || step.turnover.kind() == Kind.NONE;
                covers.put(
                        name,
                        (isAsWhole ? covers.get(Changes.WHOLE) : coversOf(name, step))
                                .stream()
                                        .map(cover -> keepsList ? cover : cover.withUntouched(untouched))
                                        .toList());
            }
        }
        return served;
    }

    private Optional<String> unmetIn(int view, Step step, List<String> untouched) {
        BookGroups.View own = groups.views().get(view);
        Set<String> alone = maturedAloneIn(own.name(), step);
        return needs.unmetIn(
                view,
                step.turnover,
                keepsClasses && !erases,
                part -> untouched.contains(Changes.Span.of(part, own.starts()).text()),
                flag -> alone.contains(groups.nameOf(flag)));
    }

    /** A flag that has once changed by itself cannot be judged by the last rewrite again. */
    private Set<String> maturedAloneIn(String view, Step step) {
        Set<String> flags = new HashSet<>();
        partsIn(step.from)
                .forEach(part -> flags.addAll(part.coverOf(view).matured().keySet()));
        step.turnover.changedFlags().stream().mapToObj(groups::nameOf).forEach(flags::add);
        return flags;
    }

    private List<String> untouchedIn(int view, Step step) throws IOException {
        BookGroups.View own = groups.views().get(view);
        List<Cover> earlier = partsIn(step.from).stream()
                .map(part -> part.coverOf(own.name()))
                .toList();
        boolean wasRewritten = historyIn(step.from, own.name()).isRewritten()
                || earlier.stream().anyMatch(cover -> !cover.matured().isEmpty());
        return IntStream.range(0, own.parts())
                .filter(part ->
                        step.turnover.totals()[view][part][BookGroups.ANY] > 0 && !step.turnover.touches(view, part))
                .mapToObj(part -> Changes.Span.of(part, own.starts()).text())
                .filter(span -> !wasRewritten
                        || (keepsCodes(step)
                                && earlier.stream()
                                        .anyMatch(cover -> cover.untouched().contains(span))))
                .toList();
    }

    private boolean keepsCodes(Step step) {
        return groups.book().fields().stream()
                .map(step.before::placeOf)
                .filter(place -> place >= 0)
                .map(place -> step.before.fields().get(place))
                .allMatch(
                        old -> old.column().equals(groups.columnOf(groups.book().placeOf(old))));
    }

    private List<Cover> coversOf(String view, Step step) throws IOException {
        List<Cover> covers = new ArrayList<>();
        if (step.turnover.kind() == Kind.REWRITE || step.turnover.kind() == Kind.ALL_NEW) {
            List<Map<Copies, String>> copies = keepsClasses
                    ? site.side().copiesOf(step.turnover, step.before, groups, erases)
                    : SideTables.noneFor(groups);
            String history = rewriteIn(step).text();
            copies.forEach(own -> covers.add(new Cover(history, own, "")));
            return covers;
        }
        List<Part> old = partsIn(step.from);
        List<Cover> earlier = old.stream().map(part -> part.coverOf(view)).toList();
        List<Map<Copies, String>> copies = site.side().carried(earlier, groups, erases);
        boolean ofFlags = step.turnover.kind() == Kind.FLAGS;
        List<Map<Copies, String>> later =
                ofFlags ? site.side().copiesOf(step.turnover, step.before, groups, erases) : SideTables.noneFor(groups);
        Map<String, Long> matured =
                maturedAloneIn(view, step).stream().collect(Collectors.toMap(flag -> flag, _ -> step.before.rows()));
        for (int at = 0; at < old.size(); at++) {
            copies.get(at)
                    .keySet()
                    .removeIf(kind -> ofFlags && (kind == Copies.LATER_BEFORE || kind == Copies.LATER_AFTER));
            copies.get(at).putAll(later.get(at));
            RowHistory history = site.historyOf(old.get(at), view, step.from)
                    .withBatchesFrom(step.turnover.kind() == Kind.APPEND ? List.of(step.before.rows()) : List.of());
            covers.add(new Cover(
                    history.text(),
                    copies.get(at),
                    earlier.get(at).lack(),
                    ofFlags ? matured : earlier.get(at).matured(),
                    keepsCodes(step) ? earlier.get(at).untouched() : List.of()));
        }
        return covers;
    }

    private static RowHistory rewriteIn(Step step) {
        return RowHistory.ofRewrite(
                step.turnover.arrived().stream().map(RowSample.Row::position).toList());
    }

    private Optional<String> shortCoverOf(int view, List<Integer> beside) throws IOException {
        if (census == null) {
            census = classes()
                    .count(IntStream.range(0, groups.views().size()).boxed().collect(Collectors.toSet()), isNew);
        }
        OptionalLong cover = census.shortCoverOf(view, beside, needs.threshold());
        return cover.stream()
                .mapToObj(rows -> "%d of %d rows that set its totals apart from those already served"
                        .formatted(rows, needs.threshold()))
                .findAny();
    }

    private String classesAfter(List<Integer> views, DataVersion version) throws IOException {
        Optional<TableId> stored = storedClasses();
        if (!keepsClasses || (keepsItsRows() && (!erases || stored.isEmpty()))) {
            return stored.filter(_ -> keepsClasses).map(TableId::hex).orElse("");
        }
        List<Partition> served = classes().partitions().stream()
                .filter(partition -> views.contains(partition.view()))
                .toList();
        return site.side()
                .write(datasets.getFirst(), classes().serving(served, version, isNew, erases))
                .hex();
    }

    /** A view that the table lacks has been served all the same: by a first version, an earlier release, or since the policy changed. */
    private ClassTable classes() throws IOException {
        if (classes == null) {
            classes = new ClassTable(storedClasses().map(site.directory()::table), groups, partitions());
            Map<Publication, List<Partition>> unrecorded = new LinkedHashMap<>();
            for (Partition partition : classes.unrecorded()) {
                Publication version =
                        versionOf(groups.views().get(partition.view()).name()).orElse(site.last());
                unrecorded.computeIfAbsent(version, _ -> new ArrayList<>()).add(partition);
            }
            for (Publication version : unrecorded.keySet()) {
                RowHistory history = historyIn(version, Changes.WHOLE);
                TableId table = site.side()
                        .write(
                                datasets.getFirst(),
                                classes.assuming(
                                        unrecorded.get(version), version.version(), bookIn(version), history::batchOf));
                classes = new ClassTable(Optional.of(site.directory().table(table)), groups, classes.partitions());
            }
        }
        return classes;
    }

    private Optional<TableId> storedClasses() {
        return partsIn(site.last()).stream()
                .map(part -> part.covers().classes())
                .filter(table -> !table.isEmpty())
                .map(TableId::new)
                .filter(table -> SideTables.find(table, site.directory()).isPresent())
                .max(Comparator.comparingLong(
                        table -> site.directory().table(table).rows()));
    }

    /** A few rows of a part whose outcome is unknown are no group: each job's own rule refuses their sums. */
    private List<Partition> partitions() {
        List<Partition> partitions = new ArrayList<>();
        for (int at = 0; at < groups.views().size(); at++) {
            int view = at;
            String name =
                    groups.views().get(view).name() + groups.views().get(view).starts();
            for (int outcome : groups.outcomes()) {
                BookGroups.Flag flag = groups.flags().get(outcome);
                long[][] totals = whole.turnover.totals()[view];
                String ofOutcome = name + groups.columnOf(flag.field()).name();
                partitions.add(new Partition(Sha256.hex(ofOutcome), view, row -> {
                    int part = groups.partOf(view, row);
                    int state = flag.stateIn(row);
                    boolean isFew = totals[part][BookGroups.kindOf(outcome, BookGroups.UNKNOWN)] < needs.threshold();
                    return 1
                            + BookGroups.STATES * part
                            + (state == BookGroups.UNKNOWN && isFew ? BookGroups.OTHER : state);
                }));
            }
            if (groups.outcomes().isEmpty()) {
                partitions.add(new Partition(Sha256.hex(name), view, row -> 1 + groups.partOf(view, row)));
            }
        }
        return partitions;
    }

    /** The version that answers a view now, if it has this book. */
    private Optional<Publication> versionOf(String view) {
        return Versions.answering(site.versions().publications(), Set.of(view))
                .filter(version -> isServedIn(version)
                        && BookTable.of(datasets, version, site.directory()).isPresent());
    }

    private Step stepFrom(Publication from, String view) throws IOException {
        BookTable before = bookIn(from);
        return new Step(
                from,
                before,
                new Turnover(
                        before,
                        historyIn(from, view),
                        isServedIn(from),
                        site.side().lastMaturedIn(partsIn(from).getFirst().coverOf(view)),
                        groups,
                        needs.threshold()));
    }

    /** A dataset that was added to the book later has a shorter one. */
    private RowHistory historyIn(Publication version, String view) throws IOException {
        List<RowHistory> histories = new ArrayList<>();
        for (Part part : partsIn(version)) {
            histories.add(site.historyOf(part, view, version));
        }
        return Collections.max(
                histories, Comparator.comparingInt(own -> own.text().length()));
    }

    private boolean isServedIn(Publication version) {
        return partsIn(version).stream().noneMatch(Part::isClosed);
    }

    private BookTable bookIn(Publication version) {
        return BookTable.of(datasets, version, site.directory()).orElseThrow();
    }

    private List<Part> partsIn(Publication version) {
        return datasets.stream()
                .flatMap(dataset -> version.part(dataset).stream())
                .toList();
    }

    private List<Cover> forEach(Cover cover) {
        return Collections.nCopies(datasets.size(), cover);
    }
}
