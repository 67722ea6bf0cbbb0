package org.larkspur.gate;

import java.util.Arrays;
import java.util.OptionalLong;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Partial;

/** An aggregate that has passed the rules. Nothing outside this package can make one. */
public final class Cleared implements Verdict {
    private final Partial partial;
    private final OptionalLong minRows;
    private final boolean countsOutcome;

    Cleared(Partial partial, OptionalLong minRows) {
        this.countsOutcome = false;
        this.partial = partial;
        this.minRows = minRows;
    }

    Cleared(Partial partial, OptionalLong minRows, boolean countsOutcome) {
        this.countsOutcome = countsOutcome;
        this.partial = partial;
        this.minRows = minRows;
    }

    /** Whether {@link OutcomeRules} cleared it, so that a cell may be smaller than {@link #minRows}. */
    public boolean countsOutcome() {
        return countsOutcome;
    }

    public Partial partial() {
        return partial;
    }

    /** A verified lower bound on the rows behind any cell that has some. Empty where no cell has any. */
    public OptionalLong minRows() {
        return minRows;
    }

    /** Whether it is a table of which some cells have been blanked. */
    public boolean withholds() {
        return partial instanceof MomentTable table
                && Arrays.stream(table.cells().values()).anyMatch(Double::isNaN);
    }

    @Override
    public Answer answer() {
        return partial;
    }
}
