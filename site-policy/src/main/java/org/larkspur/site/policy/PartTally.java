package org.larkspur.site.policy;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PartRules;
import org.larkspur.site.store.Changes;
import org.larkspur.site.store.Table;

/**
 * Counts the rows of one set in each part, from a table's last row backwards. At the first row of a batch it thus has the
 * rows that are new since the version before that batch.
 */
final class PartTally implements Division.Tally {
    private final SummedSet set;
    private final Division division;
    private final Rewrites ofDivision;
    private final Rewrites.Binding binding;
    private final List<Changes> rewrites;
    private final PartRules rules;
    private final long lowestRow;
    private final Map<Integer, PartRules.Count> counts = new HashMap<>();
    /** Of the rows that hide a rewrite, of which each part's count above is given all. */
    private final Map<Integer, PartRules.Count> hiding = new HashMap<>();

    private final Map<Integer, Likeness> likenesses = new HashMap<>();
    private final Map<Integer, Likeness> hidingLikenesses = new HashMap<>();
    private final BitSet fullParts = new BitSet();
    private Optional<Thin> thin = Optional.empty();
    private boolean meetsCohort;
    private final BitSet partsWithRows = new BitSet();

    /** The only parts that can have rows to count, if that is known. */
    private Optional<BitSet> possibleParts = Optional.empty();

    /** Parts in which the summed column is 0 or missing in all the set's rows. Only their number can make those thin. */
    private BitSet partsOfZeros = new BitSet();

    /** Held only while rows are added, and only if the site declares other segments than the sum's. */
    private CrossTable crossTable;

    /** @param lowestRow the rows before it are not counted */
    PartTally(SummedSet set, Division division, PartRules rules, long lowestRow) {
        this.division = division;
        this.ofDivision = division.rewrites();
        this.binding = ofDivision.of(set.recipes());
        this.rewrites = binding.rewrites();
        this.set = set;
        this.rules = rules;
        this.lowestRow = lowestRow;
    }

    SummedSet set() {
        return set;
    }

    Optional<Thin> thin() {
        return thin;
    }

    @Override
    public Stream<RowExpr> recipes() {
        return set.recipes();
    }

    @Override
    public long bytes(int partsHeld) {
        long ofValues =
                set.summed().isEmpty() ? 0 : (1L + rewrites.size()) * (128 + 2L * Long.BYTES * rules.threshold());
        long ofLikeness = set.earlier().isEmpty()
                ? 0
                : (rewrites.isEmpty() ? 1 : 2)
                        * (512 + 9L * set.earlier().recipes().size());
        return partsHeld * (192 + ofValues + ofLikeness)
                + Integer.BYTES * (long) division.withAllSegments().count();
    }

    @Override
    public int openPairs() {
        return pair().size() / 2;
    }

    @Override
    public void narrow(PairCounts known) {
        List<ColumnSet> pair = pair();
        if (pair.isEmpty() || !known.hasAll(pair.getFirst(), pair.getLast())) {
            return;
        }
        ColumnSet rows = pair.getFirst();
        ColumnSet other = pair.getLast();
        int parts = (int) division.parts().count();
        if (set.summed().isEmpty()) {
            possibleParts = Optional.of(known.partsWhere(parts, part -> known.shared(part, rows, other) > 0));
            return;
        }
        ColumnSet gaps = ColumnSet.gapsOf(other.column());
        possibleParts = Optional.of(
                known.partsWhere(parts, part -> known.shared(part, rows, rows) > known.shared(part, rows, gaps)));
        if (rewrites.isEmpty()) {
            partsOfZeros =
                    known.partsWhere(parts, part -> known.shared(part, rows, other) == known.shared(part, rows, gaps));
        }
    }

    /** The two sets whose shared rows it counts; or the one that it counts, and the rows in which a summed column is not zero. Else empty. */
    private List<ColumnSet> pair() {
        List<ColumnSet> sets = Stream.concat(set.nonZero().stream(), set.summed().stream())
                .flatMap(recipe -> ColumnSet.of(recipe).stream())
                .toList();
        return set.zero().isEmpty() && sets.size() == 2 && set.recipes().count() == 2 ? sets : List.of();
    }

    private boolean hasFilled(BitSet possible) {
        return possible.isEmpty()
                || (meetsCohort && crossTable == null && possible.stream().allMatch(fullParts::get));
    }

    @Override
    public boolean endsAt(long row, int partsHeld) {
        boolean ends = row <= lowestRow
                || thin.isPresent()
                || possibleParts.filter(this::hasFilled).isPresent()
                || (fullParts.cardinality() == partsHeld
                        && (crossTable == null || crossTable.isSettled(division.snapshot())));
        if (ends) {
            counts.keySet().forEach(partsWithRows::set);
            forgetRows();
            hiding.clear();
            hidingLikenesses.clear();
        }
        return ends;
    }

    private void forgetRows() {
        crossTable = null;
        counts.clear();
        likenesses.clear();
        fullParts.clear();
    }

    /** The rows of a linked range whose borrowers the partner lacks, if that matters. */
    private BitSet missesIn(BlockValues block) {
        Holding rows = division.table().holding();
        BitSet misses = new BitSet();
        if (rows.isLinked() && !rewrites.isEmpty()) {
            misses.or(block.membersOf(
                    SummedSet.where(Set.of(StoredColumn.foundIn(rows).recipe()))));
            misses.flip(0, block.rows());
        }
        return misses;
    }

    /** Once the count has ended. It is exact unless the set is thin. */
    BitSet partsWithRows() {
        return partsWithRows;
    }

    private PartRules.Count hidingIn(int part) {
        return hiding.computeIfAbsent(part, _ -> rules.newCount(set.term(), rewrites.size()));
    }

    @Override
    public boolean wantsMoved(Changes rewrite) {
        return rewrites.contains(rewrite)
                && hiding.keySet().stream()
                                .filter(part ->
                                        hiding.get(part).isHidden(rewrites.indexOf(rewrite)) && hidesUnlikeOthers(part))
                                .count()
                        < division.parts().mostHeld(division.snapshot());
    }

    @Override
    public void addMoved(Changes rewrite, MovedRows.Block block) {
        int[] partOf = block.rows().partsAmong(division.parts());
        double[] summed = set.summed().map(block.rows()::cellsOf).orElse(new double[partOf.length]);
        BitSet members = block.rows().membersOf(set);
        block.before().ifPresent(before -> {
            int[] partBefore = before.partsAmong(division.parts());
            double[] summedBefore = set.summed().map(before::cellsOf).orElse(summed);
            before.membersOf(set).stream()
                    .filter(row -> partBefore[row] == partOf[row] && summedBefore[row] == summed[row])
                    .forEach(members::clear);
        });
        compareWithEarlier(summed, block.rows(), members, partOf, hidingLikenesses);
        members.stream()
                .filter(row -> !Double.isNaN(summed[row]))
                .forEach(row -> hidingIn(partOf[row]).addHiding(rewrites.indexOf(rewrite), summed[row]));
    }

    @Override
    public void add(BlockValues block, int[] partOf, long firstRow, int from, int to) {
        BitSet members = block.membersOf(set);
        members.clear(0, from);
        members.clear(to, Table.BLOCK_ROWS);
        meetsCohort |= members.intersects(block.membersOf(division.cohort()));
        BitSet misses = missesIn(block);
        if (set.summed().isEmpty() && !division.withAllSegments().equals(division.parts())) {
            crossTable = Objects.requireNonNullElseGet(
                    crossTable, () -> new CrossTable(division.parts(), division.withAllSegments(), rules));
            int[] combinationOf = block.partsAmong(division.withAllSegments());
            members.stream().forEach(row -> crossTable.add(combinationOf[row]));
        }
        double[] summed = set.summed().map(block::cellsOf).orElse(null);
        if (!set.earlier().isEmpty()) {
            compareWithEarlier(summed, block, members, partOf, likenesses);
            BitSet arrived = new BitSet();
            for (Changes rewrite : rewrites) {
                members.stream()
                        .filter(row -> rewrite.history().hidesChanges(firstRow + row))
                        .forEach(arrived::set);
            }
            compareWithEarlier(summed, block, arrived, partOf, hidingLikenesses);
        }
        for (int row = members.nextSetBit(0); row >= 0; row = members.nextSetBit(row + 1)) {
            if (fullParts.get(partOf[row])) {
                continue;
            }
            if (summed == null || !Double.isNaN(summed[row])) {
                PartRules.Count count = counts.computeIfAbsent(
                        partOf[row],
                        part -> rewrites.isEmpty() || ofDivision.spare(part)
                                ? rules.newCount(set.term(), 0)
                                : hidingIn(part).withoutRows());
                count.add(summed == null ? 0 : summed[row], misses.get(row));
                for (int i = 0; i < rewrites.size(); i++) {
                    if (!misses.get(row) && rewrites.get(i).history().hidesChanges(firstRow + row)) {
                        hidingIn(partOf[row]).addHiding(i, summed == null ? 0 : summed[row]);
                    }
                }
                boolean isUnlikeOthers = set.earlier().isEmpty()
                        || (likenesses.get(partOf[row]).differsFromAll() && hidesUnlikeOthers(partOf[row]));
                fullParts.set(
                        partOf[row],
                        (count.isFull() && isUnlikeOthers) || (partsOfZeros.get(partOf[row]) && !count.isThin()));
            }
        }
    }

    private boolean hidesUnlikeOthers(int part) {
        return !hidingLikenesses.containsKey(part)
                || !hidingLikenesses.get(part).mayRepeatAny();
    }

    private void compareWithEarlier(
            double[] summed, BlockValues block, BitSet members, int[] partOf, Map<Integer, Likeness> into) {
        if (set.earlier().isEmpty()) {
            return;
        }
        Map<Integer, BitSet> byPart = new HashMap<>();
        members.stream()
                .filter(row -> !fullParts.get(partOf[row]))
                .forEach(row ->
                        byPart.computeIfAbsent(partOf[row], _ -> new BitSet()).set(row));
        byPart.forEach((part, rows) -> into.computeIfAbsent(
                        part, _ -> new Likeness(set.earlier().recipes(), rules.threshold()))
                .add(summed, block, rows));
    }

    @Override
    public void judge(long firstRow) {
        if (!meetsCohort) {
            // The version before these rows had the same sum, and its other answers could be subtracted from this one.
            forgetRows();
            return;
        } else if (!binding.judges(firstRow)) {
            return;
        }
        thin = thin.or(() -> counts.keySet().stream()
                .filter(part -> counts.get(part).isThin())
                .findFirst()
                .or(() -> Optional.ofNullable(crossTable).flatMap(CrossTable::nearlySeparated))
                .map(part -> new Thin(
                        part,
                        firstRow,
                        firstRow > 0,
                        counts.containsKey(part)
                                        && counts.get(part).hasEnoughRows()
                                        && set.summed().isPresent()
                                ? Thin.Cause.EXCEPTIONS
                                : Thin.Cause.FEW_ROWS)));
        thin = thin.or(() -> likenesses.keySet().stream()
                .filter(part -> likenesses.get(part).isNearCopy())
                .findFirst()
                .map(part -> new Thin(part, firstRow, firstRow > 0, Thin.Cause.NEAR_COPY)));
        if (firstRow == 0) {
            thin = thin.or(() -> counts.keySet().stream()
                    .filter(part -> !counts.get(part).hidesChanges()
                            || (hidingLikenesses.containsKey(part)
                                    && hidingLikenesses.get(part).repeatsUnlike(likenesses.get(part))))
                    .findFirst()
                    .map(part -> new Thin(part, 0, true)));
        }
    }
}
