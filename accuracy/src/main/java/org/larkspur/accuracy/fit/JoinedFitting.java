package org.larkspur.accuracy.fit;

import java.util.Arrays;
import java.util.Optional;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.fragment.LogitHessian;
import org.larkspur.kernels.dense.Cellwise;

/** Makes one {@link Fragment.LogitFit} of joined sums, and measures its error. A Hessian that is wanted also guides the last steps. */
final class JoinedFitting {
    /** A perturbed run moves a cell by one to two last places of its magnitude. */
    private static final double MOVE_OF_A_UNIT = 1.5 * Math.ulp(1.0);

    private static final int MOST_GRADIENTS = 160;

    interface Sums {
        /** @throws Refused if a site refuses it */
        Matrix of(Fragment sum) throws InterruptedException;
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

    Total run() throws InterruptedException {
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
                                .fragment())
                        .values());
    }

    private Total search() throws InterruptedException {
        LogitSearch.Problem given =
                new LogitSearch.Problem(fit.ridge().values(), fit.start().values(), fit.curvature());
        LogitSearch.Problem better = afterTheLendersFit(given);
        LogitSearch search = new LogitSearch(
                given,
                MOST_GRADIENTS,
                point ->
                        sums.of(fit.gradientAt(Matrix.column(point)).fragment()).values());
        // Steps are still cut short by the given curvature. A learned one, less its penalty, may be negative.
        search.assume(better.curvature());
        double[] first = search.descend(better.start());
        Optional<Matrix> found = fit.hessian() ? hessianAt(first) : Optional.empty();
        if (found.isPresent()) {
            Matrix twice = found.get();
            Matrix hessian = Cellwise.tabulate(size, size, (i, j) -> (twice.get(i, j) + twice.get(j, i)) / 2);
            search.assume(hessian);
            double[] rough = first;
            first = search.resume();
            putHessian(hessian, distance(twice.values(), hessian.values()) / size, distance(rough, first));
        }
        putCoefficients(first, search.descend(search.near(first)));
        cells[size + 1] = search.gradients() + passesOfTheHessian;
        double[] magnitudes = new double[cells.length];
        Arrays.setAll(magnitudes, i -> errors[i] == 0 ? 0 : Math.abs(cells[i]) + errors[i] / MOVE_OF_A_UNIT);
        return new Total(Matrix.column(cells), magnitudes);
    }

    /** Each cell off the diagonal comes twice, with other noise. Empty if a site refuses some column. */
    private Optional<Matrix> hessianAt(double[] point) throws InterruptedException {
        LogitGradient gradient = fit.gradientAt(Matrix.column(point));
        int own = lenders.columns().cols();
        double[] found = new double[size * size];
        for (int first = 0; first < size; passesOfTheHessian++) {
            int count = Math.min(LogitHessian.MOST_COLUMNS, (first < own ? own : size) - first);
            try {
                Matrix columns = sums.of(new LogitHessian(gradient, first, count).fragment());
                for (int cell = 0; cell < count * size; cell++) {
                    found[first * size + cell] = columns.get(cell % size, cell / size);
                }
            } catch (Refused _) {
                return Optional.empty();
            }
            first += count;
        }
        return Optional.of(new Matrix(size, size, found));
    }

    /** @param moved by the coefficients since it was taken. No slope changes by a greater share than its score does */
    private void putHessian(Matrix hessian, double noise, double moved) {
        for (int cell = 0; cell < size * size; cell++) {
            cells[size + 2 + cell] = hessian.values()[cell];
            errors[size + 2 + cell] = noise + moved * Math.abs(hessian.values()[cell]);
        }
    }

    /** A cell's two ends may lie together by chance, so each is taken to err by the mean distance too. */
    private void putCoefficients(double[] first, double[] second) {
        double distance = distance(first, second);
        for (int i = 0; i < size; i++) {
            cells[i] = second[i];
            errors[i] = Math.sqrt((Math.pow(second[i] - first[i], 2) + distance * distance / size) / 2);
        }
        cells[size] = distance / Math.max(LogitSearch.norm(second), Double.MIN_NORMAL);
    }

    private static double distance(double[] one, double[] other) {
        double[] apart = new double[one.length];
        Arrays.setAll(apart, i -> one[i] - other[i]);
        return LogitSearch.norm(apart);
    }
}
