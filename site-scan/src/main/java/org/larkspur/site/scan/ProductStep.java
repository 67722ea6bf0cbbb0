package org.larkspur.site.scan;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.kernels.scan.RowProducts;
import org.larkspur.kernels.scan.VectorStack;

/** A product with some rows of a broadcast factor: stacked with other consumers' for a view of a stored table, and alone otherwise. */
final class ProductStep implements Step {
    private static final int FEWEST_COLUMNS_FOR_PANEL = 8;
    /** Headers and references. */
    private static final int BYTES_OF_A_COLUMN = 96;

    private final Source source;
    private final Factor factor;
    private final double[][] columns;
    private final double[] out;

    private sealed interface Source {}

    private record Stacked(FoldedView view, FoldedProduct[] products) implements Source {}

    private record Register(double[] values, int cols) implements Source {}

    /** @param adds whether the product is added to what an earlier step left in the register */
    private record Factor(double[][] weights, boolean adds) {}

    private ProductStep(Source source, Factor factor, double[] out) {
        this.source = source;
        this.factor = factor;
        this.columns = new double[factor.weights.length][];
        Arrays.setAll(columns, _ -> inPlace(source, factor) ? out : new double[Tile.ROWS]);
        this.out = out;
    }

    /** A stacked product is written before any step runs, so its register must be one that no earlier step uses. */
    private static boolean inPlace(Source source, Factor factor) {
        return source instanceof Stacked && factor.weights.length == 1 && !factor.adds;
    }

    /** For each accumulator: a column of the product on a tile, and its place in the stack. */
    static long bytes(Matrix factor) {
        return (long) factor.cols() * (Tile.ROWS * Double.BYTES + BYTES_OF_A_COLUMN);
    }

    /** For all accumulators: the factor's columns, padded to the panel's width, and so many of their rows as they came. */
    static long sharedBytes(int panelCols, int rowsKept, Matrix factor) {
        return factor.cols() * ((long) (RowPanel.strideFor(panelCols) + rowsKept) * Double.BYTES + BYTES_OF_A_COLUMN);
    }

    /** The width of the panel that a register of so many columns is copied to, or 0. */
    static int panelColsFor(int cols) {
        return cols >= FEWEST_COLUMNS_FOR_PANEL ? cols : 0;
    }

    static Step.Unbound stacked(FoldedView view, Matrix factor, int[] factorRows, int out, boolean adds) {
        LazyPart<FoldedProduct[]> folded = new LazyPart<>(() -> {
            FoldedProduct[] products = new FoldedProduct[factor.cols()];
            Arrays.setAll(products, col -> new FoldedProduct(view, factor, factorRows, col));
            return products;
        });
        return registers -> {
            FoldedProduct[] products = folded.get();
            double[][] weights = new double[products.length][];
            Arrays.setAll(weights, col -> products[col].weights());
            return new ProductStep(new Stacked(view, products), new Factor(weights, adds), registers[out]);
        };
    }

    static Step.Unbound ofRegister(int in, Matrix factor, int[] factorRows, int out, boolean adds) {
        LazyPart<Factor> turned = new LazyPart<>(() -> {
            double[][] weights = new double[factor.cols()][RowPanel.strideFor(factorRows.length)];
            for (int row = 0; row < factorRows.length; row++) {
                for (int col = 0; col < factor.cols(); col++) {
                    weights[col][row] = factor.get(factorRows[row], col);
                }
            }
            return new Factor(weights, adds);
        });
        return registers ->
                new ProductStep(new Register(registers[in], factorRows.length), turned.get(), registers[out]);
    }

    @Override
    public void join(TileSchedule schedule) {
        if (!(source instanceof Stacked(FoldedView view, FoldedProduct[] _))
                || view.source() instanceof PreparedTable) {
            schedule.add(this);
            return;
        }
        for (int col = 0; col < columns.length; col++) {
            schedule.multiply(view, factor.weights[col], columns[col]);
        }
        schedule.add(this::finish);
    }

    @Override
    public void run(Tile tile) {
        switch (source) {
            case Stacked(FoldedView view, FoldedProduct[] _) -> {
                VectorStack alone = new VectorStack(tile.panelRows());
                for (int col = 0; col < columns.length; col++) {
                    alone.push(factor.weights[col], columns[col], view.firstCol(), view.endCol());
                }
                RowProducts.multiply(tile.panel(view), alone);
            }
            case Register(double[] values, int cols)
            when cols >= FEWEST_COLUMNS_FOR_PANEL -> {
                RowProducts.multiply(
                        tile.panel(values, cols), VectorStack.of(tile.firstRows(), factor.weights, columns, cols));
                if (hasInfinity(tile.count())) {
                    multiplyNarrow(values, cols, tile.count());
                }
            }
            case Register(double[] values, int cols) -> multiplyNarrow(values, cols, tile.count());
        }
        finish(tile);
    }

    private void finish(Tile tile) {
        if (source instanceof Stacked(FoldedView _, FoldedProduct[] products)) {
            for (int col = 0; col < columns.length; col++) {
                products[col].finish(tile, columns[col]);
            }
        }
        if (!inPlace(source, factor)) {
            assemble(tile.count());
        }
    }

    /** Lays the product's columns side by side in the register. */
    private void assemble(int count) {
        for (int col = 0; col < columns.length; col++) {
            for (int i = 0; i < count; i++) {
                int cell = i * columns.length + col;
                out[cell] = factor.adds ? columns[col][i] + out[cell] : columns[col][i];
            }
        }
    }

    /** Fused multiply-adds can make one of terms that overflow both ways, where the script has NaN. */
    private boolean hasInfinity(int count) {
        for (double[] column : columns) {
            for (int i = 0; i < count; i++) {
                if (Double.isInfinite(column[i])) {
                    return true;
                }
            }
        }
        return false;
    }

    private void multiplyNarrow(double[] values, int cols, int count) {
        for (int col = 0; col < columns.length; col++) {
            double[] weights = factor.weights[col];
            for (int i = 0; i < count; i++) {
                double sum = 0;
                for (int k = 0; k < cols; k++) {
                    sum += values[i * cols + k] * weights[k];
                }
                columns[col][i] = sum;
            }
        }
    }
}
