package org.larkspur.site.policy;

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
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.DoubleSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.groups.ColumnGroups;
import org.larkspur.algebra.groups.GroupPiece;
import org.larkspur.gate.OutcomeRules;
import org.larkspur.site.policy.CertifiedGroups.Pool;
import org.larkspur.site.policy.CertifiedGroups.Stretch;
import org.larkspur.site.policy.CountedClasses.Outcome;
import org.larkspur.site.policy.Cuts.Cut;
import org.larkspur.site.policy.Layer.Counts;
import org.larkspur.site.survey.Grid;
import org.larkspur.site.survey.Histogram;

/** Finds a variable's {@link CertifiedGroups} from its histogram. */
final class Certification {
    /** A range with a smaller share of the rows is not divided in a list, though its edges are judged. */
    private static final double FINEST = 1.0 / 96;

    private static final int LONGEST_SCALE = 12;

    private final GroupedVariable subject;
    private final Histogram histogram;
    private final CountedClasses classes;
    private final int threshold;
    private final Grid grid;
    private final List<Layer> layers;
    private final Counts total;
    private final Cuts cuts;

    private Certification(GroupedVariable subject, Histogram histogram) {
        this.subject = subject;
        this.histogram = histogram;
        this.classes = subject.classes();
        this.threshold = subject.rules().threshold();
        this.grid = histogram.grid();
        this.layers = Layer.allOf(histogram, subject);
        this.total = Counts.of(histogram, _ -> true);
        this.cuts = new Cuts(layers, total.rows(), subject.rules());
    }

    /** @param histogram with the flags of the subject's classes first */
    static CertifiedGroups of(GroupedVariable subject, Histogram histogram) {
        Certification own = new Certification(subject, histogram);
        boolean isNested =
                !own.classes.strict().isEmpty() && own.classes.outcome().isEmpty();
        Set<IntUnaryOperator> merges =
                Set.copyOf(isNested ? subject.division().parts().merges() : List.of());
        return subject.codes()
                .map(codes -> own.ofLevels(codes, merges, new HashMap<>()))
                .orElseGet(own::ofNumber);
    }

    private CertifiedGroups ofNumber() {
        List<Double> declared = subject.cuts();
        Map<Integer, Edge> edges = new LinkedHashMap<>();
        DoubleStream.concat(
                        declared.stream().flatMapToDouble(cut -> DoubleStream.of(Math.nextDown(cut), cut)),
                        DoubleStream.of(grid.edges()))
                .forEach(at -> edges.putIfAbsent(grid.cellOf(at) + 1, new Edge(at, declared)));
        subject.asked().forEach(at -> edges.putIfAbsent(grid.cellOf(at) + 1, new Edge(at, declared)));
        Map<Integer, Optional<Thin>> objections = new HashMap<>();
        edges.forEach((cell, edge) -> objections.put(cell, objectionTo(edge)));

        long present = rowsIn(0, grid.gapsCell());
        ToLongFunction<Edge> weight = edge -> declared.contains(edge.at()) || declared.contains(Math.nextUp(edge.at()))
                ? Long.MAX_VALUE
                : total.rows().upTo(edge.high()) - total.rows().upTo(edge.low());
        List<Cut> candidates = new ArrayList<>(List.of(new Cut(grid.gapsCell(), Optional.empty())));
        edges.entrySet().stream()
                .filter(edge -> objections.get(edge.getKey()).isEmpty()
                        && rowsIn(edge.getKey(), grid.gapsCell()) > 0
                        && weight.applyAsLong(edge.getValue()) >= FINEST * present)
                .sorted(Comparator.comparingLong(edge -> -weight.applyAsLong(edge.getValue())))
                .forEach(edge -> candidates.add(
                        new Cut(edge.getKey(), Optional.of(edge.getValue()).filter(_ -> subject.isGuarded()))));
        List<Cut> made = cuts.among(candidates, classes);
        List<CertifiedGroup> groups = groupsBetween(
                made.subList(0, Math.min(made.size(), Fragment.Groups.MOST_INTERVALS - 1)),
                (from, to) -> binOf(from, to, edges.keySet()));
        return certified(groups, made, this::fillOfNumber, stretchesOf(objections), List.of());
    }

    private Optional<Thin> objectionTo(Edge edge) {
        return layers.stream()
                .filter(layer -> !layer.allows(edge, Counts::rows, threshold))
                .map(Layer::place)
                .findFirst()
                .or(() -> Optional.of(new Thin(0, 0, true)).filter(_ -> !subject.allowsAfterRefresh(edge.at())));
    }

    /** @param objections to each edge, by the cell after it */
    private List<Stretch> stretchesOf(Map<Integer, Optional<Thin>> objections) {
        List<Stretch> stretches = new ArrayList<>();
        for (int first = 0, next; first <= grid.gapsCell(); first = next + 1) {
            next = first;
            while (next < grid.gapsCell() && rowsIn(next, next + 1) == 0) {
                next++;
            }
            List<Optional<Thin>> found = IntStream.rangeClosed(first, next)
                    .mapToObj(objections::get)
                    .filter(Objects::nonNull)
                    .toList();
            if (first == 0 || next == grid.gapsCell() || found.contains(Optional.<Thin>empty())) {
                stretches.add(new Stretch(boundBefore(first), boundBefore(next), List.of()));
            } else if (!found.isEmpty()) {
                stretches.add(new Stretch(
                        boundBefore(first),
                        boundBefore(next),
                        found.getFirst().stream().toList()));
            }
        }
        return stretches;
    }

    /** Its ends are edges, or values that enough rows share. */
    private List<GroupPiece> binOf(int from, int to, Set<Integer> edges) {
        List<GroupPiece> pieces = new ArrayList<>();
        int[] held = IntStream.range(from, Math.min(to, grid.gapsCell()))
                .filter(cell -> rowsIn(cell, cell + 1) > 0)
                .toArray();
        if (held.length == 1 && isCommon(held[0])) {
            pieces.add(GroupPiece.value(0, grid.bounds()[held[0]]));
        } else if (held.length > 0) {
            int first = held[0];
            int end = held[held.length - 1] + 1;
            while (first > 0 && !edges.contains(first) && !isCommon(first)) {
                first--;
            }
            while (end < grid.gapsCell() && !edges.contains(end) && !isCommon(end - 1)) {
                end++;
            }
            int mode = commonestIn(from, to);
            boolean hasMode = mode >= 0 && 2 * rowsIn(mode, mode + 1) > rowsIn(first, end);
            pieces.add(new GroupPiece(
                    0, boundBefore(first), boundBefore(end), hasMode ? grid.bounds()[mode] : Double.NaN));
        }
        if (to > grid.gapsCell() && rowsIn(grid.gapsCell(), to) > 0) {
            pieces.add(GroupPiece.gaps(0));
        }
        return pieces;
    }

    /**
     * The roundest number in the middle three fifths of the first batch, which no cohort and no append moves, and on which lenders
     * of any size mostly agree. A short scale keeps its highest value, whose bin holds the gaps, since another fill would cost it a bin.
     */
    private double fillOfNumber() {
        Distribution first =
                Counts.of(histogram, stratum -> stratum.batch() == 0).rows();
        long present = first.in(0, grid.gapsCell());
        int[] heaps = IntStream.range(0, grid.gapsCell())
                .filter(cell -> isCommon(cell) && first.in(cell, cell + 1) >= threshold)
                .toArray();
        long heaped =
                Arrays.stream(heaps).mapToLong(cell -> first.in(cell, cell + 1)).sum();
        if (heaps.length > 0 && heaps.length <= LONGEST_SCALE && present - heaped < threshold) {
            int top = heaps[heaps.length - 1];
            if (first.in(top + 1, grid.gapsCell()) == 0) {
                return grid.bounds()[top];
            }
        }
        DoubleStream common =
                IntStream.range(0, grid.gapsCell()).filter(this::isCommon).mapToDouble(cell -> grid.bounds()[cell]);
        return DoubleStream.concat(DoubleStream.of(grid.edges()), common)
                .filter(value -> {
                    int cell = grid.cellOf(value);
                    long below = first.in(0, grid.isOneValue(cell) ? cell : cell + 1);
                    return present >= 2L * threshold && 5 * first.upTo(value) >= present && 5 * below <= 4 * present;
                })
                .findFirst()
                .orElse(0);
    }

    /**
     * The levels of each pool are moved side by side, so that a group is a run of cells as a bin is. A label's groups are unions of
     * those of every coarser division. If a cohort could pool a level with other neighbours, two tables would give its few defaults.
     *
     * @param merges see {@link Parts#merges}
     * @param coarser the divisions that are done, by the merges that they have left
     */
    private CertifiedGroups ofLevels(
            Codes codes, Set<IntUnaryOperator> merges, Map<Set<IntUnaryOperator>, CertifiedGroups> coarser) {
        List<Pool> pools = new ArrayList<>();
        int[] leader = IntStream.rangeClosed(0, codes.gaps()).toArray();
        for (Layer layer : layers) {
            for (BitSet pool : layer.poolsOf(codes, threshold)) {
                if (join(pool.stream(), leader)) {
                    pools.add(new Pool(pool.stream().boxed().toList(), layer.place()));
                }
            }
        }
        for (IntUnaryOperator merge : merges) {
            Set<IntUnaryOperator> left = new HashSet<>(merges);
            left.remove(merge);
            if (!coarser.containsKey(left)) {
                coarser.put(
                        left, new Certification(subject, histogram.withParts(merge)).ofLevels(codes, left, coarser));
            }
            for (CertifiedGroup group : coarser.get(left).groups()) {
                join(group.pieces().stream().mapToInt(own -> own.isGaps() ? codes.gaps() : (int) own.high()), leader);
            }
        }
        int[] order = IntStream.rangeClosed(codes.first(), codes.gaps())
                .filter(code -> rowsIn(codes.cellOf(code), codes.cellOf(code) + 1) > 0)
                .boxed()
                .sorted(Comparator.comparingInt(code -> leader[code]))
                .mapToInt(code -> code)
                .toArray();
        // The cuts of one binary tree of the codes come in the same order at every site. The first parts the gaps from
        // the rest.
        IntUnaryOperator height = at -> leader[order[at]] == codes.gaps()
                ? Integer.MAX_VALUE
                : Integer.highestOneBit((leader[order[at - 1]] - codes.first()) ^ (leader[order[at]] - codes.first()));
        List<Cut> candidates = IntStream.range(1, order.length)
                .filter(at -> leader[order[at - 1]] != leader[order[at]])
                .boxed()
                .sorted(Comparator.comparingInt(at -> -height.applyAsInt(at)))
                .map(at -> new Cut(at, Optional.empty()))
                .toList();
        Certification moved = new Certification(
                subject,
                histogram.withCells(IntStream.of(order).map(codes::cellOf).toArray()));
        List<Cut> made = moved.cuts.among(candidates, classes);
        List<CertifiedGroup> groups = moved.groupsBetween(
                made,
                (from, to) -> IntStream.range(from, Math.min(to, order.length))
                        .mapToObj(at -> order[at] == codes.gaps() ? GroupPiece.gaps(0) : GroupPiece.value(0, order[at]))
                        .toList());
        return certified(groups, made, () -> 0, List.of(), pools);
    }

    /** Gives these codes and their companions one leader. False if they had one already. */
    private static boolean join(IntStream codes, int[] leader) {
        Set<Integer> joined = codes.mapToObj(code -> leader[code]).collect(Collectors.toSet());
        if (joined.size() > 1) {
            int lowest = Collections.min(joined);
            Arrays.setAll(leader, code -> joined.contains(leader[code]) ? lowest : leader[code]);
        }
        return joined.size() > 1;
    }

    private List<CertifiedGroup> groupsBetween(
            List<Cut> made, BiFunction<Integer, Integer, List<GroupPiece>> piecesOf) {
        NavigableMap<Integer, Integer> ranks = new TreeMap<>(Map.of(0, -1));
        IntStream.range(0, made.size()).forEach(rank -> ranks.put(made.get(rank).cell(), rank));
        List<CertifiedGroup> groups = new ArrayList<>();
        ranks.forEach((from, rank) -> {
            int to = Objects.requireNonNullElse(ranks.higherKey(from), grid.cells());
            int mode = commonestIn(from, to);
            IntToLongFunction ofOutcome =
                    flag -> classes.outcome().isEmpty() ? 0 : total.ones(flag).in(from, to);
            groups.add(new CertifiedGroup(
                    piecesOf.apply(from, to),
                    rowsIn(from, to),
                    mode < 0 ? 0 : rowsIn(mode, mode + 1),
                    rank,
                    new OutcomeRules.Count(
                            ofOutcome.applyAsLong(Outcome.EVENTS_OF_COHORT),
                            ofOutcome.applyAsLong(Outcome.NON_EVENTS_OF_COHORT))));
        });
        groups.removeIf(group -> group.pieces().isEmpty());
        return groups;
    }

    private CertifiedGroups certified(
            List<CertifiedGroup> groups,
            List<Cut> made,
            DoubleSupplier fill,
            List<Stretch> stretches,
            List<Pool> pools) {
        int gapsCell = grid.gapsCell();
        boolean hasGaps = rowsIn(gapsCell, grid.cells()) > 0;
        boolean areFew = hasGaps
                && !(cuts.isGroup(0, gapsCell, Counts::rows) && cuts.isGroup(gapsCell, grid.cells(), Counts::rows));
        boolean countsOutcome = classes.outcome()
                .filter(outcome -> !made.isEmpty() || cuts.countsOutcome(0, grid.cells(), outcome, classes.ofOutcome()))
                .isPresent();
        return new CertifiedGroups(
                groups,
                areFew ? ColumnGroups.Gaps.FEW : hasGaps ? ColumnGroups.Gaps.MANY : ColumnGroups.Gaps.NONE,
                hasGaps ? fill.getAsDouble() : Double.NaN,
                isSummable(),
                countsOutcome,
                stretches,
                pools);
    }

    /** It is finite, and no value has all but a few of the rows. */
    private boolean isSummable() {
        int gapsCell = grid.gapsCell();
        int mode = commonestIn(0, gapsCell);
        long others = rowsIn(0, gapsCell) - (mode < 0 ? 0 : rowsIn(mode, mode + 1));
        return rowsIn(0, 1) + rowsIn(gapsCell - 1, gapsCell) == 0 && (others == 0 || others >= threshold);
    }

    /** The cell of the value that most of these rows have, if enough have one. Else -1. */
    private int commonestIn(int from, int to) {
        return IntStream.range(from, to)
                .filter(this::isCommon)
                .boxed()
                .max(Comparator.comparingLong(cell -> rowsIn(cell, cell + 1)))
                .orElse(-1);
    }

    private boolean isCommon(int cell) {
        boolean isOneValue = subject.codes().isPresent() ? cell < grid.gapsCell() : grid.isOneValue(cell);
        return isOneValue && rowsIn(cell, cell + 1) >= threshold;
    }

    private double boundBefore(int cell) {
        if (cell == 0 || cell == grid.gapsCell()) {
            return cell == 0 ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
        }
        return grid.bounds()[cell - 1];
    }

    private long rowsIn(int from, int to) {
        return total.rows().in(from, to);
    }
}
