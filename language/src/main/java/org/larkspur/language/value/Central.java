package org.larkspur.language.value;

import java.util.function.Consumer;
import org.larkspur.algebra.Matrix;

/** A scalar or a matrix at the coordinator. A scalar is held as one cell. */
public record Central(Type type, int rows, int cols, Lazy<Matrix> cells, Labels labels) implements Value {
    public static final Central ZERO = integer(0);
    public static final Central ONE = integer(1);

    public enum Type {
        BOOLEAN,
        INTEGER,
        DOUBLE,
        MATRIX
    }

    public Central(Type type, int rows, int cols, Lazy<Matrix> cells) {
        this(type, rows, cols, cells, Labels.NONE);
    }

    public static Central of(Matrix matrix) {
        return new Central(Type.MATRIX, matrix.rows(), matrix.cols(), Lazy.known(matrix));
    }

    public static Central integer(long value) {
        return of(Matrix.scalar(value)).as(Type.INTEGER);
    }

    public static Central number(double value) {
        return of(Matrix.scalar(value)).as(Type.DOUBLE);
    }

    public static Central truth(boolean value) {
        return of(Matrix.scalar(value ? 1 : 0)).as(Type.BOOLEAN);
    }

    /** The same cells under another type. */
    public Central as(Type other) {
        return other == type ? this : new Central(other, rows, cols, cells);
    }

    public boolean isScalar() {
        return type != Type.MATRIX;
    }

    public long size() {
        return (long) rows * cols;
    }

    public boolean isKnown() {
        return cells.isKnown();
    }

    /** Whether, in a perturbed run, another order of the sums over rows could have changed its last bits. */
    public boolean isRounded() {
        return cells.restsOnRounding && !cells.isDiscrete;
    }

    /** Marks a new value as the outcome of a discontinuous operation, if it is one. */
    public Central discreteIf(boolean discrete) {
        cells.isDiscrete = discrete;
        return this;
    }

    /** For a recipe that lists this value among its inputs. Anyone else asks {@link Graph#need}. */
    public Matrix matrix() {
        return cells.get();
    }

    /** The first cell of {@link #matrix}. */
    public double number() {
        return matrix().values()[0];
    }

    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        visitor.accept(cells);
        labels.visit(visitor);
    }

    @Override
    public String description() {
        return isScalar() ? "a scalar" : "a " + rows + " x " + cols + " matrix";
    }
}
