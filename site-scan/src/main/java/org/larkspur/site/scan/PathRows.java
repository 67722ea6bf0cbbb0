package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PanelColumns;
import org.larkspur.gate.PathColumns;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.path.PathBatch;
import org.larkspur.kernels.path.PathShape;
import org.larkspur.kernels.scan.ColumnPacker;
import org.larkspur.site.store.Table;

/**
 * How the rows of a logistic path get from a tile into batches. The design's columns are read off the panels that all the
 * jobs of a pass share, as far as its {@link SplitOperand} allows.
 */
record PathRows(List<PathRows.Part> parts, RowExpr label, RowExpr weight, RowExpr offset, PathColumns columns) {
    /** What it costs to pack a cell and to bound its terms, in the flops of a product. */
    private static final int FLOPS_PER_CELL = 16;

    /** Some columns, which go to the places from {@code first} on. */
    sealed interface Part {
        WideSide side();

        int first();

        int width();

        int placeOf(int column);
    }

    /** @param targets where each vector of them lies in a batch's first row */
    record Packed(WideSide side, ColumnPacker packer, int first, int[] targets) implements Part {
        @Override
        public int width() {
            return packer.width();
        }

        @Override
        public int placeOf(int column) {
            return first + packer.placeOf(column);
        }
    }

    /** They go straight from their curves to the batch, which takes a row that lies in one strip. */
    record Prepared(WideSide side, PreparedTable table, int first) implements Part {
        @Override
        public int width() {
            return table.layout().width();
        }

        @Override
        public int placeOf(int column) {
            return first + table.layout().places()[column];
        }
    }

    static PathRows of(Fragment.LogisticPath path, SplitOperand design) {
        List<Part> parts = new ArrayList<>();
        int[] places = new int[path.design().cols()];
        design.folded()
                .forEach(folded -> place(append(parts, new WideSide.Folded(folded.view())), folded.at(), places));
        design.rest().forEach(piece -> place(append(parts, new WideSide.Copied(piece.operand())), piece.at(), places));
        int designWidth = widthOf(parts);
        BitSet implied = new BitSet();
        design.rest().stream().flatMap(piece -> piece.operand().raw().stream()).forEach(raw -> {
            Part part = append(parts, new WideSide.Copied(raw));
            IntStream.range(0, raw.cols()).map(part::placeOf).forEach(implied::set);
        });
        PathShape shape = new PathShape(path.points(), path.terms(), places, widthOf(parts));
        PathColumns columns = new PathColumns(
                shape,
                designWidth,
                implied,
                new BitSet(),
                new double[shape.stride()],
                Matrix.filled(1, shape.stride(), Double.POSITIVE_INFINITY).values(),
                !path.weight().equals(RowExpr.ONE));
        parts.forEach(part -> describe(part, columns));
        return new PathRows(parts, path.label(), path.weight(), path.offset(), columns);
    }

    private static Part append(List<Part> parts, WideSide side) {
        int first = widthOf(parts);
        if (side instanceof WideSide.Folded(FoldedView view)
                && view.source() instanceof PreparedTable table
                && !table.squared()
                && first + table.cols() <= PathBatch.STRIP) {
            parts.add(new Prepared(side, table, first));
        } else {
            PanelColumns columns = side.columns();
            ColumnPacker packer = new ColumnPacker(columns.positions(), columns.scales(), columns.shifts());
            parts.add(new Packed(side, packer, first, PathBatch.indicesOfVectors(first, packer.width())));
        }
        return parts.getLast();
    }

    private static int widthOf(List<Part> parts) {
        return parts.isEmpty() ? 0 : parts.getLast().first() + parts.getLast().width();
    }

    private static void place(Part part, int[] at, int[] places) {
        IntStream.range(0, at.length).forEach(column -> places[at[column]] = part.placeOf(column));
    }

    /** As in any product, the gate looks through the shifts of a dataset's own columns, and not of computed ones. */
    private static void describe(Part part, PathColumns columns) {
        PanelColumns own = part.side().columns();
        for (int column = 0; column < own.positions().length; column++) {
            int col = own.positions()[column];
            if (col == ColumnView.CONSTANT) {
                columns.constant().set(part.placeOf(column));
            } else if (part.side() instanceof WideSide.Folded(FoldedView view)
                    && view.source() instanceof PanelSource.Stored(Table table)) {
                ColumnStatistics cells = table.statistics(col);
                double shift = view.view().shifts()[column];
                columns.reaches()[part.placeOf(column)] =
                        Math.max(cells.max() - shift, shift - cells.min()) * Math.abs(own.scales()[column]);
                columns.origins()[part.placeOf(column)] =
                        (own.rawShifts()[col] - own.shifts()[col]) * own.scales()[column];
            }
        }
    }

    PathShape shape() {
        return columns.shape();
    }

    List<RowExpr> roots() {
        List<RowExpr> roots = new ArrayList<>(List.of(label, weight, offset));
        parts.forEach(part -> roots.addAll(part.side().roots()));
        return roots;
    }

    /** Up to a row's residuals. */
    long flopsPerRow() {
        return (long) FLOPS_PER_CELL * shape().width() + shape().flopsOfResiduals();
    }

    /** The heap in which a thread gathers the columns that are on no panel. */
    long bytesOfCopies() {
        return parts.stream()
                .map(Part::side)
                .filter(WideSide.Copied.class::isInstance)
                .mapToLong(side -> (long) Double.BYTES * Tile.ROWS * side.panelCols())
                .sum();
    }

    void addTo(BufferNeeds footprint) {
        for (Part part : parts) {
            switch (part) {
                case Packed packed -> packed.side().addTo(footprint);
                case Prepared prepared -> footprint.addCurvesOf(prepared.table());
            }
        }
    }

    List<PreparedTable> preparedTables() {
        return parts.stream()
                .flatMap(part -> part.side().preparedTables().stream())
                .toList();
    }

    /** One thread's batches, each of which it hands on when it is full. */
    final class Reader implements ScanConsumer.Visitor {
        private final List<Function<Tile, double[]>> copied = new ArrayList<>();
        private final PathBatch batch;
        private final Consumer<PathBatch> taker;
        private final Runnable atEnd;
        private final double[] labels;
        private final double[] weights;
        private final double[] offsets;

        Reader(RowProgram.Frame frame, PathBatch.Points points, Consumer<PathBatch> taker, Runnable atEnd) {
            this.taker = taker;
            this.atEnd = atEnd;
            batch = new PathBatch(points);
            labels = frame.values(label);
            weights = frame.values(weight);
            offsets = frame.values(offset);
            for (Part part : parts) {
                copied.add(
                        part.side() instanceof WideSide.Copied side
                                ? side.operand().roughlyScaled().bind(frame)
                                : _ -> null);
            }
        }

        @Override
        public void visit(Tile tile) {
            double[][] values = new double[parts.size()][];
            Arrays.setAll(values, part -> copied.get(part).apply(tile));
            for (int from = 0; from < tile.count(); ) {
                int count = Math.min(tile.count() - from, PathBatch.ROWS - batch.rows());
                for (int part = 0; part < values.length; part++) {
                    pack(parts.get(part), tile, values[part], from, count);
                }
                batch.append(labels, weights, offsets, from, count);
                from += count;
                if (batch.rows() == PathBatch.ROWS || PathBatch.isBrief(shape())) {
                    handOn();
                }
            }
        }

        private void pack(Part part, Tile tile, double[] values, int from, int count) {
            double[] design = batch.design(count);
            int at = batch.rows() * PathBatch.STRIP;
            switch (part) {
                case Prepared(WideSide _, PreparedTable table, int first) ->
                    table.prepare(tile, from, count, design, at + first, PathBatch.STRIP);
                case Packed(WideSide.Folded(FoldedView view), ColumnPacker packer, int _, int[] targets) ->
                    packer.pack(
                            tile.panel(view),
                            tile.panelRows().list(),
                            from,
                            count,
                            design,
                            targets,
                            at,
                            PathBatch.STRIP);
                case Packed packed ->
                    packed.packer().pack(values, from, count, design, packed.targets(), at, PathBatch.STRIP);
            }
        }

        private void handOn() {
            taker.accept(batch);
            batch.clear();
        }

        @Override
        public void finish() {
            if (batch.rows() > 0) {
                handOn();
            }
            atEnd.run();
        }
    }
}
