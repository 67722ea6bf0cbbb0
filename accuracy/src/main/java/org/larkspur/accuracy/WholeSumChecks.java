package org.larkspur.accuracy;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.accuracy.ranges.MeasuredRanges.Finding;
import org.larkspur.accuracy.ranges.RoundedCells;
import org.larkspur.accuracy.ranges.WantedCheck;
import org.larkspur.accuracy.ranges.WholeSum;
import org.larkspur.algebra.Lineage;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Reply;

/** Asks the sites which cells that came out whole are exact. A cell counts as rounded until they have confirmed it. */
record WholeSumChecks(SiteChecks sites) {
    private static final int MOST_ROUNDS_OF_HALVING = 16;

    /** Takes one round, in which the cells of a sum are confirmed together or not at all. */
    RoundedCells bySum(List<WholeSum> sums) throws InterruptedException {
        return unconfirmed(sums, 1);
    }

    /** The sites do not say which cell is rounded, so cells that they refuse together are halved and asked again. */
    RoundedCells byCell(List<WholeSum> sums) throws InterruptedException {
        return unconfirmed(sums, MOST_ROUNDS_OF_HALVING);
    }

    private RoundedCells unconfirmed(List<WholeSum> sums, int rounds) throws InterruptedException {
        Map<Lineage, BitSet> rounded = new HashMap<>();
        List<Search> searches = sums.stream()
                .map(sum -> new Search(sum, inDoubt(sum)))
                .filter(search -> !search.unconfirmed.isEmpty())
                .toList();
        searches.forEach(search -> rounded.put(search.sum.aggregate().lineage(), search.unconfirmed));
        for (int round = 0; round < rounds && !searches.isEmpty(); round++) {
            Map<Lineage, Reply> replies = sites.ask(searches.stream()
                    .flatMap(search -> search.next(sites.run()).stream())
                    .toList());
            searches.forEach(search -> search.hear(replies));
            searches =
                    searches.stream().filter(search -> !search.open.isEmpty()).toList();
        }
        rounded.values().removeIf(BitSet::isEmpty);
        return new RoundedCells(false, rounded);
    }

    /** No site can tell a zero across sites from that of an empty group, which scripts test for. It is taken for one. */
    private BitSet inDoubt(WholeSum sum) {
        BitSet cells = (BitSet) sum.cells().clone();
        if (!sites.run().sumsOfParts(sum.aggregate()).isEmpty()) {
            cells.andNot(sum.zeros());
        }
        return cells;
    }

    private static final class Search {
        private final WholeSum sum;
        private final BitSet unconfirmed = new BitSet();
        private final Deque<BitSet> open = new ArrayDeque<>();
        private List<WantedCheck> asked = List.of();

        /** Across sites all the columns are checked at first, though those with fractions may meet in no whole cell. */
        private boolean asksOfBlocks;

        Search(WholeSum sum, BitSet cells) {
            this.sum = sum;
            unconfirmed.or(cells);
            open.add(cells);
        }

        List<WantedCheck> next(PlannedRun run) {
            BitSet cells = open.element();
            Optional<WholeSum> narrowed = asksOfBlocks ? sum.blockOf(cells) : Optional.empty();
            asked = narrowed.map(block -> block.checksOf(block.cells(), run.sumsOfParts(block.aggregate())))
                    .orElseGet(() -> sum.checksOf(cells, run.sumsOfParts(sum.aggregate())));
            return asked;
        }

        void hear(Map<Lineage, Reply> replies) {
            BitSet cells = open.remove();
            List<Finding> findings = asked.stream()
                    .map(one -> SiteChecks.findingOf(replies.get(one.check().lineage())))
                    .distinct()
                    .toList();
            if (findings.equals(List.of(Finding.CONFIRMED))) {
                unconfirmed.andNot(cells);
            } else if (asked.size() == 1 && findings.contains(Finding.REFUTED) && cells.cardinality() > 1) {
                open.addAll(sum.divide(cells));
            } else if (asked.size() > 1 && findings.contains(Finding.REFUTED) && !asksOfBlocks) {
                asksOfBlocks = true;
                open.add(cells);
            }
        }
    }
}
