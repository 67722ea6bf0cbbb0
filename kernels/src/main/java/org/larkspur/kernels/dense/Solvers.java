package org.larkspur.kernels.dense;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.ojalgo.matrix.decomposition.Cholesky;
import org.ojalgo.matrix.decomposition.LU;
import org.ojalgo.matrix.store.RawStore;

/** Square linear systems. They are balanced first, so that columns in different units do not look singular. */
public final class Solvers {
    private static final int BALANCING_ROUNDS = 6;

    private Solvers() {}

    /** @throws LarkspurException if the system is singular to working precision */
    public static Matrix solve(Matrix system, Matrix rightSides) {
        return solveIfPivotsExceed(system.rows() * Math.ulp(1.0), system, rightSides)
                .orElseThrow(() -> new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        "the system is singular",
                        "Drop columns that depend on others, or add a ridge term to the diagonal."));
    }

    /** Empty if elimination leaves no more than this share of some pivot. */
    public static Optional<Matrix> solveIfPivotsExceed(double share, Matrix system, Matrix rightSides) {
        Balanced balanced = Balanced.of(system);
        LU<Double> factors = factor(balanced.matrix());
        Matrix upper = Stores.toMatrix(factors.getU());
        if (IntStream.range(0, system.rows()).anyMatch(i -> !(Math.abs(upper.get(i, i)) > share))) {
            return Optional.empty();
        }
        RawStore scaled = Stores.of(Cellwise.zip(BinaryOp.MULTIPLY, rightSides, Matrix.column(balanced.rowScales())));
        Matrix solution = Stores.toMatrix(factors.getSolution(scaled));
        Matrix unscaled = Cellwise.zip(BinaryOp.MULTIPLY, solution, Matrix.column(balanced.colScales()));
        // Which cells then come out infinite or NaN is each solver's own affair.
        if (Arrays.stream(unscaled.values()).anyMatch(Double::isInfinite)
                || IntStream.range(0, system.rows()).anyMatch(i -> isSubnormal(system.get(i, i)))) {
            throw new LarkspurException(
                    ErrorCode.NUMERICALLY_UNSTABLE,
                    "the system or its inverse is out of range",
                    "Scale the columns to a moderate size.");
        }
        return Optional.of(unscaled);
    }

    public static Matrix inverse(Matrix square) {
        return solve(square, identity(square.rows()));
    }

    public static Matrix identity(int size) {
        return Cellwise.tabulate(size, size, (row, col) -> row == col ? 1 : 0);
    }

    public static double determinant(Matrix square) {
        Balanced balanced = Balanced.of(square);
        int exponent = IntStream.range(0, square.rows())
                .map(i -> Math.getExponent(balanced.rowScales()[i]) + Math.getExponent(balanced.colScales()[i]))
                .sum();
        LU<Double> factors = factor(balanced.matrix());
        Matrix upper = Stores.toMatrix(factors.getU());
        // The product of many balanced pivots may underflow where the determinant does not, so exponents are kept
        // apart.
        double size = 1;
        for (int i = 0; i < square.rows(); i++) {
            size *= Math.abs(upper.get(i, i));
            int gained = Math.getExponent(size);
            size = Math.scalb(size, -gained);
            exponent -= gained;
        }
        return size == 0 ? 0 : Math.copySign(Math.scalb(size, -exponent), factors.getDeterminant());
    }

    /** The lower triangular {@code L} for which {@code L %*% t(L)} is the matrix. */
    public static Matrix cholesky(Matrix square) {
        Matrix symmetric = Decomposable.symmetric(square)
                .orElseThrow(() -> new LarkspurException(
                        ErrorCode.SCRIPT_ERROR, "cholesky needs a symmetric matrix", "Use solve or inv instead."));
        int size = square.rows();
        double[] scales = new double[size];
        Arrays.setAll(scales, i -> Decomposable.inverseScale(Math.sqrt(Math.abs(symmetric.get(i, i)))));
        RawStore store = Stores.of(scale(symmetric, scales, scales));
        Cholesky<Double> factors = Cholesky.R064.make(store);
        if (!factors.decompose(store) || !factors.isSPD()) {
            throw new LarkspurException(
                    ErrorCode.NUMERICALLY_UNSTABLE,
                    "the matrix is not positive definite",
                    "Drop columns that depend on others, or add a ridge term to the diagonal.");
        }
        return Cellwise.zip(BinaryOp.DIVIDE, Stores.toMatrix(factors.getL()), Matrix.column(scales));
    }

    private static boolean isSubnormal(double cell) {
        return cell != 0 && Math.abs(cell) < Double.MIN_NORMAL;
    }

    private static LU<Double> factor(Matrix square) {
        RawStore store = Stores.of(square);
        LU<Double> factors = LU.R064.make(store);
        factors.decompose(store);
        return factors;
    }

    private static Matrix scale(Matrix square, double[] rowScales, double[] colScales) {
        return Cellwise.tabulate(
                square.rows(), square.cols(), (row, col) -> square.get(row, col) * rowScales[row] * colScales[col]);
    }

    /** A matrix scaled by powers of two until the largest cell of each row and column is near 1 (Ruiz's method). */
    private record Balanced(Matrix matrix, double[] rowScales, double[] colScales) {
        static Balanced of(Matrix square) {
            Decomposable.largestCell(square);
            int size = square.rows();
            double[] rowScales = Matrix.filled(size, 1, 1).values();
            double[] colScales = rowScales.clone();
            for (int round = 0; round < BALANCING_ROUNDS; round++) {
                double[] inRow = new double[size];
                double[] inCol = new double[size];
                for (int row = 0; row < size; row++) {
                    for (int col = 0; col < size; col++) {
                        double cell = Math.abs(square.get(row, col)) * rowScales[row] * colScales[col];
                        inRow[row] = Math.max(inRow[row], cell);
                        inCol[col] = Math.max(inCol[col], cell);
                    }
                }
                for (int i = 0; i < size; i++) {
                    rowScales[i] *= Decomposable.inverseScale(Math.sqrt(inRow[i]));
                    colScales[i] *= Decomposable.inverseScale(Math.sqrt(inCol[i]));
                }
            }
            return new Balanced(scale(square, rowScales, colScales), rowScales, colScales);
        }
    }
}
