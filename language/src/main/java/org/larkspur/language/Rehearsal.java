package org.larkspur.language;

import java.util.List;
import org.larkspur.algebra.rows.RowExpr;

/**
 * A run in which no aggregate is ever known. What is supplied for a demand is ignored, undecided branches are guessed,
 * and broadcast values that depend on an aggregate are placeholders. It fails only where the real run would.
 */
public interface Rehearsal extends Execution {
    /** The operators that ran at the centre so far, in the order of their first use. */
    List<CentralOperator> centralOperators();

    /** The line that first made this row-length value, or {@link LarkspurException#NO_LINE}. */
    int lineOf(RowExpr expr);

    /** Whether it stopped short of the script's end, because what follows depends on the data. */
    boolean endedEarly();

    record CentralOperator(int line, String name, long rows, long cols, long count) {}
}
