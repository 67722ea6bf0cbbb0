package org.larkspur.site.scan;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Table;

/** Columns whose values a lane needs, on every tile, in an array. */
sealed interface Operand {
    int cols();

    /** What the pass's program must compute for it. */
    List<RowExpr> roots();

    /** Gives one lane the values on a tile, row-major, once its frame has run. */
    Function<Tile, double[]> bind(RowProgram.Frame frame);

    /** Likewise, but a column at a time, which needs room for one column only. */
    Columns bindColumns(RowProgram.Frame frame);

    interface Columns {
        /** The array is good until the next call. */
        double[] on(Tile tile, int col);
    }

    /** The dataset's own columns, if these are shifted copies of them. The gate looks through a shift. */
    Optional<Operand> raw();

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

    record Gathered(Table table, ColumnView view) implements Operand {
        @Override
        public int cols() {
            return view.cols();
        }

        @Override
        public List<RowExpr> roots() {
            return List.of();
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
}
