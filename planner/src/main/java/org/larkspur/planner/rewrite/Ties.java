package org.larkspur.planner.rewrite;

import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.operator.Scores;

/** Finds the aggregates in which the last bits of one of the {@link Scores} could decide a row's whole contribution. */
public final class Ties {
    private enum Reach {
        NO_SCORE,
        SCORE,
        JUMP
    }

    private final RowMemo<Reach> reaches = new RowMemo<>(Ties::reachOf);

    public boolean mayDecide(Fragment fragment) {
        return fragment.operands().stream().anyMatch(operand -> reaches.of(operand) == Reach.JUMP)
                || fragment.cohort().filters().stream().anyMatch(filter -> reaches.of(filter) != Reach.NO_SCORE);
    }

    public boolean hasScore(Fragment fragment) {
        return fragment.roots().stream().anyMatch(root -> reaches.of(root) != Reach.NO_SCORE);
    }

    private static Reach reachOf(RowExpr node, List<Reach> inputs) {
        if (inputs.contains(Reach.JUMP)) {
            return Reach.JUMP;
        }
        if (inputs.contains(Reach.SCORE)) {
            boolean chooses = node.op() instanceof RowOp.Choose && inputs.getFirst() == Reach.SCORE;
            return chooses || jumps(node.op()) ? Reach.JUMP : Reach.SCORE;
        }
        return node.op() instanceof RowOp.Product(Matrix factor) && Scores.mayTie(node.input(0), factor)
                ? Reach.SCORE
                : Reach.NO_SCORE;
    }

    static boolean jumps(RowOp op) {
        return switch (op) {
            case RowOp.Unary(UnaryOp function) -> function.jumps();
            case RowOp.Binary(BinaryOp function) -> function.jumps();
            case RowOp.Fold(RowFold function) -> function == RowFold.INDEX_OF_MIN || function == RowFold.INDEX_OF_MAX;
            default -> false;
        };
    }
}
