package org.larkspur.algebra.fragment;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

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

        /** Whether it rests on no job's coefficients, as X'X does and a Newton step's table does not. Many jobs then ask for it. */
        public boolean isCommon() {
            return RowExpr.inputsFirst(roots()).stream()
                    .noneMatch(node -> node.op().unperturbed() instanceof RowOp.Product);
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

    /**
     * The logistic loss's gradient at every point of a path. In row i and at point k the score is {@code z = (x_i' basis)
     * mixing[, k] + offset_i}, the probability {@code s = sigmoid(z)}, and the residual {@code weight_i (s - label_i)}.
     *
     * <p>The answer has a row for each point, and its cells add up over sites. For a design of d columns, the first d are
     * the sum of {@code x_i} times the residual. Column d is the sum of {@code weight_i (softplus(z) - label_i z)}, and
     * columns d + 1 and d + 2 are the {@link CoarseBounds#driftSchedule} of the slopes' rises and of their falls. These three
     * are zero unless the terms ask for them.
     *
     * <p>Proofs rest on this accuracy, which holds for any number of rows:
     *
     * <ul>
     *   <li>A cell of the design is the recipe's, to a few last places of the shifted and scaled cell.
     *   <li>A score errs by no more than its two dot products may, in any order of their terms.
     *   <li>A probability is within 4 * 2^-52 of that score's. The one that the gradient uses is within the terms' misfit
     *       of that, in every row and at every point.
     *   <li>A row's loss is good to a few last places of {@code softplus(z) + |z|}.
     *   <li>A sum is good to 32 last places of the sum of its terms' magnitudes. Under a misfit, a gradient's terms
     *       are the parts into which a site splits each residual, and a row's add up to at most {@code 2 weight_i |x_i|}.
     *   <li>A row of the design that is all zeros adds exactly zero to a gradient.
     * </ul>
     *
     * <p>A site answers {@link Refusal#OUTSIDE_TERMS} unless every row is finite and meets the terms.
     */
    record LogisticPath(
            Cohort cohort,
            RowExpr design,
            RowExpr label,
            RowExpr weight,
            RowExpr offset,
            PathPoints points,
            PathTerms terms)
            implements Fragment {
        public LogisticPath {
            if (label.cols() != 1 || weight.cols() != 1 || offset.cols() != 1) {
                throw new IllegalArgumentException("a label, a weight and an offset have one column each");
            }
            if (points.basis().rows() != design.cols()) {
                throw new IllegalArgumentException("the points do not fit the design");
            }
        }

        @Override
        public List<RowExpr> operands() {
            return List.of(design, label, weight, offset);
        }

        @Override
        public LogisticPath with(Cohort cohort, List<RowExpr> operands) {
            return new LogisticPath(
                    cohort, operands.get(0), operands.get(1), operands.get(2), operands.get(3), points, terms);
        }
    }

    /**
     * Three upper bounds, 1 x 3, that add up over sites: on the largest eigenvalue of {@code t(design) %*% (weight *
     * design)}, on its trace, and on the sum of the weights. Each is rounded up by {@link CoarseBounds#above}.
     */
    record Curvature(Cohort cohort, RowExpr design, RowExpr weight) implements Fragment {
        public Curvature {
            if (weight.cols() != 1) {
                throw new IllegalArgumentException("a weight has one column");
            }
        }

        @Override
        public List<RowExpr> operands() {
            return List.of(design, weight);
        }

        @Override
        public Curvature with(Cohort cohort, List<RowExpr> operands) {
            return new Curvature(cohort, operands.get(0), operands.get(1));
        }
    }

    /**
     * The coefficients at which the logistic loss plus {@code sum(ridge * w ^ 2) / 2} is least, for a design over two sites'
     * columns. No site is sent it: the coordinator asks for gradients until it has the answer. That has the coefficients, then the
     * relative distance between the ends of two descents, and then the number of passes. With {@code hessian}, the cells of the
     * loss's Hessian follow, or zeros if a site refuses it.
     *
     * @param start only guides the search, as {@code curvature} does, so neither is part of the lineage
     * @param curvature a guess at the loss's Hessian. The columns should be standardized, so that its diagonal is even
     */
    record LogitFit(
            Cohort cohort,
            RowExpr design,
            RowExpr label,
            RowExpr weight,
            Matrix ridge,
            Matrix start,
            Matrix curvature,
            boolean hessian)
            implements Fragment {
        public LogitGradient gradientAt(Matrix coefficients) {
            return new LogitGradient(cohort, design, Matrix.column(coefficients.values()), label, weight);
        }

        @Override
        public List<RowExpr> operands() {
            return List.of(design, label, weight);
        }

        @Override
        public LogitFit with(Cohort cohort, List<RowExpr> operands) {
            return new LogitFit(
                    cohort, operands.get(0), operands.get(1), operands.get(2), ridge, start, curvature, hessian);
        }
    }

    /**
     * The groups that the site has certified for each column, as the cells of a {@code GroupList}. It tells no count.
     *
     * @param counted 0/1 columns whose ones and zeros are to be counted in each group, or {@link RowExpr#ONE}
     * @param levels if it is above 0, the columns are codes from 1 up to this, and a group is any set of them
     */
    record Groups(Cohort cohort, RowExpr columns, RowExpr counted, Use use, int levels) implements Fragment {
        public static final int MOST_INTERVALS = 255;
        public static final int MOST_LEVELS = 1 << 20;
        public static final int MOST_LINES = 1 << 21;
        public static final int CELLS_OF_A_LINE = 7;

        public enum Use {
            /** No groups, but only each column's gaps, its fill, and whether it can be summed. */
            FACTS,
            /** The finest groups whose rows may be counted. */
            COUNTS,
            /** The finest by which other columns may be summed or fitted. */
            SUMS,
            /**
             * No groups, but only whether each column may be fitted beside {@code counted}, which is then the label, and beside the earlier
             * columns that may.
             */
            FITS
        }

        public Groups {
            if (levels < 0 || levels > MOST_LEVELS || columns.cols() * (1L + mostPieces(use, levels)) > MOST_LINES) {
                throw new IllegalArgumentException("too long a list of groups");
            }
        }

        /** Of one column, with that of its missing cells. */
        public static int mostPieces(Use use, int levels) {
            return use == Use.FACTS || use == Use.FITS ? 0 : 1 + (levels > 0 ? levels : MOST_INTERVALS);
        }

        public int mostPieces() {
            return mostPieces(use, levels);
        }

        @Override
        public List<RowExpr> operands() {
            return List.of(columns, counted);
        }

        @Override
        public Groups with(Cohort cohort, List<RowExpr> operands) {
            return new Groups(cohort, operands.get(0), operands.get(1), use, levels);
        }
    }

    /** The operands and the filters. */
    default List<RowExpr> roots() {
        List<RowExpr> roots = new ArrayList<>(operands());
        roots.addAll(cohort().filters());
        return Collections.unmodifiableList(roots);
    }

    default Lineage lineage() {
        Lineage.Builder hash = switch (this) {
            case Sums _ -> Lineage.of("sums");
            case Extremes extremes -> Lineage.of(extremes.greatest() ? "maxima" : "minima");
            case Cross _ -> Lineage.of("cross");
            case Moments _ -> Lineage.of("moments");
            case KeptGramProduct product ->
                Lineage.of("kept gram product").add(product.factor().lineage());
            case LogisticPath path ->
                Lineage.of("logistic path")
                        .add(path.points().lineage())
                        .add(path.terms().lineage());
            case Curvature _ -> Lineage.of("curvature");
            case LogitFit fit ->
                Lineage.of("logit fit").add(fit.ridge().lineage()).add(fit.resultRows());
            case Groups groups -> Lineage.of("groups").add(groups.use().name()).add(groups.levels());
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
            case LogisticPath path -> path.points().count();
            case Curvature _ -> 1;
            case LogitFit fit ->
                fit.design().cols() * (fit.hessian() ? fit.design().cols() + 1 : 1) + 2;
            case Groups groups -> groups.columns().cols() * (1 + groups.mostPieces());
        };
    }

    default int resultCols() {
        return switch (this) {
            case Sums sums -> sums.input().cols();
            case Extremes extremes -> extremes.input().cols();
            case Cross cross -> cross.right().cols();
            case Moments moments -> moments.right().cols() + 1;
            case KeptGramProduct product -> product.factor().cols();
            case LogisticPath path -> path.design().cols() + 3;
            case Curvature _ -> 3;
            case LogitFit _ -> 1;
            case Groups _ -> Groups.CELLS_OF_A_LINE;
        };
    }
}
