package org.larkspur.language;

import java.util.function.IntPredicate;

/**
 * What a {@link Rehearsal} takes for all that depends on the data.
 *
 * @param seed of the placeholders
 * @param outerIterations the turns of a loop whose end is not known
 * @param innerIterations the same, for a loop inside another
 * @param backtracks the same, for a line search
 * @param takesFirstArm given the number of an {@code if}
 */
public record Scenario(
        int seed,
        Rounding rounding,
        int outerIterations,
        int innerIterations,
        int backtracks,
        IntPredicate takesFirstArm) {
    /** For estimating what a script will cost. */
    public static final Scenario TYPICAL = new Scenario(0, Rounding.NONE, 50, 10, 1, _ -> true);
}
