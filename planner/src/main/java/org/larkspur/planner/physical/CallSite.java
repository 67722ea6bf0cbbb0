package org.larkspur.planner.physical;

import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.Rehearsal;

/** The place in a script that an aggregate comes from. It stays the same from one iteration to the next. */
public record CallSite(int line, String aggregate, int rows, int cols) {
    public static CallSite of(int line, Fragment fragment) {
        String topmost = switch (fragment.operands().getLast().op()) {
            case RowOp.Binary(BinaryOp function) -> function.name();
            case RowOp.Unary(UnaryOp function) -> function.name();
            case RowOp other -> other.getClass().getSimpleName();
        };
        return new CallSite(
                line,
                fragment.getClass().getSimpleName() + " of " + topmost,
                fragment.resultRows(),
                fragment.resultCols());
    }

    public Rehearsal.Origin inScript() {
        return Rehearsal.Origin.ofAggregate(line, rows, cols);
    }
}
