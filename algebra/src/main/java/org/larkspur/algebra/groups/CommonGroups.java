package org.larkspur.algebra.groups;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Fragment;

/**
 * Combines several sites' groups of one column. Groups are joined only where their pieces overlap, so a site costs the others no
 * edge in a range where it has no rows.
 */
final class CommonGroups {
    /** Every site's pieces in the order of their values, with a number of its own for each site's group. */
    private final List<GroupPiece> pieces = new ArrayList<>();
    /** Each group points to one that it has joined, or to itself. */
    private final int[] joined;

    private CommonGroups(List<ColumnGroups> sites) {
        int groups = 0;
        for (ColumnGroups site : sites) {
            Map<Integer, Integer> own = new HashMap<>();
            for (GroupPiece piece : site.pieces()) {
                own.putIfAbsent(piece.group(), groups + own.size());
                pieces.add(piece.in(own.get(piece.group())));
            }
            groups += own.size();
        }
        pieces.sort(Comparator.comparingDouble(GroupPiece::floor).thenComparingDouble(GroupPiece::high));
        joined = IntStream.range(0, groups).toArray();
    }

    /** Each group of a number has one piece of values at most. Levels need not be neighbours. */
    static ColumnGroups of(List<ColumnGroups> sites, boolean areLevels) {
        CommonGroups common = new CommonGroups(sites);
        List<GroupPiece> apart = common.withOverlapsJoined();
        ColumnGroups.Gaps gaps = sites.stream()
                .map(ColumnGroups::gaps)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        double[] fills = sites.stream()
                .filter(site -> site.gaps() == gaps)
                .mapToDouble(ColumnGroups::fill)
                .filter(fill -> !Double.isNaN(fill))
                .distinct()
                .toArray();
        return new ColumnGroups(
                common.renumbered(
                        areLevels
                                ? apart
                                : common.asIntervals(apart).stream()
                                        .map(piece -> withMode(piece, sites))
                                        .toList()),
                gaps,
                fills.length == 1 ? fills[0] : Double.NaN,
                sites.stream().allMatch(ColumnGroups::summable));
    }

    private List<GroupPiece> withOverlapsJoined() {
        List<GroupPiece> apart = new ArrayList<>();
        for (GroupPiece piece : pieces) {
            if (!apart.isEmpty() && overlap(apart.getLast(), piece)) {
                apart.add(union(apart.removeLast(), piece));
            } else {
                apart.add(piece);
            }
        }
        return apart;
    }

    private static boolean overlap(GroupPiece first, GroupPiece second) {
        return first.isGaps() || second.floor() < first.high() || second.floor() == Double.NEGATIVE_INFINITY;
    }

    /** Joins each group's pieces with all that lie between them, and then neighbours until the list is short enough. */
    private List<GroupPiece> asIntervals(List<GroupPiece> apart) {
        List<GroupPiece> numbers =
                apart.stream().filter(piece -> !piece.isGaps()).toList();
        Map<Integer, Integer> lastOf = new HashMap<>();
        IntStream.range(0, numbers.size()).forEach(at -> lastOf.put(rootOf(numbers.get(at)), at));
        int[] reach =
                numbers.stream().mapToInt(piece -> lastOf.get(rootOf(piece))).toArray();
        int together = Math.ceilDiv(Math.max(1, numbers.size()), Fragment.Groups.MOST_INTERVALS);
        List<GroupPiece> intervals = new ArrayList<>();
        for (int at = 0, end = -1; at < numbers.size(); at++) {
            boolean continues = at <= end
                    || at % together != 0
                    || (at > 0
                            && intervals.getLast().edgeBefore(numbers.get(at)).isEmpty());
            intervals.add(continues ? union(intervals.removeLast(), numbers.get(at)) : numbers.get(at));
            end = Math.max(end, reach[at]);
        }
        apart.stream().filter(GroupPiece::isGaps).forEach(intervals::add);
        return intervals;
    }

    /** Its mode is the one value, if any, that is the mode of a piece at each site that has rows in it. */
    private static GroupPiece withMode(GroupPiece joined, List<ColumnGroups> sites) {
        Set<Double> modes = sites.stream()
                .map(site -> site.pieces().stream()
                        .filter(piece -> piece.floor() >= joined.floor() && piece.high() <= joined.high())
                        .map(GroupPiece::mode)
                        .collect(Collectors.toSet()))
                .filter(own -> !own.isEmpty())
                .reduce((some, more) -> some.stream().filter(more::contains).collect(Collectors.toSet()))
                .orElse(Set.of());
        double[] known = modes.stream()
                .mapToDouble(mode -> mode)
                .filter(mode -> !Double.isNaN(mode))
                .toArray();
        return new GroupPiece(joined.group(), joined.low(), joined.high(), known.length == 1 ? known[0] : Double.NaN);
    }

    private GroupPiece union(GroupPiece first, GroupPiece second) {
        joined[rootOf(second)] = rootOf(first);
        if (first.isGaps() || (first.low() == second.low() && first.high() == second.high() && first.isOneValue())) {
            return first;
        }
        return new GroupPiece(first.group(), first.floor(), Math.max(first.high(), second.high()), Double.NaN);
    }

    private int rootOf(GroupPiece piece) {
        int group = piece.group();
        while (joined[group] != group) {
            joined[group] = joined[joined[group]];
            group = joined[group];
        }
        return group;
    }

    private List<GroupPiece> renumbered(List<GroupPiece> some) {
        Map<Integer, Integer> numbers = new HashMap<>();
        some.forEach(piece -> numbers.putIfAbsent(rootOf(piece), numbers.size()));
        return some.stream().map(piece -> piece.in(numbers.get(rootOf(piece)))).toList();
    }
}
