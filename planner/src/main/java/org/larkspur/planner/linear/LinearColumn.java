package org.larkspur.planner.linear;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.SafeRange;
import org.larkspur.language.Rounding;

/**
 * One column as a function of an atom's columns: the sum of {@code coef * (atom[index] - shift)}, plus an offset. The
 * shifts are kept apart so that centring a column with a large mean cancels nothing. Zero coefficients are kept too, so
 * that the columns in use do not depend on the values.
 *
 * @param mass for each coefficient, the sum of the magnitudes that were added up to give it
 */
record LinearColumn(int[] index, double[] coef, double[] mass, double[] shift, double offset) {
    static final LinearColumn ZERO = constant(0);

    /** The record, the headers of its four arrays, and a reference to it. */
    private static final int BYTES_OF_A_LINE = 112;

    private static final int BYTES_OF_A_COEFFICIENT = Integer.BYTES + 3 * Double.BYTES;

    static LinearColumn constant(double value) {
        return new LinearColumn(new int[0], new double[0], new double[0], new double[0], value);
    }

    static LinearColumn column(int index) {
        return new LinearColumn(new int[] {index}, new double[] {1}, new double[] {1}, new double[] {0}, 0);
    }

    /** With one for each line's offset. */
    static long coefficientsOf(LinearColumn[] lines) {
        long count = lines.length;
        for (LinearColumn line : lines) {
            count += line.index.length;
        }
        return count;
    }

    /** On the heap, if they share nothing with other lines. */
    static long bytesOf(LinearColumn[] lines) {
        return (long) BYTES_OF_A_LINE * lines.length + BYTES_OF_A_COEFFICIENT * (coefficientsOf(lines) - lines.length);
    }

    boolean isUnscaled() {
        return index.length == 1 && Math.abs(coef[0]) == 1;
    }

    /** The sum of the coefficients' magnitudes. */
    double slopes() {
        double sum = 0;
        for (double slope : coef) {
            sum += Math.abs(slope);
        }
        return sum;
    }

    /** Its value in a row of zeros. */
    double level() {
        double sum = offset;
        for (int i = 0; i < coef.length; i++) {
            sum -= coef[i] * shift[i];
        }
        return sum;
    }

    /** Whether a row of zeros leaves next to nothing of a line of this size. */
    boolean vanishesWithItsColumns(double size) {
        return index.length > 0 && SafeRange.cancels(level(), size);
    }

    LinearColumn plus(double value) {
        boolean bare = isUnscaled() && shift[0] == 0 && offset == 0;
        return bare ? new LinearColumn(index, coef, mass, new double[] {-value * coef[0]}, 0) : offsetBy(value);
    }

    LinearColumn offsetBy(double value) {
        return new LinearColumn(index, coef, mass, shift, offset + value);
    }

    /** Multiplies or divides by a constant. */
    LinearColumn scaled(BinaryOp function, double value) {
        double[] scaled = new double[coef.length];
        double[] scaledMass = new double[mass.length];
        for (int i = 0; i < scaled.length; i++) {
            scaled[i] = function.apply(coef[i], value);
            scaledMass[i] = function.apply(mass[i], Math.abs(value));
        }
        return new LinearColumn(index, scaled, scaledMass, shift, function.apply(offset, value));
    }

    /** Whole numbers are exact, unless they have cancelled: the script's terms were each rounded in the row. */
    LinearColumn disturbed(Rounding rounding) {
        if (isUnscaled() && offset == 0 && !SafeRange.cancels(coef[0], mass[0])) {
            return this;
        }
        double[] rounded = new double[coef.length];
        for (int i = 0; i < rounded.length; i++) {
            rounded[i] = SafeRange.cancels(coef[i], mass[i])
                    ? rounding.disturb(coef[i], mass[i])
                    : disturbed(coef[i], rounding);
        }
        // Several terms are rounded before the offset is added, and it may take off most of their sum.
        double level = index.length > 1 ? rounding.disturb(offset, Math.abs(offset)) : disturbed(offset, rounding);
        return new LinearColumn(index, rounded, mass, shift, level);
    }

    private static double disturbed(double value, Rounding rounding) {
        return value == Math.rint(value) ? value : rounding.disturb(value, Math.abs(value));
    }

    /** The sum of the lines, each times its weight. */
    static LinearColumn sum(LinearColumn[] lines, IntToDoubleFunction weight, int atomCols) {
        int[] slot = new int[atomCols];
        int most = (int) Math.min(atomCols, coefficientsOf(lines) - lines.length);
        int[] index = new int[most];
        double[] coef = new double[most];
        double[] mass = new double[most];
        double[] shift = new double[most];
        double offset = 0;
        int used = 0;
        for (int l = 0; l < lines.length; l++) {
            LinearColumn line = lines[l];
            double factor = weight.applyAsDouble(l);
            offset += factor * line.offset;
            for (int i = 0; i < line.index.length; i++) {
                if (slot[line.index[i]] == 0) {
                    index[used] = line.index[i];
                    shift[used] = line.shift[i];
                    slot[line.index[i]] = ++used;
                }
                int at = slot[line.index[i]] - 1;
                coef[at] += factor * line.coef[i];
                mass[at] += Math.abs(factor) * line.mass[i];
                offset += factor * line.coef[i] * (shift[at] - line.shift[i]);
            }
        }
        if (used == most) {
            return new LinearColumn(index, coef, mass, shift, offset);
        }
        return new LinearColumn(
                Arrays.copyOf(index, used),
                Arrays.copyOf(coef, used),
                Arrays.copyOf(mass, used),
                Arrays.copyOf(shift, used),
                offset);
    }
}
