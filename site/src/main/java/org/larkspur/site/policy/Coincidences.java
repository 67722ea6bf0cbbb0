package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.PartRules;

/**
 * Finds the tests that divide some part as another column's groups do, but for a few rows. If all but one of the borrowers in
 * arrears are late, the incomes by arrears less those by days late are that borrower's.
 */
final class Coincidences {
    // Before any row is read.
    private static final int BYTES_OF_A_TEST = 1536;
    private static final int BYTES_OF_A_PAIR = 512;

    private static final long BYTES_OF_PAIRS_AT_ONCE = 2L << 20;

    private static final int TESTS_AT_ONCE = 512;
    /** Fewer are compared row by row at once, without first finding which pairs need that. */
    private static final int MANY_TESTS = 16;

    private final Division division;
    private final Groupings groupings;
    private final int threshold;
    private final Workspace workspace;
    private final Consumer<List<? extends Division.Tally>> count;
    private final Supplier<PairCounts> pairCounts;

    /** @param count takes tallies through the division's rows */
    Coincidences(
            Division division,
            Groupings groupings,
            int threshold,
            Workspace workspace,
            Consumer<List<? extends Division.Tally>> count,
            Supplier<PairCounts> pairCounts) {
        this.pairCounts = pairCounts;
        this.division = division;
        this.groupings = groupings;
        this.threshold = threshold;
        this.workspace = workspace;
        this.count = count;
    }

    /**
     * Where each test nearly repeats a grouping to which it gives way, or ends a band that nearly repeats a flag. A test that divides
     * no part is left out.
     */
    Map<RowExpr, Optional<Thin>> ofTests(Collection<RowExpr> tests) {
        Map<RowExpr, RowExpr> standIns = standInsFor(tests);
        Map<RowExpr, Optional<Thin>> ofStandIns = ofEach(Set.copyOf(standIns.values()));
        Map<RowExpr, Optional<Thin>> found = new HashMap<>();
        standIns.forEach((test, standIn) -> {
            if (Optional.empty().equals(ofStandIns.get(standIn))) {
                found.put(test, Optional.empty());
            }
        });
        found.putAll(
                ofEach(tests.stream().filter(test -> !found.containsKey(test)).toList()));
        return found;
    }

    /** All the fields of an account have the same gaps. The last of them gives way to most, so if its test passes, all do. */
    private Map<RowExpr, RowExpr> standInsFor(Collection<RowExpr> tests) {
        Map<RowExpr, StoredColumn> gapped = new HashMap<>();
        tests.forEach(
                test -> ColumnSet.of(test).filter(ColumnSet::isGaps).ifPresent(set -> gapped.put(test, set.column())));
        if (gapped.size() < MANY_TESTS) {
            return Map.of();
        }
        PairCounts counts = pairCounts.get();
        Map<RowExpr, RowExpr> standIns = new HashMap<>();
        gapped.forEach((test, column) -> groupings
                .lastFrom(column, other -> counts.areSame(ColumnSet.gapsOf(column), ColumnSet.gapsOf(other)))
                .ifPresent(last -> standIns.put(test, last.recipe().map(UnaryOp.IS_NAN))));
        return standIns;
    }

    private Map<RowExpr, Optional<Thin>> ofEach(Collection<RowExpr> tests) {
        Map<RowExpr, Optional<Thin>> found = new HashMap<>();
        tests.stream().gather(Gatherers.windowFixed(TESTS_AT_ONCE)).forEach(some -> found.putAll(ofSome(some)));
        return found;
    }

    private Map<RowExpr, Optional<Thin>> ofSome(List<RowExpr> tests) {
        Map<RowExpr, BitSet> divided = partsDividedBy(tests);
        Function<RowExpr, List<Grouping>> earlier = test -> groupings.before(columnsOf(test));
        Function<RowExpr, List<Grouping>> rivals = divided.size() < MANY_TESTS
                ? earlier
                : NewestRows.leftOf(divided, earlier, division, threshold, workspace)::get;
        Map<RowExpr, BitSet> ofFlags = partsDividedBy(divided.keySet().stream()
                .flatMap(test -> flagsAgainst(test).stream())
                .collect(Collectors.toSet()));
        return compare(
                divided,
                (test, parts) -> Stream.concat(
                        rivals.apply(test).stream().map(other -> new OverlapTally(test, other, parts, threshold)),
                        flagsAgainst(test).stream()
                                .filter(ofFlags::containsKey)
                                .flatMap(flag -> ofBands(test, flag, both(parts, ofFlags.get(flag))))));
    }

    /** Where each test of a curve or a ratio nearly repeats a grouping of its own columns. */
    Map<RowExpr, Optional<Thin>> ofCurves(Collection<RowExpr> tests) {
        return compare(
                partsDividedBy(tests),
                (test, parts) -> groupings
                        .ofOperands(columnsOf(test))
                        .map(own -> new OverlapTally(test, own, parts, threshold)));
    }

    /** Where some union of a column's levels or codes nearly repeats a coarser grouping. */
    Optional<Thin> ofUnions(StoredColumn column) {
        Grouping own = groupings.of(column);
        return compare(
                        partsDividedBy(groupings.coarserThan(column)),
                        (test, parts) -> Stream.of(new OverlapTally(test, own, parts, threshold)))
                .values()
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** None unless the test is an edge. */
    private List<RowExpr> flagsAgainst(RowExpr test) {
        boolean isEdge = test.op().equals(new RowOp.Binary(BinaryOp.LESS_OR_EQUAL))
                && test.input(1).op() instanceof RowOp.Constant;
        return isEdge ? groupings.flagsBefore(columnsOf(test)) : List.of();
    }

    /** A flag for the scores from 600 to 700 is near no cut of the score, but it is near one of the scores up to 700. */
    private Stream<OverlapTally> ofBands(RowExpr edge, RowExpr flag, BitSet parts) {
        RowExpr number = edge.input(0);
        RowExpr beyond = RowExpr.constant(Double.NEGATIVE_INFINITY);
        return Stream.of(
                        number.zip(BinaryOp.GREATER, edge.input(1)).choose(beyond, number),
                        edge.choose(beyond, number.map(UnaryOp.NEGATE)))
                .map(side -> new OverlapTally(flag, new Grouping.Bands(side), parts, threshold));
    }

    private static Set<StoredColumn> columnsOf(RowExpr test) {
        return RecipeColumn.of(test, 0).storedBeneath();
    }

    /** The parts that have rows on both sides of each test, if any has. */
    private Map<RowExpr, BitSet> partsDividedBy(Collection<RowExpr> tests) {
        try (var _ = workspace.hold((long) BYTES_OF_A_TEST * tests.size())) {
            Map<RowExpr, List<PartTally>> sides = new HashMap<>();
            tests.forEach(test -> sides.put(
                    test,
                    Stream.of(SummedSet.where(Set.of(test)), SummedSet.outside(Set.of(test)))
                            .map(side -> new PartTally(side, division, new PartRules(1), 0))
                            .toList()));
            count.accept(sides.values().stream().flatMap(List::stream).toList());
            Map<RowExpr, BitSet> divided = new HashMap<>();
            sides.forEach((test, own) -> divided.put(
                    test, both(own.getFirst().partsWithRows(), own.getLast().partsWithRows())));
            divided.values().removeIf(BitSet::isEmpty);
            return divided;
        }
    }

    private static BitSet both(BitSet some, BitSet others) {
        BitSet both = (BitSet) some.clone();
        both.and(others);
        return both;
    }

    private Map<RowExpr, Optional<Thin>> compare(
            Map<RowExpr, BitSet> divided, BiFunction<RowExpr, BitSet, Stream<OverlapTally>> talliesOf) {
        Map<RowExpr, Optional<Thin>> found = new HashMap<>();
        Map<RowExpr, List<OverlapTally>> pairs = new HashMap<>();
        try (Workspace.Held memory = workspace.hold(0)) {
            divided.forEach((test, parts) -> {
                List<OverlapTally> own = new ArrayList<>();
                talliesOf.apply(test, parts).forEach(pair -> {
                    memory.add(BYTES_OF_A_PAIR + parts.size() / Byte.SIZE);
                    own.add(pair);
                });
                pairs.put(test, own);
                if (memory.bytes() >= BYTES_OF_PAIRS_AT_ONCE || found.size() + pairs.size() == divided.size()) {
                    count.accept(pairs.values().stream().flatMap(List::stream).toList());
                    pairs.forEach((each, tallies) -> found.put(
                            each,
                            tallies.stream()
                                    .flatMap(pair -> pair.near().stream())
                                    .findFirst()));
                    pairs.clear();
                    memory.close();
                }
            });
        }
        return found;
    }
}
