package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PanelColumns;
import org.larkspur.gate.Rules;

/** The wide side of a {@link StackedSum}: a folded view on the tile's own panel, or any other operand copied to one. */
sealed interface WideSide {
    PanelColumns columns();

    int panelCols();

    List<RowExpr> roots();

    /** The summations that count some cells exactly, each the wide column times the narrow width plus the narrow one. */
    List<Summation> exactly(Rules rules, Operand narrow, CellLayout layout, int[] cells);

    default void addTo(BufferNeeds footprint) {
        switch (this) {
            case Folded(FoldedView view) -> footprint.add(view);
            case Copied copied -> {
                footprint.add(copied.operand());
                footprint.copy(copied.panelCols());
            }
        }
    }

    default List<PreparedTable> preparedTables() {
        return this instanceof Folded(FoldedView view) && view.source() instanceof PreparedTable table
                ? List.of(table)
                : List.of();
    }

    record Folded(FoldedView view) implements WideSide {
        @Override
        public PanelColumns columns() {
            return view.columns();
        }

        @Override
        public int panelCols() {
            return view.source().cols();
        }

        @Override
        public List<RowExpr> roots() {
            return List.of();
        }

        /** Only the doubtful columns are gathered. A certificate covers the unshifted cells too, so these must. */
        @Override
        public List<Summation> exactly(Rules rules, Operand narrow, CellLayout layout, int[] cells) {
            int width = narrow.cols();
            int[] chosen =
                    Arrays.stream(cells).map(cell -> cell / width).distinct().toArray();
            int[] among = Arrays.stream(cells)
                    .map(cell -> Arrays.binarySearch(chosen, cell / width) * width + cell % width)
                    .toArray();
            Operand wide = view.asWritten().select(chosen);
            CellLayout place = layout.select(chosen);
            List<Summation> sums = new ArrayList<>(List.of(new ExactSum(rules, wide, narrow, place, among)));
            wide.raw().ifPresent(raw -> sums.add(new ExactSum(rules, raw, narrow, place.implied(), among)));
            return sums;
        }
    }

    record Copied(Operand operand, PanelColumns columns) implements WideSide {
        Copied(Operand operand) {
            this(
                    operand,
                    PanelColumns.scaledBy(IntStream.range(0, operand.cols())
                            .mapToDouble(operand::restOfScale)
                            .toArray()));
        }

        @Override
        public int panelCols() {
            return operand.cols();
        }

        @Override
        public List<RowExpr> roots() {
            return operand.roots();
        }

        @Override
        public List<Summation> exactly(Rules rules, Operand narrow, CellLayout layout, int[] cells) {
            return List.of(new ExactSum(rules, operand, narrow, layout, cells));
        }
    }
}
