package org.larkspur.accuracy.fit;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.fragment.LogitHessian;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;
import org.larkspur.kernels.dense.Spectra;

/** Makes one {@link Fragment.LogitFit} of joined sums, and measures its error. A Hessian that is wanted also guides the last steps. */
final class JoinedFitting {
    /** A perturbed run moves a cell by one to two last places of its magnitude. */
    private static final double MOVE_OF_A_UNIT = 1.5 * Math.ulp(1.0);

    /** The share of a known deviation by which a perturbed run moves. With the check's margin, the stated error is 15 deviations. */
    private static final double SHARE_OF_A_DEVIATION = 0.5;

    /** What two draws of the known noise may differ by, in deviations of one. Any more has some other cause, and counts in full. */
    private static final double EXPLAINED = 4;

    private static final int MOST_GRADIENTS = 160;

    interface Sums {
        /** @throws Refused if a site refuses it */
        NoisySum of(Fragment sum) throws InterruptedException;
    }

    static final class Refused extends RuntimeException {
        final transient Combined reply;

        Refused(Combined reply) {
            super(null, null, false, false);
            this.reply = reply;
        }
    }

    private final Fragment.LogitFit fit;
    private final LogitGradient lenders;
    private final Sums sums;
    private final int size;
    private final double[] cells;
    private final double[] errors;
    private int passesOfTheHessian;

    /** @param lenders their side of the fit's first gradient */
    JoinedFitting(Fragment.LogitFit fit, LogitGradient lenders, Sums sums) {
        this.lenders = lenders;
        this.fit = fit;
        this.sums = sums;
        this.size = fit.design().cols();
        this.cells = new double[fit.resultRows()];
        this.errors = new double[cells.length];
    }

    Combined run() throws InterruptedException {
        try {
            return search();
        } catch (LogitSearch.NotConverged _) {
            throw new LarkspurException(
                    ErrorCode.NUMERICALLY_UNSTABLE,
                    "the logit on joined columns has not converged in " + MOST_GRADIENTS + " gradients",
                    "Some columns may separate the labels, or nearly repeat others. Leave those out, or add a penalty.");
        }
    }

    private LogitSearch.Problem afterTheLendersFit(LogitSearch.Problem given) throws InterruptedException {
        return LendersFit.improve(
                given,
                lenders.columns().cols(),
                point -> sums.of(new LogitGradient(
                                lenders.cohort(),
                                lenders.columns(),
                                Matrix.column(point),
                                lenders.label(),
                                lenders.weight())
                        .fragment()));
    }

    private Combined search() throws InterruptedException {
        LogitSearch.Problem given =
                new LogitSearch.Problem(fit.ridge().values(), fit.start().values(), fit.curvature());
        LogitSearch.Problem better = afterTheLendersFit(given);
        LogitSearch search = new LogitSearch(
                given,
                MOST_GRADIENTS,
                point -> sums.of(fit.gradientAt(Matrix.column(point)).fragment()));
        // Steps are still cut short by the given curvature. A learned one, less its penalty, may be negative.
        search.assume(better.curvature());
        double[] rough = search.descend(better.start());
        double[] first = fit.hessian() ? withTheHessian(search, rough) : rough;
        double[] second = search.descend(search.near(first));
        System.arraycopy(second, 0, cells, 0, size);
        cells[size] = distance(first, second) / Math.max(LogitSearch.norm(second), Double.MIN_NORMAL);
        cells[size + 1] = search.gradients() + passesOfTheHessian;
        double[] magnitudes = new double[cells.length];
        Arrays.setAll(
                magnitudes, i -> i >= size && errors[i] == 0 ? 0 : Math.abs(cells[i]) + errors[i] / MOVE_OF_A_UNIT);
        Spectra.Eigen axes = Spectra.eigen(search.covariance());
        Total along = errorsAlong(axes, cellsBy(i -> second[i] - first[i]), search.lastStep());
        return new Combined.Fitted(new Total(Matrix.column(cells), magnitudes), axes.vectors(), along);
    }

    /** Notes the Hessian at a descent's end, and lets it guide the descent further. */
    private double[] withTheHessian(LogitSearch search, double[] rough) throws InterruptedException {
        Optional<NoisySum> found = hessianAt(rough);
        if (found.isEmpty()) {
            return rough;
        }
        Matrix twice = found.get().cells();
        Matrix hessian = Cellwise.tabulate(size, size, (i, j) -> (twice.get(i, j) + twice.get(j, i)) / 2);
        search.assume(hessian);
        double[] end = search.resume();
        double moved = search.typicalChangeOfAScore(cellsBy(i -> end[i] - rough[i]));
        putHessian(hessian, errorsOf(found.get()), moved);
        return end;
    }

    /** Each cell off the diagonal comes twice, with other noise. Empty if a site refuses some column. */
    private Optional<NoisySum> hessianAt(double[] point) throws InterruptedException {
        LogitGradient gradient = fit.gradientAt(Matrix.column(point));
        int own = lenders.columns().cols();
        double[] found = new double[size * size];
        double[] variances = new double[found.length];
        for (int first = 0; first < size; passesOfTheHessian++) {
            int count = Math.min(LogitHessian.MOST_COLUMNS, (first < own ? own : size) - first);
            try {
                NoisySum columns = sums.of(new LogitHessian(gradient, first, count).fragment());
                for (int cell = 0; cell < count * size; cell++) {
                    found[first * size + cell] = columns.cells().get(cell % size, cell / size);
                    variances[first * size + cell] = columns.variances().get(cell % size, cell / size);
                }
            } catch (Refused _) {
                return Optional.empty();
            }
            first += count;
        }
        return Optional.of(new NoisySum(new Matrix(size, size, found), new Matrix(size, size, variances)));
    }

    /** Of the mean of each cell and its mirror image. */
    private Matrix errorsOf(NoisySum twice) {
        return Cellwise.tabulate(
                size,
                size,
                (i, j) -> errorOf(
                        Math.sqrt(twice.variances().get(i, j)
                                        + twice.variances().get(j, i))
                                / Math.sqrt(2),
                        twice.cells().get(i, j) - twice.cells().get(j, i)));
    }

    /** @param gap between two results that each have noise of that deviation */
    private static double errorOf(double deviation, double gap) {
        return Math.hypot(
                SHARE_OF_A_DEVIATION * deviation, Math.max(0, Math.abs(gap) - EXPLAINED * deviation) / Math.sqrt(2));
    }

    /** @param moved by a typical score since it was taken. No slope changes by a greater share than its score does */
    private void putHessian(Matrix hessian, Matrix noise, double moved) {
        for (int cell = 0; cell < size * size; cell++) {
            cells[size + 2 + cell] = hessian.values()[cell];
            errors[size + 2 + cell] = noise.values()[cell] + moved * Math.abs(hessian.values()[cell]);
        }
    }

    /** The known noise is a floor, since the two ends may lie together by chance. A last step that was long counts as a gap too. */
    private Total errorsAlong(Spectra.Eigen axes, double[] gap, double[] lastStep) {
        Matrix gaps = Products.times(new Matrix(1, size, gap), axes.vectors());
        Matrix steps = Products.times(new Matrix(1, size, lastStep), axes.vectors());
        double[] along = cellsBy(k -> errorOf(
                Math.sqrt(Math.abs(axes.values().values()[k])),
                Math.max(Math.abs(gaps.get(0, k)), Math.abs(steps.get(0, k)))));
        return new Total(Matrix.column(along), cellsBy(k -> along[k] / MOVE_OF_A_UNIT));
    }

    private double[] cellsBy(IntToDoubleFunction cell) {
        return IntStream.range(0, size).mapToDouble(cell).toArray();
    }

    private static double distance(double[] one, double[] other) {
        double[] apart = new double[one.length];
        Arrays.setAll(apart, i -> one[i] - other[i]);
        return LogitSearch.norm(apart);
    }
}
