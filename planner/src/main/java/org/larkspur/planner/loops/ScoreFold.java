package org.larkspur.planner.loops;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;

/**
 * Finds a score's coefficients, so that {@code score - 0.1 * (X %*% g)} becomes {@code X %*% (w - 0.1 * g)}. A loop that carries
 * its score adds a few steps in each turn, and only those are visited.
 *
 * @param <T> the coefficients, or something known of them
 */
public final class ScoreFold<T> {
    private static final int REMEMBERED = 64;
    private static final Matrix MINUS_ONE = Matrix.scalar(-1);

    /** Arithmetic on coefficients. */
    public interface Vectors<T> {
        T of(Matrix coefficients);

        T padded(T part, Part where, int width);

        /** @param function adds or subtracts */
        T sum(BinaryOp function, T left, T right);

        /** @param function multiplies or divides */
        T scaled(BinaryOp function, T vector, Matrix number);
    }

    private final Vectors<T> vectors;
    private final Lru<Same, Cells<T>> known = new Lru<>(REMEMBERED);

    private record Cells<T>(T vector, Part part) {}

    /** Two recipes with the same bits may have come from values with different errors. */
    private record Same(RowExpr node) {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(Object other) {
            return other instanceof Same that && node == that.node;
        }

        @Override
        public int hashCode() {
            return node.hashCode();
        }
    }

    public ScoreFold(Vectors<T> vectors) {
        this.vectors = vectors;
    }

    public static ScoreFold<Matrix> ofValues() {
        return new ScoreFold<>(new Vectors<>() {
            @Override
            public Matrix of(Matrix coefficients) {
                return coefficients;
            }

            @Override
            public Matrix padded(Matrix part, Part where, int width) {
                return where.padded(part, width);
            }

            @Override
            public Matrix sum(BinaryOp function, Matrix left, Matrix right) {
                return Cellwise.zip(function, left, right);
            }

            @Override
            public Matrix scaled(BinaryOp function, Matrix vector, Matrix number) {
                return Cellwise.zip(function, vector, number);
            }
        });
    }

    public T of(Score score) {
        int width = score.design().cols() + 1;
        Map<RowExpr, Cells<T>> found = new IdentityHashMap<>();
        Predicate<RowExpr> needsNoVisit = node -> {
            known.find(new Same(node)).or(() -> ofProduct(node)).ifPresent(value -> found.put(node, value));
            return found.containsKey(node) || !node.variesByRow();
        };
        for (RowExpr node : RowExpr.inputsFirst(List.of(score.products()), needsNoVisit)) {
            found.put(node, known.keep(new Same(node), ofStep(node, found, width)));
        }
        return signed(found.get(score.products()).vector, score.negated());
    }

    private Optional<Cells<T>> ofProduct(RowExpr node) {
        return node.op() instanceof RowOp.Product(Matrix coefficients)
                ? Optional.of(new Cells<>(signed(vectors.of(coefficients), Score.negatesDesign(node)), Part.SLOPES))
                : Optional.empty();
    }

    private Cells<T> ofStep(RowExpr node, Map<RowExpr, Cells<T>> inputs, int width) {
        int at = node.input(0).variesByRow() ? 0 : 1;
        Cells<T> operand = inputs.get(node.input(at));
        if (!(node.op() instanceof RowOp.Binary(BinaryOp function))) {
            return new Cells<>(signed(operand.vector, Score.isNegation(node)), operand.part);
        } else if (!function.adds()) {
            return new Cells<>(vectors.scaled(function, operand.vector, numberIn(node.input(1 - at))), operand.part);
        }
        Cells<T> left = termOf(node.input(0), inputs);
        Cells<T> right = termOf(node.input(1), inputs);
        return left.part == right.part
                ? new Cells<>(vectors.sum(function, left.vector, right.vector), left.part)
                : new Cells<>(vectors.sum(function, whole(left, width), whole(right, width)), Part.ALL);
    }

    private Cells<T> termOf(RowExpr node, Map<RowExpr, Cells<T>> inputs) {
        return node.variesByRow() ? inputs.get(node) : new Cells<>(vectors.of(numberIn(node)), Part.INTERCEPT);
    }

    private T whole(Cells<T> some, int width) {
        return some.part == Part.ALL ? some.vector : vectors.padded(some.vector, some.part, width);
    }

    private static Matrix numberIn(RowExpr constant) {
        return ((RowOp.Constant) constant.op()).row();
    }

    private T signed(T vector, boolean negated) {
        return negated ? vectors.scaled(BinaryOp.MULTIPLY, vector, MINUS_ONE) : vector;
    }
}
