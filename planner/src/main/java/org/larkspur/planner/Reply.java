package org.larkspur.planner;

import java.util.Optional;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;

/** The sites' answers to a {@link Question}, combined. */
public sealed interface Reply {
    /**
     * For each sum of whole numbers that has cancelled, the likely size of its terms, and zero for the other cells. Such a sum
     * is exact, but its terms have rounded any fraction that the script added to them in a row. Only perturbed runs are told.
     * A table tells the same of its sums of fractions.
     */
    default Optional<Matrix> balances() {
        return Optional.empty();
    }

    record Value(Matrix cells, Optional<Matrix> balances) implements Reply {
        public Value(Matrix cells) {
            this(cells, Optional.empty());
        }
    }

    record Table(MomentTable moments, Optional<Matrix> balances) implements Reply {
        public Table(MomentTable moments) {
            this(moments, Optional.empty());
        }
    }

    record Refused(LarkspurException reason) implements Reply {}
}
