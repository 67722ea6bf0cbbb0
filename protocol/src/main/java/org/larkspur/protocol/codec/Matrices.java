package org.larkspur.protocol.codec;

import static org.larkspur.protocol.codec.Messages.require;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import org.larkspur.algebra.Matrix;
import org.larkspur.protocol.Wire;

/** Matrices as raw little-endian doubles. */
public final class Matrices {
    private Matrices() {}

    /** Bit for bit, since a broadcast value is part of a lineage that both ends compute. */
    static Wire.Matrix broadcast(Matrix matrix) {
        ByteBuffer bytes = allocate(matrix.values().length);
        bytes.asDoubleBuffer().put(matrix.values());
        return shaped(matrix, bytes).build();
    }

    /**
     * Only the upper triangle if the lower repeats it. Every NaN becomes the same NaN, because arithmetic carries the
     * spare bits of one row's NaN into a sum.
     */
    public static Wire.Matrix aggregate(Matrix matrix) {
        boolean triangle = isSymmetric(matrix);
        ByteBuffer bytes = allocate(Math.toIntExact(cells(matrix.rows(), matrix.cols(), triangle)));
        for (int row = 0; row < matrix.rows(); row++) {
            for (int col = triangle ? row : 0; col < matrix.cols(); col++) {
                bytes.putLong(Double.doubleToLongBits(matrix.get(row, col)));
            }
        }
        return shaped(matrix, bytes).setUpperTriangle(triangle).build();
    }

    public static Matrix decode(Wire.Matrix matrix) {
        int rows = matrix.getRows();
        int cols = matrix.getCols();
        boolean triangle = matrix.getUpperTriangle();
        require(rows > 0 && cols > 0 && (!triangle || rows == cols), "a matrix of an impossible shape");
        int size = matrix.getValues().size();
        require(size % Double.BYTES == 0 && size / Double.BYTES == cells(rows, cols, triangle), "a matrix not filled");
        DoubleBuffer sent = matrix.getValues()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asDoubleBuffer();
        double[] values = new double[rows * cols];
        if (!triangle) {
            sent.get(values);
            return new Matrix(rows, cols, values);
        }
        for (int row = 0; row < rows; row++) {
            for (int col = 0; col < row; col++) {
                values[row * cols + col] = values[col * cols + row];
            }
            sent.get(values, row * cols + row, cols - row);
        }
        return new Matrix(rows, cols, values);
    }

    private static boolean isSymmetric(Matrix matrix) {
        if (matrix.rows() != matrix.cols()) {
            return false;
        }
        for (int row = 1; row < matrix.rows(); row++) {
            for (int col = 0; col < row; col++) {
                if (Double.compare(matrix.get(row, col), matrix.get(col, row)) != 0) {
                    return false;
                }
            }
        }
        return true;
    }

    private static long cells(long rows, long cols, boolean triangle) {
        return triangle ? rows * (rows + 1) / 2 : rows * cols;
    }

    private static ByteBuffer allocate(int cells) {
        return ByteBuffer.allocate(Math.multiplyExact(cells, Double.BYTES)).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static Wire.Matrix.Builder shaped(Matrix matrix, ByteBuffer bytes) {
        return Wire.Matrix.newBuilder()
                .setRows(matrix.rows())
                .setCols(matrix.cols())
                .setValues(UnsafeByteOperations.unsafeWrap(bytes.array()));
    }
}
