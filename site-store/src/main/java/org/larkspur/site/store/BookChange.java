package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    private final Erasure erasure;
    private final boolean keepsClasses;
    private final Step whole;
    private final LongPredicate isNew;
    private final Map<Integer, ClassTable.Pools> pools = new HashMap<>();
    private Step older;
    private ClassTable classes;
    private ClassTable.Census census;

    /** @param keepsClasses if not, only the rows that arrive count, and the book has no views */
    BookChange(ServingRule site, BookTable after, int threshold, int leastPart, Erasure erasure, boolean keepsClasses)
            throws IOException {
        this.site = site;
        this.datasets = after.datasets();
        this.erasure = erasure;
        this.keepsClasses = keepsClasses;
        Declarations declared = site.settings().declared().get();
        this.groups = keepsClasses ? new BookGroups(after, declared) : new BookGroups(after);
        this.needs =
                new Needs(groups, threshold, leastPart, declared.bins(), !erasure.isAny() && isServedIn(site.last()));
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
        Optional<String> unmet = unmetIn(0, Changes.WHOLE, whole, List.of());
        return unmet.isPresent() || !keepsClasses ? unmet : shortCoverOf(0, List.of());
    }

    /**
     * The datasets' parts with their covers, once the new version is to be current.
     *
     * @param lack if there is one, the book is closed
     */
    List<Part> recordedIn(Publication next, Optional<String> lack) throws IOException {
        List<Part> parts = partsIn(next);
        if (whole.turnover.kind() == Kind.ALL_NEW && lack.isEmpty()) {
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

    /** @return the views that the new version serves, whole or in part. The whole book is the first */
    private List<Integer> advanceViews(Map<String, List<Cover>> covers) throws IOException {
        List<Integer> served = new ArrayList<>(List.of(0));
        for (int view = 1; view < groups.views().size(); view++) {
            if (new Advance(view, covers, List.copyOf(served)).isServed()) {
                served.add(view);
            }
        }
        return served;
    }

    /** Decides what one view serves from the new version, and records its covers. */
    private final class Advance implements SegmentChoice.History {
        private final int view;
        private final BookGroups.View own;
        private final Map<String, List<Cover>> covers;
        private final List<Integer> beside;
        /** Newest first, down to the one that served every segment, or else to the erasure that closed the view. */
        private final List<Publication> earlier = new ArrayList<>();

        private final Map<Publication, Set<String>> maturedAlone = new HashMap<>();

        Advance(int view, Map<String, List<Cover>> covers, List<Integer> beside) {
            this.view = view;
            this.own = groups.views().get(view);
            this.covers = covers;
            this.beside = beside;
            for (Publication version : answering().held()) {
                if (!version.waitingViews().contains(own.name())) {
                    earlier.clear();
                }
                if (BookTable.of(datasets, version, site.directory()).isPresent()) {
                    earlier.addFirst(version);
                }
            }
        }

        boolean isServed() throws IOException {
            Step step = stepSince(earlier.getLast());
            List<String> untouched = versionOf(own.name()).isPresent() ? untouchedIn(view, step) : List.of();
            Optional<String> lack = unmetIn(view, recordIn(step.from), step, untouched);
            Optional<SegmentChoice> choice = choiceAfter(step, untouched);
            if (lack.isEmpty()
                    && choice.isPresent()
                    && !choice.get().passes(choice.get().all(), false)) {
                lack = Optional.of("too few rows have changed since some of its segments were served");
            }
            lack = lack.isPresent() ? lack : shortCoverOf(view, beside);
            if (lack.isEmpty()) {
                recordWhole(step, untouched, choice);
                return true;
            }
            covers.put(own.name(), forEach(Cover.lacking(lack.get())));
            return choice.isPresent() && !groups.outcomes().isEmpty() && isServedInPart(choice.get(), lack.get());
        }

        /** A version that did not serve the whole view was last compared as the whole book. */
        private String recordIn(Publication version) {
            return versionOf(own.name()).filter(version::equals).isPresent() ? own.name() : Changes.WHOLE;
        }

        private Step stepSince(Publication from) throws IOException {
            if (from.equals(site.last())) {
                return whole;
            } else if (older == null || !older.from.equals(from)) {
                // A step is large, so the last one goes first.
                older = null;
                older = stepFrom(from, recordIn(from));
            }
            return older;
        }

        private Optional<SegmentChoice> choiceAfter(Step step, List<String> untouched) throws IOException {
            BookTable.Field field = groups.book().fields().get(own.field());
            if (!field.column().levels().isEmpty() || own.starts().isEmpty()) {
                return Optional.empty();
            }
            List<SegmentChoice.Earlier> versions = new ArrayList<>();
            for (Publication version : earlier) {
                BookTable book = bookIn(version);
                int place = book.placeOf(field);
                versions.add(new SegmentChoice.Earlier(
                        version,
                        version.cutsOf(own.name()),
                        place < 0 ? groups.book().statistics(own.field()) : book.statistics(place)));
            }
            BitSet quiet = new BitSet();
            for (int part = 0; part < own.parts(); part++) {
                boolean isEmpty = step.turnover.totals()[view][part][BookGroups.ANY] == 0;
                quiet.set(
                        part,
                        isEmpty
                                ? !step.turnover.touches(view, part)
                                : untouched.contains(
                                        Changes.Span.of(part, own.starts()).text()));
            }
            return Optional.of(new SegmentChoice(own.starts(), versions, quiet::get, this));
        }

        @Override
        public Needs.Counts since(Publication version) throws IOException {
            Step step = stepSince(version);
            maturedAlone.put(version, maturedAloneIn(recordIn(version), step));
            return needs.countsIn(view, step.turnover, !erasure.isAny());
        }

        @Override
        public boolean suffice(Publication version, Needs.Counts counts, IntPredicate untouched, Needs.Scope scope) {
            IntPredicate alone = flag -> maturedAlone.get(version).contains(groups.nameOf(flag));
            return needs.unmetIn(view, counts, untouched, alone, scope).isEmpty();
        }

        private void recordWhole(Step step, List<String> untouched, Optional<SegmentChoice> choice) throws IOException {
            boolean keepsList = step.turnover.kind() == Kind.APPEND || step.turnover.kind() == Kind.NONE;
            covers.put(
                    own.name(),
                    coversSince(step.from, _ -> true).stream()
                            .map(cover -> keepsList ? cover : cover.withUntouched(untouched))
                            .toList());
            if (choice.isPresent()) {
                List<SegmentChoice.Comparison> newer =
                        new ArrayList<>(choice.get().comparisonsFor(choice.get().all()));
                newer.removeIf(comparison -> comparison.version().equals(step.from));
                int number = record(newer, choice.get());
                // Rows that were only added leave the earlier comparisons as binding as they were.
                boolean carries = step.turnover.kind() != Kind.REWRITE
                        && recordIn(step.from).equals(own.name());
                for (String name : carries
                        ? partsIn(step.from).getFirst().covers().comparisonsOf(own.name())
                        : List.<String>of()) {
                    covers.put(Covers.comparisonOf(own.name(), number++), coversOf(name, step));
                }
            }
        }

        private boolean isServedInPart(SegmentChoice choice, String lack) throws IOException {
            for (SegmentChoice.Borders borders : choice.choices(needs.leastPart())) {
                ServedCuts cuts = choice.cutsOf(borders);
                BitSet alone = choice.aloneAmong(cuts.summed());
                boolean divides = !borders.summed().isEmpty();
                if (divides) {
                    pools.put(view, new ClassTable.Pools(choice.runsOf(cuts.summed()), alone));
                }
                if (!divides || shortCoverOf(view, beside).isEmpty()) {
                    int summed = divides ? alone.cardinality() : 0;
                    int counted = choice.aloneAmong(cuts.counted()).cardinality() - summed;
                    String some = (summed == 0 ? "" : ". Segments that move on alone: " + summed)
                            + (counted <= 0
                                    ? ""
                                    : ". Segments that move on only for monitoring their rows: " + counted);
                    covers.put(own.name(), forEach(Cover.lacking(lack + some).with(cuts)));
                    record(choice.comparisonsFor(borders), choice);
                    return divides;
                }
                pools.remove(view);
            }
            return false;
        }

        /** @return how many they are */
        private int record(List<SegmentChoice.Comparison> comparisons, SegmentChoice choice) throws IOException {
            int number = 0;
            for (SegmentChoice.Comparison comparison : comparisons) {
                List<String> untouched = Stream.of(
                                comparison.cuts().summed(), comparison.cuts().counted())
                        .flatMap(cuts -> choice.untouchedAmong(cuts).stream())
                        .distinct()
                        .toList();
                ServedCuts cuts = comparison.cuts();
                BitSet alone = choice.aloneAmong(cuts.summed().isEmpty() ? cuts.counted() : cuts.summed());
                covers.put(
                        Covers.comparisonOf(own.name(), number++),
                        coversSince(comparison.version(), alone::get).stream()
                                .map(cover -> cover.withUntouched(untouched).with(comparison.cuts()))
                                .toList());
            }
            return number;
        }

        private List<Cover> coversSince(Publication from, IntPredicate alone) throws IOException {
            Step step = stepSince(from);
            List<RowSample.Row> left = step.turnover.left(view, alone);
            boolean isAsWhole = step == whole
                    && left.size() == whole.turnover.left().size()
                    && (whole.turnover.kind() == Kind.REWRITE || recordIn(from).equals(Changes.WHOLE));
            return isAsWhole ? covers.get(Changes.WHOLE) : coversOf(recordIn(from), step, left);
        }
    }

    /** @param record the name of the earlier version's cover */
    private Optional<String> unmetIn(int view, String record, Step step, List<String> untouched) {
        BookGroups.View own = groups.views().get(view);
        Set<String> alone = maturedAloneIn(record, step);
        return needs.unmetIn(
                view,
                needs.countsIn(view, step.turnover, keepsClasses && !erasure.isAny()),
                part -> untouched.contains(Changes.Span.of(part, own.starts()).text()),
                flag -> alone.contains(groups.nameOf(flag)),
                new Needs.Scope(false, view == 0));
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
        return groups.book().fields().stream().noneMatch(step.before::recodes);
    }

    private List<Cover> coversOf(String view, Step step) throws IOException {
        return coversOf(view, step, step.turnover.left());
    }

    private List<Cover> coversOf(String view, Step step, List<RowSample.Row> left) throws IOException {
        List<Cover> covers = new ArrayList<>();
        if (step.turnover.kind() == Kind.REWRITE || step.turnover.kind() == Kind.ALL_NEW) {
            List<Map<Copies, String>> copies = keepsClasses
                    ? site.side().copiesOf(step.turnover, left, step.before, groups, erasure)
                    : SideTables.noneFor(groups);
            String history = rewriteIn(step).text();
            copies.forEach(own -> covers.add(new Cover(history, own, "")));
            return covers;
        }
        List<Part> old = partsIn(step.from);
        List<Cover> earlier = old.stream().map(part -> part.coverOf(view)).toList();
        List<Map<Copies, String>> copies = site.side().carried(earlier, step.before, groups, erasure);
        boolean ofFlags = step.turnover.kind() == Kind.FLAGS;
        List<Map<Copies, String>> later = ofFlags
                ? site.side().copiesOf(step.turnover, left, step.before, groups, erasure)
                : SideTables.noneFor(groups);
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
                    keepsCodes(step) ? earlier.get(at).untouched() : List.of(),
                    earlier.get(at).cuts()));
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
        OptionalLong cover = census.shortCoverOf(view, beside, pools, needs.threshold());
        return cover.stream()
                .mapToObj(rows -> "%d of %d rows that set its totals apart from those already served"
                        .formatted(rows, needs.threshold()))
                .findAny();
    }

    private String classesAfter(List<Integer> views, DataVersion version) throws IOException {
        Optional<TableId> stored = storedClasses();
        if (!keepsClasses || (keepsItsRows() && (!erasure.isAny() || stored.isEmpty()))) {
            return stored.filter(_ -> keepsClasses).map(TableId::hex).orElse("");
        }
        List<Partition> served = classes().partitions().stream()
                .filter(partition -> views.contains(partition.view()))
                .toList();
        return site.side()
                .write(datasets.getFirst(), classes().serving(served, pools, version, isNew, erasure))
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

    private Answering answering() {
        return site.versions().answering().on(datasets);
    }

    /** The version that answers a view now, if it has this book. */
    private Optional<Publication> versionOf(String view) {
        return answering()
                .newestFor(view)
                .filter(version -> isServedIn(version)
                        && BookTable.of(datasets, version, site.directory()).isPresent());
    }

    private Step stepFrom(Publication from, String view) throws IOException {
        BookTable before = bookIn(from).speltAs(groups.book());
        return new Step(
                from,
                before,
                new Turnover(
                        before,
                        site.fills().changedSince(partsIn(from), groups.book()),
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
