package org.larkspur.site.warmup;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;

/** The steps of one model fit. Its number decides its cohort, its columns and how its loop is written. */
final class SyntheticJob {
    private static final int COHORTS = 6;
    private static final RowOp LOG = new RowOp.Unary(UnaryOp.LOG);
    private static final int POINTS_OF_A_PATH = 101;

    private final int number;
    private final RowExpr x;
    private final RowExpr y;
    private final Cohort cohort;
    private final RowExpr features;
    private final RowExpr design;
    private final SplittableRandom random;

    SyntheticJob(int number, RowExpr x, RowExpr y) {
        this.number = number;
        this.x = x;
        this.y = y;
        this.random = new SplittableRandom(number);
        // As in life, a few cohorts have most of the jobs.
        this.cohort = cohort(Integer.numberOfTrailingZeros(number + 1) % COHORTS);
        this.features = switch (number % 8) {
            case 1 -> cleaned(x, 100.5 + number);
            case 4 -> logarithms(x, LOG);
            default -> x;
        };
        this.design = design(features);
    }

    /** What a fit asks before its loop: the tables of moments, or else the count, the sums and the squares. */
    List<Fragment> opening() {
        if (number % 3 != 0) {
            return List.of(
                    new Fragment.Moments(cohort, features, features, RowExpr.ONE),
                    new Fragment.Moments(cohort, features, y, RowExpr.ONE),
                    new Fragment.Curvature(cohort, design, RowExpr.ONE));
        }
        Perturbation how = new Perturbation(number % 2, number % 4 > 1, false);
        return List.of(
                new Fragment.Sums(cohort, RowExpr.ONE),
                new Fragment.Sums(cohort, design),
                new Fragment.Sums(cohort, design(logarithms(x, new RowOp.Perturbed(LOG, how)))),
                new Fragment.Sums(cohort, design.zip(BinaryOp.POWER, RowExpr.constant(2))));
    }

    /** A gradient, for some jobs with the loss or with the gradients at other points. */
    List<Fragment> iteration() {
        RowExpr score = score();
        List<Fragment> fragments = new ArrayList<>(List.of(gradient(score)));
        if (number % 5 == 0) {
            fragments.add(new Fragment.Sums(cohort, loss(score)));
        }
        for (int more = number % 7 == 0 ? 4 : 0; more > 0; more--) {
            fragments.add(gradient(score()));
        }
        if (number % 3 == 2 && x.cols() > SyntheticRows.RUN) {
            fragments.add(path());
        }
        return fragments;
    }

    /** What a descent that runs ahead asks: a few points, or else a long path, which is smooth enough for a skeleton. */
    private Fragment path() {
        boolean whole = random.nextInt(4) == 0;
        Matrix basis =
                Cellwise.tabulate(design.cols(), random.nextInt(1, 24), (_, _) -> random.nextDouble(-0.01, 0.01));
        Matrix mixing =
                Cellwise.tabulate(basis.cols(), POINTS_OF_A_PATH, (k, point) -> -Math.expm1(-0.1 * point / (k + 1)));
        return new Fragment.LogisticPath(
                cohort,
                design,
                y,
                number % 5 == 0 ? x.select(COHORTS).zip(BinaryOp.GREATER, RowExpr.constant(-0.5)) : RowExpr.ONE,
                RowExpr.constant(0),
                new PathPoints(basis, Optional.of(mixing).filter(_ -> whole)),
                whole ? new PathTerms(random.nextBoolean(), true, 512, 0x1p-46, 0.9) : PathTerms.GRADIENTS);
    }

    private Cohort cohort(int which) {
        Cohort all = Cohort.allOf(x.datasets().iterator().next());
        RowExpr above = x.select(which).zip(BinaryOp.GREATER, RowExpr.constant(-0.7));
        RowExpr below = x.select(which).zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(0.9 - 0.1 * which));
        RowExpr code = x.select(SyntheticRows.RUN - 3);
        return all.and(
                switch (which) {
                    case 0 -> List.of();
                    case 1 -> List.of(code.zip(BinaryOp.NOT_EQUAL, RowExpr.constant(2)));
                    case 2 -> List.of(above);
                    case 3 -> List.of(below);
                    default -> List.of(above, below);
                });
    }

    private static RowExpr cleaned(RowExpr x, double cap) {
        RowExpr filled = x.map(UnaryOp.IS_NAN).choose(RowExpr.ONE, x);
        return filled.zip(BinaryOp.MAX, RowExpr.constant(-0.9)).zip(BinaryOp.MIN, RowExpr.constant(cap));
    }

    private static RowExpr logarithms(RowExpr x, RowOp log) {
        RowExpr filled = x.map(UnaryOp.IS_NAN).choose(RowExpr.ONE, x);
        return RowExpr.of(log, List.of(filled.zip(BinaryOp.ADD, RowExpr.constant(2))));
    }

    private RowExpr design(RowExpr columns) {
        List<RowExpr> ranges = new ArrayList<>();
        for (int first = 0; first < x.cols(); first += SyntheticRows.RUN) {
            ranges.add(columns.select(IntStream.range(first + number % 6, first + SyntheticRows.RUN - 4)
                    .toArray()));
        }
        RowExpr design = RowExpr.concat(ranges);
        if (number % 3 == 0) {
            design = design.zip(BinaryOp.SUBTRACT, row(design.cols(), -0.1, 0.1))
                    .zip(BinaryOp.DIVIDE, row(design.cols(), 0.5, 0.7));
        }
        return number % 5 == 1 ? design : RowExpr.concat(List.of(design, RowExpr.ONE));
    }

    private RowExpr row(int cols, double low, double high) {
        return RowExpr.constant(Matrix.row(random.doubles(cols, low, high).toArray()));
    }

    private RowExpr score() {
        return design.times(
                Matrix.column(random.doubles(design.cols(), -0.2, 0.2).toArray()));
    }

    private Fragment gradient(RowExpr score) {
        RowExpr miss = switch (number / 2 % 4) {
            case 0 -> sign().map(UnaryOp.NEGATE).zip(BinaryOp.DIVIDE, onePlusExp(sign().zip(BinaryOp.MULTIPLY, score)));
            case 1 -> score.map(UnaryOp.SIGMOID).zip(BinaryOp.SUBTRACT, y);
            default ->
                RowExpr.ONE
                        .zip(BinaryOp.DIVIDE, onePlusExp(score.map(UnaryOp.NEGATE)))
                        .zip(BinaryOp.SUBTRACT, y);
        };
        return number % 7 == 3 ? new Fragment.Cross(cohort, miss, design) : new Fragment.Cross(cohort, design, miss);
    }

    private RowExpr loss(RowExpr score) {
        return onePlusExp(score).map(UnaryOp.LOG).zip(BinaryOp.SUBTRACT, y.zip(BinaryOp.MULTIPLY, score));
    }

    private RowExpr sign() {
        return RowExpr.constant(2).zip(BinaryOp.MULTIPLY, y).zip(BinaryOp.SUBTRACT, RowExpr.ONE);
    }

    private static RowExpr onePlusExp(RowExpr value) {
        return RowExpr.ONE.zip(BinaryOp.ADD, value.map(UnaryOp.EXP));
    }
}
