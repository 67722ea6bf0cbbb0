package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Follows by how much a recipe's constants scale the stored cells. A square that is scaled until it underflows, or overflows, is a
 * comparison with a threshold that whoever moves the scale can choose. It reads no row.
 */
final class Scales {
    /** Leaves 2^120 for the cells themselves. */
    private static final int MOST_DOUBLINGS = 900;

    /** Among a step's columns, as powers of two. */
    private record Scale(double least, double most) {
        static final Scale NONE = new Scale(0, 0);

        static Scale of(double[] sizes) {
            int least = Integer.MAX_VALUE;
            int most = Integer.MIN_VALUE;
            for (double size : sizes) {
                if (size != 0 && Double.isFinite(size)) {
                    least = Math.min(least, Math.getExponent(size));
                    most = Math.max(most, Math.getExponent(size));
                }
            }
            return least > most ? NONE : new Scale(least, most);
        }

        boolean isExtreme() {
            return Math.max(-least, most) > MOST_DOUBLINGS;
        }

        Scale times(Scale other) {
            return new Scale(least + other.least, most + other.most);
        }

        Scale toThe(double power) {
            return new Scale(Math.min(least * power, most * power), Math.max(least * power, most * power));
        }

        Scale beside(Scale other) {
            return new Scale(Math.min(least, other.least), Math.max(most, other.most));
        }
    }

    private Scales() {}

    static boolean leaveTheRange(Fragment fragment) {
        Fragment plain = fragment instanceof Fragment.KeptGramProduct product ? product.asCross() : fragment;
        Map<RowExpr, Scale> scales = new HashMap<>();
        for (RowExpr step : RowExpr.inputsFirst(plain.roots())) {
            Scale own = scaleOf(step, scales);
            if (step.variesByRow() && own.isExtreme()) {
                return true;
            }
            scales.put(step, own);
        }
        return plain.operands().stream()
                .map(scales::get)
                .reduce(Scale.NONE, Scale::times)
                .isExtreme();
    }

    private static Scale scaleOf(RowExpr step, Map<RowExpr, Scale> scales) {
        List<Scale> inputs = step.inputs().stream().map(scales::get).toList();
        return switch (step.op()) {
            case RowOp.Constant(Matrix row) -> Scale.of(row.values());
            case RowOp.Product(Matrix factor) -> {
                double[] sizes = new double[factor.cols()];
                for (int cell = 0; cell < factor.values().length; cell++) {
                    sizes[cell % sizes.length] += Math.abs(factor.values()[cell]);
                }
                yield inputs.getFirst().times(Scale.of(sizes));
            }
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.MULTIPLY -> inputs.getFirst().times(inputs.getLast());
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.DIVIDE ->
                inputs.getFirst().times(inputs.getLast().toThe(-1));
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.POWER && step.input(1).op() instanceof RowOp.Constant(Matrix powers) ->
                DoubleStream.of(powers.values())
                        .mapToObj(inputs.getFirst()::toThe)
                        .reduce(Scale::beside)
                        .orElseThrow();
            case RowOp op when op.isLogical() -> Scale.NONE;
            default ->
                step.inputs().stream()
                        .filter(RowExpr::variesByRow)
                        .map(scales::get)
                        .reduce(Scale::beside)
                        .orElse(Scale.NONE);
        };
    }
}
