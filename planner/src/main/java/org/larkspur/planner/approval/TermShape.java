package org.larkspur.planner.approval;

import java.util.List;
import java.util.OptionalInt;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * How a row value is put together, as a polynomial in the values that an approval leaves open. Whoever moves those learns
 * the sum of each coefficient. The gate judges only the whole, and a coefficient may rest on the few rows that two groups share.
 *
 * @param kind how its columns come from values that the script fixes
 * @param variable the one fixed value of which it is a polynomial, column by column
 * @param storedDegree its degree in the stored columns, or more than two if it is no such polynomial
 * @param weighted whether it has been through a matrix product
 */
record TermShape(Kind kind, Variable variable, int storedDegree, boolean weighted) {
    private static final int NOT_QUADRATIC = 3;
    private static final TermShape CONSTANT = new TermShape(Kind.CONSTANT, Variable.NONE, 0, false);

    enum Kind {
        CONSTANT,
        /** A stored column, perhaps scaled. */
        STORED,
        /** A stored column that is also shifted, which the gate looks through. */
        SHIFTED,
        /** Any other fixed value, perhaps scaled. The gate's rules do not depend on the scale. */
        SCALED,
        MIXED;

        boolean isView() {
            return this != SCALED && this != MIXED;
        }

        boolean isScaled() {
            return this != SHIFTED && this != MIXED;
        }

        Kind or(Kind other) {
            Kind greater = compareTo(other) >= 0 ? this : other;
            return greater == SCALED && !(isScaled() && other.isScaled()) ? MIXED : greater;
        }
    }

    /** @param value its number in the approval */
    record Variable(int value, boolean wide) {
        static final Variable NONE = new Variable(0, false);
        static final Variable SEVERAL = new Variable(-1, true);

        Variable and(Variable other) {
            return equals(NONE) ? other : other.equals(NONE) || equals(other) ? this : SEVERAL;
        }

        Variable acrossColumns() {
            return wide ? SEVERAL : this;
        }
    }

    /**
     * @param value the node's number in the approval
     * @param open whether it depends on an open value
     * @param exponent of a power, if that is a small whole number
     */
    static TermShape of(RowExpr node, int value, List<TermShape> inputs, boolean open, OptionalInt exponent) {
        Variable own = new Variable(value, node.cols() > 1);
        TermShape all = inputs.stream().reduce(CONSTANT, TermShape::or);
        TermShape other = new TermShape(Kind.MIXED, Variable.SEVERAL, NOT_QUADRATIC, false);
        TermShape shape = switch (node.op().unperturbed()) {
            case RowOp.Source _ -> new TermShape(Kind.STORED, own, 1, false);
            case RowOp.HeldBy _, RowOp.RandomFold _ -> other;
            case RowOp _ when all.kind == Kind.CONSTANT -> CONSTANT;
            case RowOp.Select _ -> all.variable.wide && !all.variable.equals(Variable.SEVERAL) ? all.in(own) : all;
            case RowOp.Concat _ -> all.in(all.variable.acrossColumns());
            case RowOp.Product _ -> new TermShape(Kind.MIXED, all.variable.acrossColumns(), all.storedDegree, true);
            case RowOp.Fold(RowFold function)
            when function == RowFold.SUM -> all.in(all.variable.acrossColumns()).as(Kind.MIXED);
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.NEGATE -> all;
            case RowOp.Binary(BinaryOp function) -> {
                TermShape left = inputs.getFirst();
                TermShape right = inputs.getLast();
                boolean byConstant = left.kind == Kind.CONSTANT || right.kind == Kind.CONSTANT;
                yield switch (function) {
                    case ADD, SUBTRACT -> all.as(byConstant && all.kind.isView() ? Kind.SHIFTED : Kind.MIXED);
                    case MULTIPLY -> left.times(right);
                    case DIVIDE -> right.kind == Kind.CONSTANT ? left : left.times(other.fixedAs(own));
                    case POWER -> exponent.isPresent() ? left.toThe(exponent.getAsInt()) : other;
                    default -> other;
                };
            }
            default -> other;
        };
        return open ? shape : shape.fixedAs(own);
    }

    /** Of the terms of an aggregate with these operands, one for a sum and more for a product. */
    static TermShape ofTerms(List<TermShape> operands) {
        TermShape terms = operands.stream().reduce(CONSTANT, TermShape::times);
        return operands.size() > 1 ? terms.in(terms.variable.acrossColumns()) : terms;
    }

    /**
     * Whether each coefficient rests on rows that the gate has counted. It does not look through a flag less a half, to
     * which a member can move a mean. So a shifted column passes only beside stored ones, where that shows no more than X'X.
     */
    static boolean isJudged(List<TermShape> operands) {
        return operands.stream().allMatch(operand -> operand.kind.isScaled())
                || operands.stream().allMatch(operand -> operand.kind.isView())
                || !ofTerms(operands).variable.equals(Variable.SEVERAL);
    }

    /** Whether the sums of its coefficients are all cells of X'X, for the stored columns and one of ones. */
    boolean isQuadratic() {
        return storedDegree < NOT_QUADRATIC;
    }

    /** What holds for both. */
    TermShape or(TermShape other) {
        return new TermShape(
                kind.or(other.kind),
                variable.and(other.variable),
                Math.max(storedDegree, other.storedDegree),
                weighted || other.weighted);
    }

    private TermShape times(TermShape other) {
        if (kind == Kind.CONSTANT || other.kind == Kind.CONSTANT) {
            return or(other);
        }
        return new TermShape(
                kind.isScaled() && other.kind.isScaled() ? Kind.SCALED : Kind.MIXED,
                variable.and(other.variable),
                Math.min(storedDegree + other.storedDegree, NOT_QUADRATIC),
                weighted || other.weighted);
    }

    private TermShape toThe(int exponent) {
        return exponent == 0 ? CONSTANT : times(toThe(exponent - 1));
    }

    /** A value that the script fixes is one coefficient, however it was made. */
    private TermShape fixedAs(Variable own) {
        return in(variable.equals(Variable.SEVERAL) ? own : variable).as(kind == Kind.MIXED ? Kind.SCALED : kind);
    }

    private TermShape as(Kind other) {
        return new TermShape(other, variable, storedDegree, weighted);
    }

    private TermShape in(Variable other) {
        return new TermShape(kind, other, storedDegree, weighted);
    }
}
