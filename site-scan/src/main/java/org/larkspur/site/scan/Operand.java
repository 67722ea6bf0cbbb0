package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.store.Table;

/** Columns whose values an accumulator needs, on every tile, in an array. */
sealed interface Operand {
    int cols();

    /** Whether it is the constant 1, so that a product with it is a plain sum. */
    default boolean isOne() {
        return this instanceof Computed(RowExpr expr, Optional<Operand> _) && expr.equals(RowExpr.ONE);
    }

    /** What the pass's program must compute for it. */
    List<RowExpr> roots();

    /** Gives one accumulator the values on a tile, row-major, once its frame has run. */
    default Function<Tile, double[]> bind(RowProgram.Frame frame) {
        Columns columns = bindColumns(frame);
        double[] values = new double[Tile.ROWS * cols()];
        return tile -> {
            for (int col = 0; col < cols(); col++) {
                double[] column = columns.on(tile, col);
                for (int i = 0; i < tile.count(); i++) {
                    values[i * cols() + col] = column[i];
                }
            }
            return values;
        };
    }

    /** Likewise, but a column at a time, which mostly needs room for one column only. */
    Columns bindColumns(RowProgram.Frame frame);

    interface Columns {
        /** The array is good until the next call. */
        double[] on(Tile tile, int col);
    }

    /** The dataset's own columns, if these are shifted copies of them. The gate looks through a shift. */
    Optional<Operand> raw();

    /**
     * As a side of a sum: the same columns, with only the power of two of each scale, which rounds nothing. The sum is then
     * multiplied once by {@link #restOfScale}. In each row, the error of taking {@code x * (1 / 49)} for {@code x / 49} would
     * add up.
     */
    default Operand roughlyScaled() {
        return this;
    }

    /** From 1 to under 2. */
    default double restOfScale(int col) {
        return 1;
    }

    /** One that needs nothing of the pass's program. */
    sealed interface Direct extends Operand {
        Direct select(int[] chosen);

        /** The product of the tile's i-th row with the weights. */
        double times(Tile tile, int i, double[] weights);

        @Override
        default List<RowExpr> roots() {
            return List.of();
        }
    }

    static Operand of(RowExpr expr, ColumnView viewOrNull, Request request) {
        if (viewOrNull == null || viewOrNull.dataset().isEmpty()) {
            return new Computed(expr, Optional.empty());
        }
        Gathered gathered = new Gathered(request.table(viewOrNull.dataset().get()), viewOrNull);
        return viewOrNull.isFaithful(request) ? gathered : new Computed(expr, gathered.raw());
    }

    record Computed(RowExpr expr, Optional<Operand> raw) implements Operand {
        @Override
        public int cols() {
            return expr.cols();
        }

        @Override
        public List<RowExpr> roots() {
            return List.of(expr);
        }

        @Override
        public Function<Tile, double[]> bind(RowProgram.Frame frame) {
            double[] values = frame.values(expr);
            return _ -> values;
        }

        @Override
        public Columns bindColumns(RowProgram.Frame frame) {
            double[] values = frame.values(expr);
            int cols = cols();
            if (cols == 1) {
                return (_, _) -> values;
            }
            double[] column = new double[Tile.ROWS];
            return (tile, col) -> {
                for (int i = 0; i < tile.count(); i++) {
                    column[i] = values[i * cols + col];
                }
                return column;
            };
        }
    }

    record Gathered(Table table, ColumnView view) implements Direct {
        @Override
        public int cols() {
            return view.cols();
        }

        @Override
        public Gathered select(int[] chosen) {
            return new Gathered(table, view.select(chosen));
        }

        @Override
        public Gathered roughlyScaled() {
            double[] scales = new double[cols()];
            Arrays.setAll(scales, col -> view.scales()[col] / restOfScale(col));
            return new Gathered(
                    table,
                    new ColumnView(
                            view.dataset(), view.columns(), view.shifts(), scales, view.exact(), view.rescaled()));
        }

        @Override
        public double restOfScale(int col) {
            double scale = Math.abs(view.scales()[col]);
            return view.columns()[col] == ColumnView.CONSTANT ? 1 : Math.scalb(scale, -Math.getExponent(scale));
        }

        @Override
        public double times(Tile tile, int i, double[] weights) {
            TileRows cells = tile.cells(table);
            int row = tile.panelRows().list()[i];
            double score = 0;
            for (int column = 0; column < weights.length; column++) {
                int col = view.columns()[column];
                double cell = col == ColumnView.CONSTANT ? 1 : cells.get(row, col) - view.shifts()[column];
                score += cell * view.scales()[column] * weights[column];
            }
            return score;
        }

        @Override
        public Function<Tile, double[]> bind(RowProgram.Frame frame) {
            double[] values = new double[Tile.ROWS * cols()];
            Step gather = CellSteps.gather(table, view, values);
            return tile -> {
                gather.run(tile);
                return values;
            };
        }

        @Override
        public Columns bindColumns(RowProgram.Frame frame) {
            double[] column = new double[Tile.ROWS];
            return (tile, col) -> {
                CellSteps.gatherColumn(tile, table, view, col, column);
                return column;
            };
        }

        @Override
        public Optional<Operand> raw() {
            return view.shifted() ? Optional.of(new Gathered(table, view.unshifted())) : Optional.empty();
        }
    }

    /** @param places where its columns lie in the table's panel */
    record Prepared(PreparedTable table, int[] places) implements Direct {
        @Override
        public int cols() {
            return places.length;
        }

        @Override
        public Prepared select(int[] chosen) {
            return new Prepared(
                    table, Arrays.stream(chosen).map(col -> places[col]).toArray());
        }

        @Override
        public double times(Tile tile, int i, double[] weights) {
            RowPanel panel = tile.panel(table);
            double score = 0;
            for (int column = 0; column < weights.length; column++) {
                score += panel.get(tile.panelRows().list()[i], places[column]) * weights[column];
            }
            return score;
        }

        @Override
        public Columns bindColumns(RowProgram.Frame frame) {
            double[] column = new double[Tile.ROWS];
            return (tile, col) -> {
                RowPanel panel = tile.panel(table);
                int[] rows = tile.panelRows().list();
                for (int i = 0; i < tile.count(); i++) {
                    column[i] = panel.get(rows[i], places[col]);
                }
                return column;
            };
        }

        @Override
        public Optional<Operand> raw() {
            return Optional.empty();
        }
    }
}
