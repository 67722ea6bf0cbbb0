package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.scan.VectorFunctions;
import org.larkspur.site.store.Table;

/** The steps that read, move and fold cells one by one. */
final class CellSteps {
    private CellSteps() {}

    static Step constants(double[] row, double[] out) {
        return tile -> {
            for (int i = 0; i < tile.count(); i++) {
                System.arraycopy(row, 0, out, i * row.length, row.length);
            }
        };
    }

    static Step gather(Table table, ColumnView view, double[] out) {
        if (view.cols() > 1 || view.columns()[0] == ColumnView.CONSTANT) {
            return gatherRows(table, view, out);
        }
        int col = view.columns()[0];
        double shift = view.shifts()[0];
        double scale = view.scales()[0];
        return tile -> VectorFunctions.standardize(tile.column(table, col), shift, scale, out, tile.count());
    }

    /** A constant column is a one, times its scale. */
    private static Step gatherRows(Table table, ColumnView view, double[] out) {
        int[] columns = view.columns();
        int readAnyway = Math.max(0, Arrays.stream(columns).max().orElseThrow());
        RowFormula.Runs runs =
                RowFormula.Runs.of(Arrays.stream(columns).map(col -> col == ColumnView.CONSTANT ? readAnyway : col));
        int[] constants = IntStream.range(0, columns.length)
                .filter(j -> columns[j] == ColumnView.CONSTANT)
                .toArray();
        return tile -> {
            TileRows cells = tile.cells(table);
            for (int i = 0; i < tile.count(); i++) {
                int at = i * columns.length;
                cells.copyRow(tile.panelRows().list()[i], runs, out, at);
                for (int j : constants) {
                    out[at + j] = 1;
                }
                VectorFunctions.standardize(out, at, view.shifts(), view.scales());
            }
        };
    }

    static Step derive(DerivedTable table, double[] out) {
        DerivedTable.Reader reader = table.new Reader();
        return tile -> {
            for (int from = 0; from < tile.count(); from += table.rowsAtOnce()) {
                int rows = Math.min(table.rowsAtOnce(), tile.count() - from);
                double[] values = reader.rows(tile::cells, tile.panelRows().list(), from, rows);
                System.arraycopy(values, 0, out, from * table.cols(), rows * table.cols());
            }
        };
    }

    static void gatherColumn(Tile tile, Table table, ColumnView view, int col, double[] out) {
        double scale = view.scales()[col];
        if (view.columns()[col] == ColumnView.CONSTANT) {
            Arrays.fill(out, 0, tile.count(), scale);
        } else {
            VectorFunctions.standardize(
                    tile.column(table, view.columns()[col]), view.shifts()[col], scale, out, tile.count());
        }
    }

    static Step map(VectorFunctions.Library mapping, UnaryOp function, double[] in, double[] out, int cols) {
        return tile -> mapping.map(function, in, out, tile.count() * cols);
    }

    static Step zip(BinaryOp function, double[] left, double[] right, double[] out, int cols) {
        return tile -> VectorFunctions.zip(function, left, right, out, tile.count() * cols);
    }

    static Step choose(double[] condition, double[] ifTrue, double[] ifFalse, double[] out, int cols) {
        return tile -> VectorFunctions.choose(condition, ifTrue, ifFalse, out, tile.count() * cols);
    }

    static Step select(double[] in, int inCols, int[] columns, double[] out) {
        return tile -> {
            for (int i = 0; i < tile.count(); i++) {
                for (int j = 0; j < columns.length; j++) {
                    out[i * columns.length + j] = in[i * inCols + columns[j]];
                }
            }
        };
    }

    /** Repeats a single column across. */
    static Step spread(double[] in, double[] out, int cols) {
        return tile -> {
            for (int i = 0; i < tile.count(); i++) {
                Arrays.fill(out, i * cols, (i + 1) * cols, in[i]);
            }
        };
    }

    /** Copies one part of a concatenation to its columns. */
    static Step place(double[] in, int inCols, double[] out, int outCols, int firstCol) {
        return tile -> {
            for (int i = 0; i < tile.count(); i++) {
                System.arraycopy(in, i * inCols, out, i * outCols + firstCol, inCols);
            }
        };
    }

    static Step fold(RowFold function, double[] in, int cols, double[] out) {
        return tile -> {
            for (int i = 0; i < tile.count(); i++) {
                int from = i * cols;
                out[i] = switch (function) {
                    case SUM, PRODUCT, MIN, MAX -> reduce(function, in, from, cols);
                    case INDEX_OF_MIN, INDEX_OF_MAX -> function.position(in, from, cols);
                };
            }
        };
    }

    private static double reduce(RowFold function, double[] in, int from, int cols) {
        // A sum starts from zero, and so is never -0.
        double result = function == RowFold.SUM ? 0.0 + in[from] : in[from];
        for (int cell = from + 1; cell < from + cols; cell++) {
            result = switch (function) {
                case SUM -> result + in[cell];
                case PRODUCT -> result * in[cell];
                case MIN -> Math.min(result, in[cell]);
                default -> Math.max(result, in[cell]);
            };
        }
        return result;
    }

    static Step randomFold(RowOp.RandomFold fold, Table keyHashes, double[] out) {
        return tile -> {
            double[] hashes = tile.column(keyHashes, 0);
            for (int i = 0; i < tile.count(); i++) {
                out[i] = fold.of((long) hashes[i]);
            }
        };
    }
}
