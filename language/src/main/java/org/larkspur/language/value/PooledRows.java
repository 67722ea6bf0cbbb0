package org.larkspur.language.value;

import java.util.Optional;
import org.larkspur.algebra.id.DatasetName;

/**
 * Marks a matrix of a pooled run that would be at the sites on a cluster, so that it is paired and filtered as it would
 * be there.
 *
 * @param keys equal for datasets whose rows have the same keys in the same order; empty if some have none
 * @param transposed whether the borrowers are its columns
 */
public record PooledRows(DatasetName dataset, Optional<String> keys, boolean transposed) {
    public static Optional<PooledRows> of(Value value) {
        return value instanceof Central central ? Optional.ofNullable(central.cells().pooledRows) : Optional.empty();
    }

    /** Marks a new matrix that has a row for each of the source's. */
    public static void passOn(Central source, Central result) {
        result.cells().pooledRows = source.cells().pooledRows;
    }

    /** Fails if both have a row for each borrower, and those are not the same borrowers. */
    public static void requireSame(Central one, Central other) {
        PooledRows mine = one.cells().pooledRows;
        PooledRows theirs = other.cells().pooledRows;
        if (mine != null && theirs != null && !mine.dataset.equals(theirs.dataset)) {
            boolean keyed = mine.keys.isPresent() && theirs.keys.isPresent();
            if (!keyed || !mine.keys.equals(theirs.keys)) {
                throw KeyMismatch.pooled(mine.dataset, theirs.dataset, keyed);
            }
        }
    }

    /** The mark of an operation's result, or null if it is an aggregate or owes nothing to a dataset's rows. */
    static PooledRows after(String operation, long rows, long cols, Central... inputs) {
        Central leader = null;
        for (Central input : inputs) {
            if (leader == null && input.cells().pooledRows != null) {
                leader = input;
            }
        }
        if (leader == null) {
            return null;
        }
        PooledRows mark = leader.cells().pooledRows;
        long before = mark.transposed ? leader.cols() : leader.rows();
        long now = mark.transposed ? cols : rows;
        boolean kept = switch (operation) {
            case "t", "removeEmpty" -> true;
            case "[" -> now > 1;
            case "%*%" -> !isSummedOver(inputs[0], true) && !isSummedOver(inputs[1], false);
            default -> now == before && now != 1;
        };
        // Rows that are put below others are paired with none.
        if (kept || !(operation.equals("cbind") || operation.equals("rbind"))) {
            for (Central input : inputs) {
                requireSame(leader, input);
            }
        }
        if (!kept) {
            return null;
        }
        return operation.equals("t") ? new PooledRows(mark.dataset, mark.keys, !mark.transposed) : mark;
    }

    private static boolean isSummedOver(Central factor, boolean onTheLeft) {
        PooledRows mark = factor.cells().pooledRows;
        return mark != null && mark.transposed == onTheLeft;
    }
}
