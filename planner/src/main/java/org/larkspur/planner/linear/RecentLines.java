package org.larkspur.planner.linear;

import java.util.function.Function;

/**
 * Remembers a function of the latest lines. In {@code t(X) %*% (X %*% p)} a loop brings the very same lines for X in every turn,
 * and a new single line beside them, so each of the two kinds has a place.
 */
final class RecentLines<T> {
    private final Function<LinearColumn[], T> function;
    private final int mostCoefficients;
    private Entry<T> single;
    private Entry<T> several;

    @SuppressWarnings("ArrayRecordComponent")
    private record Entry<T>(LinearColumn[] lines, T result) {}

    /** @param mostCoefficients larger lines are not kept, since no job's account is charged for them */
    RecentLines(Function<LinearColumn[], T> function, int mostCoefficients) {
        this.function = function;
        this.mostCoefficients = mostCoefficients;
    }

    T of(LinearColumn[] lines) {
        Entry<T> last = lines.length == 1 ? single : several;
        if (last != null && last.lines == lines) {
            return last.result;
        }
        Entry<T> entry = new Entry<>(lines, function.apply(lines));
        if (lines.length == 1) {
            single = entry;
        } else if (LinearColumn.coefficientsOf(lines) <= mostCoefficients) {
            several = entry;
        }
        return entry.result;
    }
}
