package org.larkspur.planner.physical;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.GramTable;
import org.larkspur.planner.linear.Patch;
import org.larkspur.planner.masked.JoinedSum;
import org.larkspur.planner.masked.JoinedTally;
import org.larkspur.planner.rewrite.Stage;

/**
 * An operator of the physical plan. {@link Router} builds the nodes of each aggregate; costing, explain, approvals and
 * execution all walk them. A loop's broadcast values change, so a run has the router build the same nodes over each
 * iteration's values.
 */
public sealed interface PlanNode {
    Placement placement();

    List<? extends PlanNode> inputs();

    /** The row ranges of each group of sites that holds part of its output. It is empty for a value at the centre. */
    default List<FederationMap> map() {
        return List.of();
    }

    /** A node whose output is at the coordinator. */
    sealed interface Central extends PlanNode {
        @Override
        default Placement placement() {
            return Placement.CENTRAL;
        }
    }

    /** A node whose output is one partial aggregate at each site. */
    sealed interface Partials extends PlanNode {
        Fragment fragment();

        @Override
        default Placement placement() {
            return Placement.PUSH_DOWN;
        }
    }

    /** One pass over the rows. The fragment's row operators run fused, a tile at a time, and end in its aggregate. */
    record Scan(Fragment fragment, List<FederationMap> map) implements Partials {
        @Override
        public List<PlanNode> inputs() {
            return List.of();
        }
    }

    /** A logistic gradient over two groups' columns, or a fit that is made of them. Each lender works out its partial with the partner, under masks. */
    record JoinedPass(Fragment fragment, JoinedSum sum, List<FederationMap> map) implements Partials {
        /** As many as each run of the node is likely to take. */
        public int gradients() {
            return fragment instanceof Fragment.LogitFit ? JoinedTally.GRADIENTS_OF_A_FIT : 1;
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of();
        }
    }

    /** A product with tables that the sites keep. It takes no pass. */
    record Multiply(Fragment fragment, List<KeptTable> inputs, List<FederationMap> map) implements Partials {}

    /** A table of moments that each site builds on first use, and never sends. */
    record KeptTable(Coverage table, List<Scan> inputs, List<FederationMap> map) implements PlanNode {
        @Override
        public Placement placement() {
            return Placement.KEEP_REMOTE;
        }
    }

    /** The row-length value of a line, which the scans write to the sites' memory and read back in later round trips. */
    record Materialize(int line, RowOp op, int cols, List<FederationMap> map) implements PlanNode {
        @Override
        public Placement placement() {
            return Placement.KEEP_REMOTE;
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of();
        }
    }

    /** The only edge from the sites to the centre. It takes partial aggregates, so a gather cannot be expressed. */
    record Combine(Partials partials, List<SiteId> sites) implements PlanNode {
        @Override
        public Placement placement() {
            return Placement.COMBINE;
        }

        @Override
        public List<Partials> inputs() {
            return List.of(partials);
        }
    }

    /**
     * A table of moments at the centre. Its source is asked only if the run has no table yet that meets the need.
     *
     * @param extent what the source builds, which also meets the needs to come
     */
    record Table(Coverage need, Coverage extent, Combine source) implements Central {
        @Override
        public List<Combine> inputs() {
            return List.of(source);
        }
    }

    /**
     * Puts combined values in their places: one for each group of sites, if the aggregate spans several.
     *
     * @param reorders whether its inputs do the script's operations in another order, and so round otherwise
     */
    record Assemble(List<Combine> inputs, Function<List<Matrix>, Matrix> layout, boolean reorders) implements Central {}

    /**
     * Works a linear aggregate out from tables. The blocks of its patches come from the sites' products instead.
     *
     * @param premisesOfZeros confirmed only if the value has a zero that the script scales up. Empty if the run has given them
     *     up, and such a zero must be taken from the rows
     */
    record Contract(
            Bilinear bilinear,
            List<Table> tables,
            List<Patch> patches,
            List<Combine> products,
            Supplier<Optional<List<Premise>>> premisesOfZeros)
            implements Central {
        @Override
        public List<PlanNode> inputs() {
            return Stream.<PlanNode>concat(products.stream(), tables.stream()).toList();
        }
    }

    /** A node with one input, whose value it passes on. */
    sealed interface Wrapper extends Central {
        PlanNode input();

        @Override
        default List<PlanNode> inputs() {
            return List.of(input());
        }
    }

    /** Takes the fallback if its input gives no value. So a rewrite never causes a refusal, and no earlier value is in doubt. */
    record Guard(Risk risk, PlanNode input, Function<Failure, PlanNode> fallback) implements Wrapper {}

    /**
     * Has the sites confirm what rewrites took for granted, in a round trip that is made anyway. The script does not wait
     * for that, so if they do not, its values are in doubt and it starts again.
     */
    record Assume(List<Premise> premises, PlanNode input) implements Wrapper {}

    /** Hands an aggregate's value to the script. */
    record Result(Aggregate aggregate, PlanNode input) implements Wrapper {}

    /** An aggregate that cannot be had. */
    record Refuse(LarkspurException reason) implements Central {
        @Override
        public List<PlanNode> inputs() {
            return List.of();
        }
    }

    /**
     * An outermost loop of the script.
     *
     * @param iterations as the rehearsal counted or guessed them
     * @param inputs the aggregates of its body, with those of inner loops and of the functions that it calls
     */
    record Loop(int line, long iterations, List<Result> inputs) implements Central {}

    /** Why a guard's input may fail. */
    enum Risk {
        /** The gate judges each side of a product, so it may refuse with rewritten operands what it would pass as written. */
        RESHAPED_OPERANDS,
        /** A table for the centre is refused, lacks a cell, or loses too many digits. */
        TABLES,
        /** The same, of the small tables beside an X'X that the sites keep. */
        SPLIT_TABLES,
        /** The same, of tables over several sites' columns. No pass can stand in for those, so they are patched. */
        JOINED_TABLES
    }

    /** @param tables those that the sites did send */
    record Failure(LarkspurException reason, List<GramTable> tables) {
        public static Failure lackOfDigits(List<GramTable> tables) {
            return new Failure(
                    new LarkspurException(
                            ErrorCode.NUMERICALLY_UNSTABLE,
                            "this aggregate over several sites' columns is not finite, or too many of its digits cancel",
                            "Centre the columns, replace missing values, and do not square the residuals of a near-perfect fit."),
                    tables);
        }
    }

    /** @param count of the rows that keep to the bound, which must be all of them */
    record Premise(Stage stage, Bound bound, Combine count) {}

    /** This node and all beneath it, without fallbacks. */
    default Stream<PlanNode> subtree() {
        return Stream.concat(Stream.of(this), inputs().stream().flatMap(PlanNode::subtree));
    }
}
