package org.larkspur.language;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.rows.RowExpr;

/**
 * A run in which no aggregate is ever known, unless it was given beforehand. What is supplied for a demand is ignored, undecided branches are guessed,
 * and broadcast values that depend on an aggregate are placeholders. It fails only where the real run would.
 */
public interface Rehearsal extends Execution {
    /**
     * The operators that ran at the centre so far, in the order of their first use. Scalars that owe nothing to the
     * data, such as a loop's counter, are left out.
     */
    List<CentralOperator> centralOperators();

    /** What made the central value that this product or constant carries to the sites. */
    Optional<Origin> broadcastBy(RowExpr expr);

    /** The line that first made this row-length value, or {@link LarkspurException#NO_LINE}. */
    int lineOf(RowExpr expr);

    /** The outermost loop in which the script first asked for this aggregate. */
    Optional<Loop> loopAround(Origin aggregate);

    /** Whether it stopped short of the script's end, because what follows depends on the data. */
    boolean endedEarly();

    /** Whether it has reached the script's end without a guess, so that the real run takes the same path. */
    boolean isCertain();

    /** The place in a script that a central value comes from. It stays the same from one iteration to the next. */
    record Origin(int line, String name, long rows, long cols) {
        public static Origin ofAggregate(int line, long rows, long cols) {
            return new Origin(line, "aggregate", rows, cols);
        }
    }

    record Loop(int line, long iterations) {}

    record CentralOperator(Origin origin, long count, List<Origin> inputs) {}
}
