package org.larkspur.accuracy.proof;

import java.util.stream.DoubleStream;

/**
 * Upper bounds that the sites give on a model's rows.
 *
 * @param largest eigenvalue of the weighted X'X
 * @param trace of the same
 * @param weight of all rows
 * @param longestRow follows from the trace without weights, so it rests on all the rows
 */
public record Curvature(double largest, double trace, double weight, double longestRow) {
    public Curvature {
        Unproved.unless(
                DoubleStream.of(largest, trace, weight, longestRow).allMatch(size -> size > 0x1p-200 && size < 0x1p200),
                "its columns or weights are too large or too small");
    }
}
