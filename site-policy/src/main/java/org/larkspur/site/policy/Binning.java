package org.larkspur.site.policy;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.groups.GroupPiece;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.survey.Grid;

/**
 * Puts each row in a bin by one value: in a certified group, or on one side of a test.
 *
 * @param ordered so many of the first bins are each other's neighbours. A number's gaps come after those
 * @param gaps present if the last bin has just a stored column's missing cells
 */
record Binning(RowExpr value, Grid grid, List<Integer> binOfCell, int bins, int ordered, Optional<ColumnSet> gaps) {
    /** @param number of each row's bin, from 0 */
    static Binning by(RowExpr number, int bins) {
        return new Binning(
                number,
                Grid.ofCodes(1, bins - 1),
                IntStream.range(0, bins + 2)
                        .mapToObj(cell -> Math.min(cell, bins - 1))
                        .toList(),
                bins,
                bins,
                ColumnSet.of(number).filter(ColumnSet::isGaps));
    }

    static Binning of(GroupedVariable subject, CertifiedGroups certified) {
        List<CertifiedGroup> groups = certified.groups();
        int bins = Math.max(1, groups.size());
        List<GroupPiece> pieces = IntStream.range(0, groups.size())
                .boxed()
                .flatMap(at -> groups.get(at).pieces().stream().map(piece -> piece.in(at)))
                .sorted(Comparator.comparingDouble(GroupPiece::high))
                .toList();
        double[] ends = pieces.stream()
                .filter(piece -> !piece.isGaps())
                .mapToDouble(GroupPiece::high)
                .toArray();
        boolean gapsAreApart = bins > 1
                && groups.getLast().pieces().getFirst().isGaps()
                && groups.getLast().pieces().size() == 1;
        return new Binning(
                subject.variable(),
                new Grid(ends, new double[0]),
                IntStream.range(0, ends.length + 2)
                        .mapToObj(cell -> pieces.isEmpty()
                                ? 0
                                : pieces.get(Math.min(cell, pieces.size() - 1)).group())
                        .toList(),
                bins,
                gapsAreApart && subject.codes().isEmpty() ? bins - 1 : bins,
                StoredColumn.of(subject.variable()).filter(_ -> gapsAreApart).map(ColumnSet::gapsOf));
    }

    int[] binsOf(double[] values) {
        int[] found = new int[values.length];
        for (int row = 0; row < values.length; row++) {
            found[row] = binOfCell.get(grid.cellOf(values[row]));
        }
        return found;
    }

    /** In one division, each value has one. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Binning that && value.equals(that.value);
    }

    @Override
    public int hashCode() {
        return value.hashCode();
    }
}
