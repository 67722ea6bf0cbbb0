package org.larkspur.planner.cost;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.physical.Aggregate;

/** The heap that some recipes take, in which what they share counts once. It keeps them alive. */
final class RecipeTally {
    private static final int BYTES_OF_A_NODE = 256;

    /** A rewrite or a linear form may copy a matrix. */
    private static final int BYTES_OF_A_CELL = 2 * Double.BYTES;

    private static final int BYTES_OF_A_LINEAR_COLUMN = 64;

    private final Set<Object> counted = Collections.newSetFromMap(new IdentityHashMap<>());
    private long bytes;

    /** Returns what it adds. */
    long add(Aggregate aggregate) {
        long before = bytes;
        List<RowExpr> roots = new ArrayList<>(aggregate.written().roots());
        roots.addAll(aggregate.rewritten().roots());
        aggregate.pieces().forEach(piece -> roots.addAll(piece.fragment().roots()));
        add(roots);
        if (aggregate.bilinear().isPresent()) {
            for (RowExpr operand : aggregate.rewritten().operands()) {
                bytes += (long) BYTES_OF_A_LINEAR_COLUMN * operand.cols();
            }
        }
        return bytes - before;
    }

    void add(Collection<RowExpr> roots) {
        for (RowExpr node : RowExpr.inputsFirst(roots, counted::contains)) {
            counted.add(node);
            Matrix matrix = CanonicalText.broadcastOf(node.op()).orElse(null);
            bytes += BYTES_OF_A_NODE
                    + (matrix != null && counted.add(matrix) ? (long) BYTES_OF_A_CELL * matrix.values().length : 0);
        }
    }

    long bytes() {
        return bytes;
    }
}
