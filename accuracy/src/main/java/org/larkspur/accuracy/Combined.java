package org.larkspur.accuracy;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.accuracy.tables.SpannedTable;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;
import org.larkspur.language.Rounding;
import org.larkspur.planner.Reply;

/** An aggregate over all its sites, with what a perturbed run needs to know of its rounding. */
public sealed interface Combined {
    /** What the script's own run is told. */
    Reply reply();

    /** What a perturbed run is told. */
    Reply perturbed(Rounding rounding);

    /** The memory that its cells take. */
    default long bytes() {
        return switch (this) {
            case Exact(Reply.Value(Matrix cells, Optional<Matrix> _)) -> (long) Double.BYTES * cells.values().length;
            case Exact _ -> 0;
            case Summed summed ->
                (summed.magnitudesIfRepeated.isPresent() ? 3L : 2L) * Double.BYTES * summed.total.magnitudes().length;
            case Spanned spanned -> 2L * Double.BYTES * spanned.total.magnitudes().length;
            case Fitted fitted -> Double.BYTES * (2L * fitted.total.magnitudes().length + fitted.axes.values().length);
            // As a rule it has a copy for each of two perturbed runs.
            case Tabled tabled -> 4L * Double.BYTES * tabled.total.magnitudes().length;
        };
    }

    /** A refusal or an extreme, which no order of summing would change. */
    record Exact(Reply reply) implements Combined {
        /** The gate takes the sign off a zero. */
        @Override
        public Reply perturbed(Rounding rounding) {
            return reply instanceof Reply.Value(Matrix cells, Optional<Matrix> _) && !rounding.isExact()
                    ? new Reply.Value(new Matrix(
                            cells.rows(),
                            cells.cols(),
                            Arrays.stream(cells.values())
                                    .map(cell -> cell == 0 ? -0.0 : cell)
                                    .toArray()))
                    : reply;
        }
    }

    /**
     * @param magnitudesIfRepeated of a product with a score, if they differ from the total's; see {@link RepeatedTerms}
     * @param variances of the noise in a joined sum's cells
     */
    record Summed(Total total, Optional<Matrix> magnitudesIfRepeated, Optional<Matrix> variances) implements Combined {
        public Summed(Total total, Optional<Matrix> magnitudesIfRepeated) {
            this(total, magnitudesIfRepeated, Optional.empty());
        }

        public Summed(Total total) {
            this(total, Optional.empty());
        }

        @Override
        public Reply reply() {
            return new Reply.Value(total.sum());
        }

        @Override
        public Reply perturbed(Rounding rounding) {
            return new Reply.Value(total.disturbed(rounding), total.balances());
        }
    }

    /** A product with X'X that follows from earlier ones, and so has their errors too. */
    record Spanned(Total total, SpannedTable table, Matrix factor) implements Combined {
        @Override
        public Reply reply() {
            return new Reply.Value(total.sum());
        }

        @Override
        public Reply perturbed(Rounding rounding) {
            Rounding ofRun = rounding instanceof Noise noise ? new Noise(noise.draw(), noise.amplified()) : rounding;
            return new Reply.Value(Cellwise.zip(BinaryOp.ADD, total.disturbed(rounding), table.errorOf(factor, ofRun)));
        }
    }

    /**
     * A fit, whose coefficients err together: where two columns are alike, one gains what the other loses.
     *
     * @param total has the coefficients in its first cells
     * @param along how far they err along each of the axes, which are columns
     */
    record Fitted(Total total, Matrix axes, Total along) implements Combined {
        @Override
        public Reply reply() {
            return new Reply.Value(total.sum());
        }

        @Override
        public Reply perturbed(Rounding rounding) {
            Matrix cells = total.disturbed(rounding);
            Matrix moves =
                    Products.times(axes, Cellwise.zip(BinaryOp.SUBTRACT, along.disturbed(rounding), along.sum()));
            return new Reply.Value(Cellwise.tabulate(
                    cells.rows(), 1, (row, _) -> cells.get(row, 0) + (row < moves.rows() ? moves.get(row, 0) : 0)));
        }
    }

    /** Many jobs use one table of moments, so its perturbed copies are shared too. */
    record Tabled(Matrix leftPivot, Matrix rightPivot, Total total, Map<Rounding, Reply> copies) implements Combined {
        public Tabled(Matrix leftPivot, Matrix rightPivot, Total total) {
            this(leftPivot, rightPivot, total, new ConcurrentHashMap<>());
        }

        @Override
        public Reply reply() {
            return new Reply.Table(new MomentTable(leftPivot, rightPivot, total.sum()));
        }

        @Override
        public Reply perturbed(Rounding rounding) {
            return copies.computeIfAbsent(
                    rounding,
                    _ -> new Reply.Table(
                            new MomentTable(leftPivot, rightPivot, total.disturbed(rounding)), total.balances()));
        }
    }
}
