package org.larkspur.planner;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.Demand;
import org.larkspur.language.Rounding;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.rewrite.SeparateSites;

/** A way to answer one demand. It asks its questions in one round trip, and may then hand over to another way. */
sealed interface Route
        permits Route.Scan,
                Route.KeptGram,
                Route.Central,
                SplitAtSites,
                Patched,
                SuppressionProbe.Errand,
                RuntimeGuards.Confirmation {
    /** Empty if the centre can answer by itself. */
    List<Question> questions();

    /** Settles the demand, or names the route to try next. */
    Optional<Route> settle(List<Reply> replies);

    /**
     * From the rows, in one piece for each group of sites. The gate judges each side of a product as well as its terms, so
     * it may refuse with its operands reshaped what it would pass as written.
     */
    record Scan(Demand demand, List<SeparateSites.Piece> pieces, boolean reshaped, List<Question> questions)
            implements Route {
        @Override
        public Optional<Route> settle(List<Reply> replies) {
            if (reshaped && replies.stream().anyMatch(Reply.Refused.class::isInstance)) {
                throw Deoptimization.KEEP_OPERANDS.needed();
            }
            if (!refuses(demand, replies)) {
                supply(demand, pieces.getFirst().isWhole() ? cellsOf(replies.getFirst()) : assemble(replies));
            }
            return Optional.empty();
        }

        private Matrix assemble(List<Reply> replies) {
            int cols = demand.fragment().resultCols();
            double[] cells = new double[demand.fragment().resultRows() * cols];
            for (int p = 0; p < pieces.size(); p++) {
                SeparateSites.Piece piece = pieces.get(p);
                Matrix part = cellsOf(replies.get(p));
                for (int row = 0; row < part.rows(); row++) {
                    for (int col = 0; col < part.cols(); col++) {
                        cells[piece.rows()[row] * cols + piece.cols()[col]] += part.get(row, col);
                    }
                }
            }
            return new Matrix(demand.fragment().resultRows(), cols, cells);
        }
    }

    /** From the X'X that each site keeps. */
    record KeptGram(Demand demand, boolean transposed, List<Question> questions) implements Route {
        @Override
        public Optional<Route> settle(List<Reply> replies) {
            if (!refuses(demand, replies)) {
                Matrix cells = cellsOf(replies.getFirst());
                supply(demand, transposed ? cells.transpose() : cells);
            }
            return Optional.empty();
        }
    }

    /**
     * From tables at the centre. A table that is refused or lacks a cell decides nothing: the aggregate then goes to
     * the sites as the script wrote it, so that this rewrite never causes a refusal.
     */
    record Central(
            Demand demand,
            Bilinear bilinear,
            TableCache.Order order,
            List<Question> questions,
            Rounding rounding,
            Function<Central, Optional<Route>> otherwise)
            implements Route {
        @Override
        public Optional<Route> settle(List<Reply> replies) {
            Optional<Matrix> value = order.fill(replies).flatMap(bilinear::evaluate);
            value.ifPresent(this::supplyRounded);
            return value.isPresent() ? Optional.empty() : otherwise.apply(this);
        }

        void supplyRounded(Matrix exact) {
            supply(demand, rounded(exact));
        }

        /** The tables are taken about their pivots, and so are more exact than the value's own last digit. */
        private Matrix rounded(Matrix exact) {
            double[] cells = exact.values();
            double[] rounded = new double[cells.length];
            Rounding own = rounding.of(demand.fragment());
            Arrays.setAll(
                    rounded,
                    i -> cells[i] == Math.rint(cells[i]) && Math.abs(cells[i]) < 0x1p40
                            ? cells[i]
                            : own.disturb(cells[i], Math.abs(cells[i])));
            return new Matrix(exact.rows(), exact.cols(), rounded);
        }
    }

    private static boolean refuses(Demand demand, List<Reply> replies) {
        for (Reply reply : replies) {
            if (reply instanceof Reply.Refused(LarkspurException reason)) {
                demand.refuse(reason);
                return true;
            }
        }
        return false;
    }

    private static Matrix cellsOf(Reply reply) {
        return ((Reply.Value) reply).cells();
    }

    private static void supply(Demand demand, Matrix value) {
        PlanCheck.fits("combining", demand.fragment(), value);
        demand.supply(value);
    }
}
