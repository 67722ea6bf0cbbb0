package org.larkspur.site.policy;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.groups.ColumnGroups;

/**
 * What a site has certified of one variable, for one version and one way of dividing it. It holds counts, and never leaves.
 *
 * @param groups the finest in which the asked classes may be counted, in order
 * @param fill the only one, should the gaps turn out few. NaN if there are none
 * @param summable as far as the variable's own distribution tells
 * @param countsOutcome whether a declared outcome may be counted in any union of the groups
 * @param stretches of a number, in order. They may be finer than the groups
 * @param pools of levels
 */
record CertifiedGroups(
        List<CertifiedGroup> groups,
        ColumnGroups.Gaps gaps,
        double fill,
        boolean summable,
        boolean countsOutcome,
        List<Stretch> stretches,
        List<Pool> pools) {

    /** Numbers with no row between them, which are all the same edge, and the layers that do not allow it. One is enough. */
    record Stretch(double from, double to, List<Thin> objections) {}

    /** Codes that a test must take all or none of, and the layer for whose sake. */
    record Pool(List<Integer> codes, Thin place) {}

    /** The edges among these that lie inside a cell with rows, and so need a survey of their own. */
    List<Double> unknownAmong(List<Split> splits) {
        return splits.stream()
                .flatMap(split -> split instanceof Split.AtEdge(var _, double edge) ? Stream.of(edge) : Stream.empty())
                .filter(edge -> stretchOf(edge).isEmpty())
                .distinct()
                .sorted()
                .toList();
    }

    Optional<Thin> objectionTo(Split split) {
        return switch (split) {
            case Split.AtEdge(var _, double edge) ->
                stretchOf(edge).orElseThrow().objections.stream().findFirst();
            case Split.ByLevels(var _, var _, BitSet taken) ->
                pools.stream()
                        .filter(pool -> pool.codes.stream().anyMatch(taken::get)
                                && !pool.codes.stream().allMatch(taken::get))
                        .map(Pool::place)
                        .findFirst();
        };
    }

    int bytes() {
        return 64 * stretches.size()
                + groups.stream()
                        .mapToInt(group -> 112 + 56 * group.pieces().size())
                        .sum()
                + pools.stream().mapToInt(pool -> 96 + 24 * pool.codes.size()).sum();
    }

    private Optional<Stretch> stretchOf(double edge) {
        return stretches.stream()
                .filter(stretch -> stretch.from <= edge && edge <= stretch.to)
                .findFirst();
    }
}
