package org.larkspur.language.operator;

import java.util.stream.IntStream;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;

/** What stands on one side of the comma in {@code X[ , ]}. Positions count from 1, and both ends are included. */
public sealed interface Span {
    record All() implements Span {}

    record Between(Central first, Central last) implements Span {}

    /** Positions counted from 0, up to but not including {@code to}. */
    record Range(int from, int to) {
        public int length() {
            return to - from;
        }

        int[] positions() {
            return IntStream.range(from, to).toArray();
        }
    }

    default Range within(Graph graph, int extent, String what) {
        if (!(this instanceof Between(Central first, Central last))) {
            return new Range(0, extent);
        }
        long from = whole(graph, first);
        long to = whole(graph, last);
        if (from < 1 || to < from || to > extent) {
            throw Errors.script(
                    "the index %s is outside the %d %s".formatted(from == to ? from : from + ":" + to, extent, what),
                    "Indices count from 1, and a range must ascend.");
        }
        return new Range((int) from - 1, (int) to);
    }

    /** An index or a size, now. */
    static long whole(Graph graph, Central value) {
        double number = graph.need(value).get(0, 0);
        if (value.type() != Central.Type.INTEGER) {
            Discontinuities.at(graph, value).atWholes(number);
            graph.decides(value, "an index or a size", Span::straddlesWhole);
        }
        return whole(number);
    }

    static boolean straddlesWhole(org.larkspur.kernels.ranges.Range range) {
        return Math.floor(range.low()) != Math.floor(range.high());
    }

    /** Rounds down, even from just below a whole number, as SystemDS does. */
    static long whole(double number) {
        if (Math.abs(number) > 0x1p53) {
            throw Errors.limit("a size or an index is infinite, or beyond 2^53", "Look for a division by zero.");
        }
        return (long) Math.floor(number);
    }
}
