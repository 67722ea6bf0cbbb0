package org.larkspur.accuracy.tables;

import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.PreparedColumn;

/**
 * What a perturbed run's cells do to the script's own sums of columns. A moved shift or scale changes a sum by an amount that algebra gives,
 * and all else moves it by a bound.
 */
record SumErrors(Matrix own, double[] changes, double[] bounds) {
    private SumErrors(Matrix own) {
        this(own, new double[own.values().length], new double[own.values().length]);
    }

    /** Of plain sums, or of sums of squares. */
    static SumErrors of(
            Matrix own, boolean squared, double rows, List<ColumnMove.Known> columns, List<ColumnMove> moves) {
        SumErrors errors = new SumErrors(own);
        for (int col = 0; col < columns.size(); col++) {
            ColumnMove.Known known = columns.get(col);
            PreparedColumn column = known.column();
            ColumnMove move = moves.get(col);
            double size = known.rootMeanSquare();
            double filled =
                    move.fill() == 0 ? 0 : Math.min(size, Math.abs(column.scale() * (column.fill() - column.shift())));
            double grown = move.growth() * own.values()[col];
            errors.changes[col] =
                    squared ? 2 * (grown + rows * move.step() * known.mean()) : grown + rows * move.step();
            errors.bounds[col] = rows * (squared ? 2 * (move.error() * size + move.fill() * filled) : move.inAnyRow());
        }
        return errors;
    }

    /**
     * Of products with a label. Nothing tells a label's sum or size, so one run is given perturbed cells. Its steps show the sum, and what they
     * leave shows how far an error in each column carries. That may be little by chance, so none is taken to carry less than the median does.
     */
    static SumErrors ofProducts(Matrix own, List<ColumnMove> moves, Matrix measured, List<ColumnMove> itsMoves) {
        double[] sums = own.values();
        double[] apart = new double[sums.length];
        Arrays.setAll(
                apart,
                col -> measured.values()[col] - sums[col] - itsMoves.get(col).growth() * sums[col]);
        double label = median(IntStream.range(0, sums.length)
                .mapToDouble(col -> apart[col] / itsMoves.get(col).step()));
        double[] carried = new double[sums.length];
        Arrays.setAll(
                carried,
                col -> Math.abs(apart[col] - itsMoves.get(col).step() * label)
                        / itsMoves.get(col).inAnyRow());
        double least = median(Arrays.stream(carried));
        SumErrors errors = new SumErrors(own);
        for (int col = 0; col < sums.length; col++) {
            ColumnMove move = moves.get(col);
            errors.changes[col] = move.growth() * sums[col] + move.step() * label;
            errors.bounds[col] =
                    move.inAnyRow() * (Double.isFinite(carried[col]) ? Math.max(carried[col], least) : least);
        }
        return errors;
    }

    /** Of those that are finite, or else zero. */
    private static double median(DoubleStream values) {
        double[] sorted = values.filter(Double::isFinite).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }

    /**
     * @param asked the reply to the question that stands in
     * @param disturbed the same with the run's errors of adding. The bounds go the same way, so that the two never cancel
     */
    Matrix addedTo(Matrix asked, Matrix disturbed, Draw draw) {
        double[] moved = own.values().clone();
        for (int col = 0; col < moved.length; col++) {
            double ofAdding = disturbed.values()[col] - asked.values()[col];
            double side = ofAdding == 0 ? draw.side() : Math.signum(ofAdding);
            moved[col] += ofAdding + changes[col] + side * draw.sizeFor(moved[col]) * bounds[col];
        }
        return new Matrix(own.rows(), own.cols(), moved);
    }
}
