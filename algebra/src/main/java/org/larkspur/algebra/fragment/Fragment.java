package org.larkspur.algebra.fragment;

import java.util.List;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/** An aggregate over a cohort: a pure function of one data version and of the broadcast values inside its operands. */
public sealed interface Fragment {
    Cohort cohort();

    /** The expressions that are evaluated on the cohort's rows. */
    List<RowExpr> operands();

    /** The same kind of aggregate over other rows or operands. */
    Fragment with(Cohort cohort, List<RowExpr> operands);

    /** The column sums, 1 x k. The sum of {@link RowExpr#ONE} counts the cohort. */
    record Sums(Cohort cohort, RowExpr input) implements Fragment {
        @Override
        public List<RowExpr> operands() {
            return List.of(input);
        }

        @Override
        public Sums with(Cohort cohort, List<RowExpr> operands) {
            return new Sums(cohort, operands.getFirst());
        }
    }

    /** Each column's greatest or least value, 1 x k. Over no rows it is the infinity that changes nothing. */
    record Extremes(Cohort cohort, RowExpr input, boolean greatest) implements Fragment {
        @Override
        public List<RowExpr> operands() {
            return List.of(input);
        }

        @Override
        public Extremes with(Cohort cohort, List<RowExpr> operands) {
            return new Extremes(cohort, operands.getFirst(), greatest);
        }
    }

    /** {@code t(left) %*% right}. */
    record Cross(Cohort cohort, RowExpr left, RowExpr right) implements Fragment {
        @Override
        public List<RowExpr> operands() {
            return List.of(left, right);
        }

        @Override
        public Cross with(Cohort cohort, List<RowExpr> operands) {
            return new Cross(cohort, operands.get(0), operands.get(1));
        }
    }

    /**
     * The weighted cross products of two sides with each other and with a column of ones, as a {@link MomentTable}. Any
     * aggregate that is linear in both sides follows from it without another pass. Unlike the other fragments it is
     * never refused for the sake of some cells: those are withheld, and the rest is released.
     */
    record Moments(Cohort cohort, RowExpr left, RowExpr right, RowExpr weight) implements Fragment {
        public Moments {
            if (weight.cols() != 1) {
                throw new IllegalArgumentException("a weight has one column");
            }
        }

        public boolean symmetric() {
            return left.equals(right);
        }

        @Override
        public List<RowExpr> operands() {
            return List.of(left, right, weight);
        }

        @Override
        public Moments with(Cohort cohort, List<RowExpr> operands) {
            return new Moments(cohort, operands.get(0), operands.get(1), operands.get(2));
        }
    }

    /**
     * {@code t(left) %*% (weight * (right %*% factor))}, which the site answers from a table of moments that it builds
     * once and keeps to itself. The gate judges it exactly as it would judge {@link #asCross()}.
     */
    record KeptGramProduct(Cohort cohort, RowExpr left, RowExpr right, RowExpr weight, Matrix factor)
            implements Fragment {
        public KeptGramProduct {
            if (weight.cols() != 1 || factor.rows() != right.cols() || factor.cols() == 0) {
                throw new IllegalArgumentException("the weight or the factor does not fit");
            }
        }

        public Cross asCross() {
            RowExpr product = right.times(factor);
            return new Cross(
                    cohort, left, weight.equals(RowExpr.ONE) ? product : product.zip(BinaryOp.MULTIPLY, weight));
        }

        @Override
        public List<RowExpr> operands() {
            return List.of(left, right, weight);
        }

        @Override
        public KeptGramProduct with(Cohort cohort, List<RowExpr> operands) {
            return new KeptGramProduct(cohort, operands.get(0), operands.get(1), operands.get(2), factor);
        }
    }

    /** The operands and the filters. */
    default List<RowExpr> roots() {
        return Stream.concat(operands().stream(), cohort().filters().stream()).toList();
    }

    default Lineage lineage() {
        Lineage.Builder hash = switch (this) {
            case Sums _ -> Lineage.of("sums");
            case Extremes extremes -> Lineage.of(extremes.greatest() ? "maxima" : "minima");
            case Cross _ -> Lineage.of("cross");
            case Moments _ -> Lineage.of("moments");
            case KeptGramProduct product ->
                Lineage.of("kept gram product").add(product.factor().lineage());
        };
        operands().forEach(operand -> hash.add(operand.lineage()));
        return hash.add(cohort().lineage()).build();
    }

    default int resultRows() {
        return switch (this) {
            case Sums _, Extremes _ -> 1;
            case Cross cross -> cross.left().cols();
            case Moments moments -> moments.left().cols() + 1;
            case KeptGramProduct product -> product.left().cols();
        };
    }

    default int resultCols() {
        return switch (this) {
            case Sums sums -> sums.input().cols();
            case Extremes extremes -> extremes.input().cols();
            case Cross cross -> cross.right().cols();
            case Moments moments -> moments.right().cols() + 1;
            case KeptGramProduct product -> product.factor().cols();
        };
    }
}
