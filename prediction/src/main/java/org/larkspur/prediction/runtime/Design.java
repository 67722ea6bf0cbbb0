package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.prediction.model.LinkFunction;
import org.larkspur.prediction.surrogate.CohortGram;
import org.larkspur.prediction.surrogate.Covariate;
import org.larkspur.prediction.surrogate.RowDistribution;

/** The columns of a loop's score over one cohort, with what the sites have told of them and of the rows' covariates. */
record Design(
        Cohort cohort,
        List<RowExpr> columns,
        CohortGram gram,
        RowDistribution rows,
        Map<RowExpr, Covariate> covariates) {
    /**
     * Empty for a value of which nothing was asked, unless it is a test. That is taken for one of the cohort's own
     * conditions, by which a sum over all rows is weighted.
     */
    Optional<Covariate> covariate(RowExpr value) {
        return value.op() instanceof RowOp.Constant(Matrix row)
                ? Optional.of(Covariate.constant(row.get(0, 0), width()))
                : Optional.ofNullable(covariates.get(value))
                        .or(() -> Optional.of(new Covariate(0, 1, 1, new double[width()]))
                                .filter(_ -> LinkFunction.jumps(value)));
    }

    int width() {
        return rows.mean().length;
    }

    /** Each row's score under these coefficients. */
    RowExpr scoreOf(double[] coefficients) {
        List<RowExpr> terms = new ArrayList<>();
        int first = 0;
        for (RowExpr part : columns) {
            double[] own = Arrays.copyOfRange(coefficients, first, first + part.cols());
            terms.add(part.equals(RowExpr.ONE) ? RowExpr.constant(own[0]) : part.times(Matrix.column(own)));
            first += part.cols();
        }
        return terms.stream()
                .reduce((one, other) -> one.zip(BinaryOp.ADD, other))
                .orElseThrow();
    }

    /** The root of each column's sum of squares, which its cell of a gradient, and that cell's error, scale with. */
    double[] columnSizes() {
        return IntStream.range(0, width())
                .mapToDouble(i -> Math.sqrt(Math.abs(gram.estimate().get(i, i))))
                .toArray();
    }

    // A design is a key by identity: its tables are large, and each loop has its own.
    @Override
    public boolean equals(Object other) {
        return this == other;
    }

    @Override
    public int hashCode() {
        return System.identityHashCode(this);
    }
}
